//! The retry of a reveal that invalid shares made fail.

use std::cell::RefCell;
use std::rc::Rc;

use asterism_cluster::Event;
use asterism_cluster_api::{IntakeOutcome, Submission};
use asterism_protocol::{Epoch, Layout, split_report};
use asterism_shard::{
    IntakeBuilder, ReportIdHasher, ShardCounters, ShardId, ShardQuery, ShardResponse,
};

use super::create_scenario;
use crate::Scenario;
use crate::simulation::Simulation;

const EPOCH: Epoch = Epoch::new(0);
/// This many invalid shares have a nominal cost of 250 ms, and retries get 6% of a shard's time.
const LAYER_COUNT: u32 = 45_000;
const RETRY_DELAY_MS: u64 = 3600;
/// The last byte of the outer share, after the header and the tag.
const SHARE_END_OFFSET: usize = 27 + 16 + 31;

/// Commits one report of the same value from each of `clients`.
fn send_reports(simulation: &mut Simulation, clients: impl Iterator<Item = u32>, is_valid: bool) {
    let process = simulation.select_ready_process().unwrap();
    let view = &simulation.get_process_mut(process).unwrap().view;
    let hasher = ReportIdHasher::new(&view.epochs[&EPOCH].hash_key);
    let mut builder = IntakeBuilder::new();
    for client in clients {
        let (workload, rng) = (&mut simulation.workload, &mut simulation.rng);
        let mut report = workload.seal_measurement(EPOCH, client, (0, vec!["a".into(); 2]), rng);
        if !is_valid {
            report.bytes[SHARE_END_OFFSET - 4..SHARE_END_OFFSET]
                .copy_from_slice(&client.to_le_bytes());
        }
        let encoder = builder.begin_report(hasher.hash_report(&report.bytes), report.slot);
        let (context, layer) = split_report(&mut report.bytes).unwrap();
        encoder.finish_sealed(0, Layout::Standard, &context, layer);
    }
    let intake = builder.take_payload();
    simulation.schedule_input(
        process,
        0,
        Event::SubmitIntake(
            Submission {
                epoch: EPOCH,
                timeout: asterism_cluster_api::REQUEST_TIMEOUT,
                metric_count: 1,
                intake,
                ..Submission::default()
            },
            Box::new(|outcome| assert_eq!(outcome, IntakeOutcome::Accepted)),
        ),
    );
}

fn sum_counter(simulation: &mut Simulation, select: fn(&ShardCounters) -> u64) -> u64 {
    let sum = Rc::new(RefCell::new(0));
    let process = simulation.select_ready_process().unwrap();
    for shard in (0..simulation.scenario.shard_count).map(ShardId) {
        let sum = sum.clone();
        let add_counter = move |_: &mut _, response| {
            if let Ok(ShardResponse::Counters(counters)) = response {
                *sum.borrow_mut() += select(&counters);
            }
        };
        simulation.read_shard(process, (EPOCH, shard), ShardQuery::Counters, add_counter);
    }
    simulation.run_for(200);
    sum.take()
}

#[test]
fn retry_delay_does_not_grow_with_the_exchange_interval_of_idle_shards() {
    let mut simulation = Simulation::new(Scenario {
        shard_count: 24,
        ..create_scenario(3600, 1)
    });
    // With a drawn budget of 0 MiB, the sealed store takes minutes of CPU for these layers.
    simulation.restart_with_budget(3);
    send_reports(&mut simulation, 0..LAYER_COUNT, false);
    simulation.run_until("the layers are stored", 120_000, |simulation| {
        sum_counter(simulation, |counters| counters.sealed) == u64::from(LAYER_COUNT)
    });
    let start_ms = simulation.now_ms;
    send_reports(&mut simulation, LAYER_COUNT..LAYER_COUNT + 100, true);
    simulation.run_until("the retry succeeds", 120_000, |simulation| {
        sum_counter(simulation, |counters| counters.row_count) > 0
    });
    let delay_ms = simulation.now_ms - start_ms;
    assert!(
        (RETRY_DELAY_MS / 2..RETRY_DELAY_MS * 2).contains(&delay_ms),
        "the retry took {delay_ms} ms"
    );
}
