//! Clients that retry while relays fail. No two commits of an upload may have the normal delay, and with
//! one failure at a time, every confirmed upload is on time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use asterism_envelope::RetryQuery;
use asterism_spool::{JournalObserver, SpoolSettings, UploadFailure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const STEP_MS: u64 = 3;
/// A client gives an attempt up after this time, although a paused relay may still read it.
const ATTEMPT_TIMEOUT_MS: u64 = 6000;

/// Clients that follow the production rules: one attempt at a time, and one retry at the same relay.
struct Clients {
    world: World,
    rng: StdRng,
    pending: BTreeMap<u32, Client>,
    /// The time of each upload's first receipt.
    receipt_times_ms: BTreeMap<u32, u64>,
    retry_count: usize,
    upload_count: u32,
    /// The probability of a new upload in each step.
    upload_probability: f64,
    down_indexes: BTreeSet<usize>,
}

struct Client {
    relay_index: usize,
    first_attempt_ms: u64,
    /// The attempts that a relay may have stored.
    unrefused_count: u32,
    is_waiting: bool,
    /// The timeout of its attempt, or the start of the next one.
    due_ms: u64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerLoss,
    Pause,
    /// The relay resumes, and crashes while it handles the requests in its sockets.
    PauseAndCrash,
    Isolation,
    /// The relay's requests arrive, and no answer does.
    LostAnswers,
    /// The link between the relay and its first successor is broken.
    BrokenLink,
}

const FAULTS: [Fault; 7] = [
    Fault::Crash,
    Fault::PowerLoss,
    Fault::Pause,
    Fault::PauseAndCrash,
    Fault::Isolation,
    Fault::LostAnswers,
    Fault::BrokenLink,
];

impl Clients {
    fn start(seed: u64, relay_count: usize) -> Self {
        let settings = SpoolSettings {
            configured_peer_count: relay_count - 1,
            ..create_settings()
        };
        let mut world = World::start_with(seed, relay_count, settings);
        world.journal_observer = Some(JournalObserver::default());
        let mut rng = StdRng::seed_from_u64(seed);
        // A slow disk widens the time between the two writes of a commit.
        for relay in &mut world.relays {
            relay.job_duration_ms = rng.random_range(2..40);
        }
        Self {
            world,
            rng,
            pending: BTreeMap::new(),
            receipt_times_ms: BTreeMap::new(),
            retry_count: 0,
            upload_count: 0,
            upload_probability: 0.2,
            down_indexes: BTreeSet::new(),
        }
    }

    fn run_for(&mut self, durations_ms: Range<u64>) {
        let end_ms = self.world.now_ms + self.rng.random_range(durations_ms);
        while self.world.now_ms < end_ms {
            if self.rng.random_bool(self.upload_probability) {
                let client = Client {
                    relay_index: self.rng.random_range(0..self.world.relays.len()),
                    first_attempt_ms: self.world.now_ms,
                    unrefused_count: 0,
                    is_waiting: false,
                    due_ms: 0,
                };
                self.pending.insert(self.upload_count, client);
                self.upload_count += 1;
            }
            let mut pending = std::mem::take(&mut self.pending);
            pending.retain(|&number, client| self.advance_client(number, client));
            self.pending = pending;
            self.world.run_for(STEP_MS);
        }
    }

    /// Returns false once the client has its receipt.
    fn advance_client(&mut self, number: u32, client: &mut Client) -> bool {
        let (now_ms, is_down) = (
            self.world.now_ms,
            self.down_indexes.contains(&client.relay_index),
        );
        let is_refused = if client.is_waiting {
            let answer = self.world.answers.get(&number).copied();
            if answer == Some(Ok(())) {
                self.receipt_times_ms.entry(number).or_insert(now_ms);
                // Otherwise the receipt is lost.
                if self.rng.random_bool(0.9) {
                    return false;
                }
            } else if answer.is_none() && !is_down && now_ms < client.due_ms {
                return true;
            }
            let is_refused = matches!(answer, Some(Err(UploadFailure::Refused(_))));
            client.unrefused_count -= u32::from(is_refused);
            is_refused
        } else if now_ms < client.due_ms {
            return true;
        } else if is_down {
            true
        } else {
            let is_repeat = client.unrefused_count > 0;
            self.retry_count += usize::from(is_repeat);
            self.world.retry_query =
                RetryQuery::new(client.first_attempt_ms, now_ms).filter(|_| is_repeat);
            (self.world).submit_upload(client.relay_index, number, EPOCH, is_repeat);
            client.unrefused_count += 1;
            (client.is_waiting, client.due_ms) = (true, now_ms + ATTEMPT_TIMEOUT_MS);
            return true;
        };
        if is_refused || self.rng.random_bool(0.5) {
            client.relay_index = (client.relay_index + 1) % self.world.relays.len();
        }
        (client.is_waiting, client.due_ms) = (false, now_ms + (1 << self.rng.random_range(2..13)));
        true
    }

    fn start_fault(&mut self, fault: Fault, index: usize) {
        let relay_count = self.world.relays.len();
        match fault {
            Fault::Crash | Fault::PowerLoss => {
                self.world.kill_relay(index);
                self.down_indexes.insert(index);
            }
            Fault::Pause | Fault::PauseAndCrash => {
                let duration_ms = 1 << self.rng.random_range(8..15);
                self.world.relays[index].paused_until_ms = self.world.now_ms + duration_ms;
            }
            Fault::Isolation => self.world.isolate_relay(index),
            Fault::LostAnswers => {
                (self.world.broken_links).extend((0..relay_count).map(|other| (other, index)))
            }
            Fault::BrokenLink => {
                let other = (index + 1) % relay_count;
                (self.world.broken_links).extend([(index, other), (other, index)]);
            }
        }
    }

    fn end_fault(&mut self, fault: Fault, index: usize) {
        let pause_ms = (self.world.relays[index].paused_until_ms).saturating_sub(self.world.now_ms);
        self.run_for(pause_ms..pause_ms + 1);
        match fault {
            Fault::PowerLoss => self.world.relays[index].disk.lose_power(),
            Fault::PauseAndCrash => {
                self.run_for(0..150);
                self.start_fault(Fault::Crash, index);
                self.run_for(STEP_MS..100);
            }
            _ => {}
        }
        if self.down_indexes.remove(&index) {
            self.world.restart_relay(index);
        }
        (self.world.broken_links).retain(|&(from, to)| from != index && to != index);
    }

    fn draw_fault(&mut self) -> (Fault, usize) {
        (
            FAULTS[self.rng.random_range(0..FAULTS.len())],
            self.rng.random_range(0..self.world.relays.len()),
        )
    }

    /// Returns once every client has its receipt.
    fn finish_uploads(&mut self, seed: u64) {
        self.upload_probability = 0.0;
        while !self.pending.is_empty() {
            assert!(
                self.world.now_ms < 300_000,
                "seed={seed}: an upload has no receipt"
            );
            self.run_for(100..101);
        }
        let observer = self.world.journal_observer.as_ref().unwrap();
        assert_eq!(observer.duplicate_count(), 0, "seed={seed}");
        assert!(self.retry_count > 20, "seed={seed}");
    }

    /// Returns the uploads with an envelope that was not delivered within `delay_ms` of their receipt.
    fn list_late_uploads(&mut self, delay_ms: u64) -> Vec<u32> {
        self.world.run_for(delay_ms);
        let deliveries = self.world.deliveries.iter().rev();
        let times_ms = deliveries.fold(BTreeMap::new(), |mut times_ms, delivery| {
            times_ms.insert(delivery.id, delivery.time_ms);
            times_ms
        });
        let is_late = |&(&number, &receipt_ms): &(&u32, &u64)| {
            (0..8).any(|index| {
                (times_ms.get(&(number, index)))
                    .is_none_or(|&time_ms| time_ms > receipt_ms + delay_ms)
            })
        };
        let late_uploads = self.receipt_times_ms.iter().filter(is_late);
        late_uploads.map(|(&number, _)| number).collect()
    }
}

/// `RETRY_SEEDS=FIRST..END` selects other seeds.
fn list_seeds() -> Range<u64> {
    std::env::var("RETRY_SEEDS").map_or(0..24, |text| {
        let (first, end) = text.split_once("..").expect("RETRY_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[test]
fn no_upload_has_the_normal_delay_twice_after_overlapping_faults() {
    // In seed 1022, a commit times out in its wait for the witnesses, and the next one is confirmed.
    // In seed 4140, two segments have parts of a journal whose commits a restarted relay recovers.
    for seed in list_seeds().chain([1022, 4140]) {
        let mut clients = Clients::start(seed, [2, 3, 3, 5][seed as usize % 4]);
        clients.world.network.jitter_ms = [0, 30, 400][seed as usize % 3];
        clients.world.network.fault_probability = 0.01;
        for _ in 0..5 {
            let faults = [clients.draw_fault(), clients.draw_fault()];
            for (fault, index) in faults {
                let duration_ms = 1 << clients.rng.random_range(3..13);
                clients.run_for(STEP_MS..duration_ms);
                clients.start_fault(fault, index);
            }
            for (fault, index) in faults {
                let duration_ms = 1 << clients.rng.random_range(3..14);
                clients.run_for(STEP_MS..duration_ms);
                clients.end_fault(fault, index);
            }
        }
        clients.finish_uploads(seed);
        clients.world.network.fault_probability = 0.0;
        assert_eq!(
            clients.list_late_uploads(21 * DELAY_MS),
            [0; 0],
            "seed={seed}"
        );
    }
}

#[test]
fn every_retry_is_on_time_after_one_fault_at_a_time() {
    for seed in list_seeds() {
        let mut clients = Clients::start(seed, [3, 5][seed as usize % 2]);
        let mut faults = Vec::new();
        for _ in 0..4 {
            clients.run_for(8000..9000);
            let (fault, index) = clients.draw_fault();
            faults.push((clients.world.now_ms, fault, index));
            clients.start_fault(fault, index);
            let duration_ms = 1 << clients.rng.random_range(3..15);
            clients.run_for(STEP_MS..duration_ms);
            clients.end_fault(fault, index);
        }
        clients.finish_uploads(seed);
        let late_uploads = clients.list_late_uploads(DELAY_MS + 2 * TAKEOVER_MS);
        let times_ms = late_uploads
            .iter()
            .map(|number| clients.receipt_times_ms[number]);
        assert_eq!(Vec::from_iter(times_ms), [0; 0], "seed={seed}: {faults:?}");
    }
}

#[test]
fn every_retry_is_on_time_after_a_rolling_restart_and_the_failure_of_one_relay() {
    for seed in list_seeds() {
        let relay_count = [2, 3, 5][seed as usize % 3];
        let mut clients = Clients::start(seed, relay_count);
        for index in 0..relay_count {
            clients.run_for(3000..4000);
            clients.start_fault(Fault::PowerLoss, index);
            clients.run_for(STEP_MS..1000);
            clients.end_fault(Fault::PowerLoss, index);
        }
        // Until the takeover, the last commits of a relay that has crashed have only one copy.
        clients.run_for(2 * TAKEOVER_MS..3 * TAKEOVER_MS);
        if relay_count > 2 {
            clients.start_fault(Fault::Crash, 0);
        }
        clients.finish_uploads(seed);
        assert_eq!(
            clients.list_late_uploads(DELAY_MS + 2 * TAKEOVER_MS),
            [0; 0],
            "seed={seed}"
        );
    }
}
