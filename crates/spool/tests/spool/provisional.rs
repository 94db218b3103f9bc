//! Envelopes that are sent again after provisional verdicts delay no others, and none is released early.

use std::collections::BTreeMap;

use asterism_envelope::DeliveryResult;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const FINAL: DeliveryResult = DeliveryResult::CommittedAt(7);
const DEFERRED: DeliveryResult = DeliveryResult::Provisional(0);
const UPLOADS_PER_S: u32 = 6;

/// Uploads for `duration_s` at a fifth of the links' capacity, and calls `inject_fault` each second.
/// Returns the time of each upload.
fn run_flood(
    world: &mut World,
    duration_s: u32,
    mut inject_fault: impl FnMut(&mut World, u32),
) -> Vec<u64> {
    for relay in &mut world.relays {
        relay.uplink_bytes_per_s = Some(10_000);
    }
    let (start_ms, mut upload_times_ms) = (world.now_ms, Vec::new());
    for second in 0..duration_s {
        world.verdict = DEFERRED;
        inject_fault(world, second);
        for number in UPLOADS_PER_S * second..UPLOADS_PER_S * (second + 1) {
            upload_times_ms.push(world.now_ms);
            world.submit_upload(number as usize % 3, number, EPOCH, false);
        }
        world.run_until(start_ms + 1000 * u64::from(second + 1));
    }
    upload_times_ms
}

/// Ends the flood, and checks that each envelope gets a final verdict.
fn finish_flood(world: &mut World) {
    world.verdict = FINAL;
    while world.count_files() > 0 {
        assert!(
            world.now_ms < CLOSE_MS,
            "{} files remain",
            world.count_files()
        );
        world.run_for(5000);
    }
    world
        .deliveries
        .retain(|delivery| delivery.verdict == FINAL);
    world.count_duplicates();
}

#[test]
fn repeats_of_a_long_flood_do_not_delay_new_envelopes() {
    for case in [
        "no fault",
        "final verdicts",
        "each minute",
        "restart",
        "end",
    ] {
        let mut world = World::start();
        let upload_times_ms = run_flood(&mut world, 700, |world, second| match (case, second) {
            ("final verdicts", 400) | ("end", 400..) => world.verdict = FINAL,
            ("each minute", _) if second % 60 == 59 => world.verdict = FINAL,
            ("restart", 400) => world.restart_relay(0),
            _ => {}
        });
        world.run_for(DELAY_MS);
        let delivery_count = world.deliveries.len();
        let mut delays_ms = BTreeMap::new();
        for delivery in &world.deliveries {
            let delay_ms = delivery.time_ms - upload_times_ms[delivery.id.0 as usize];
            delays_ms.entry(delivery.id).or_insert(delay_ms);
        }
        let max_delay_ms = delays_ms.values().max().unwrap();
        assert!(
            *max_delay_ms < DELAY_MS + 4 * TAKEOVER_MS,
            "{case}: {max_delay_ms}"
        );
        assert!(
            delivery_count < 2 * delays_ms.len(),
            "{case}: {delivery_count}"
        );
        world.count_duplicates();
        finish_flood(&mut world);
    }
}

#[test]
fn envelope_is_released_only_after_a_final_verdict_in_any_order_of_verdicts_and_restarts() {
    for seed in 0..6 {
        let (mut world, mut rng) = (World::start(), StdRng::seed_from_u64(seed));
        (world.commit_ms, world.refusal_probability) = (10..900, 0.05);
        let mut verdict = DEFERRED;
        run_flood(&mut world, 150, |world, _| {
            match rng.random_range(0..30) {
                0 => world.restart_relay(rng.random_range(0..3)),
                1..3 => verdict = DEFERRED,
                3..5 => verdict = DeliveryResult::Provisional(6),
                5..9 => verdict = FINAL,
                _ => {}
            }
            world.verdict = verdict;
        });
        println!("seed={seed}");
        finish_flood(&mut world);
    }
}
