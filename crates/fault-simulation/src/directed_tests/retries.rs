//! The deadline and the unlinkability of uploads with the default delay, while one relay at a time fails.

use rand::RngExt;

use super::create_scenario;
use super::receipts::FLEET;
use crate::relays::{Address, RelayId};
use crate::simulation::Simulation;
use crate::{RelayScenario, Scenario};

const MINUTE_MS: u64 = 60_000;
/// The envelopes of an upload must not all arrive within this time. They are spread over at least a minute.
const BURST_MS: u64 = 2000;

type InjectFault = fn(&mut Simulation, RelayId, u64);

const FAULTS: [InjectFault; 5] = [
    Simulation::kill_relay,
    Simulation::cut_relay_power,
    Simulation::pause_relay,
    |simulation, id, duration_ms| simulation.block_relay_links(id, duration_ms, |_| [1.0; 2]),
    |simulation, id, duration_ms| {
        simulation.block_relay_links(id, duration_ms, |other| {
            [f64::from(matches!(other, Address::Relay(_))); 2]
        })
    },
];

impl Simulation {
    /// Starts 150 sessions within 300 ms, and calls `inject_fault` while their uploads are in flight.
    fn run_sessions_with_fault(&mut self, inject_fault: impl FnOnce(&mut Self)) {
        let mut inject_fault = Some(inject_fault);
        for index in 0..150 {
            let measurements = vec![(0, vec!["x".into(); 2])];
            self.start_session(self.now_ms as usize, measurements, 5 * MINUTE_MS);
            self.run_for(2);
            if let Some(inject_fault) = inject_fault.take_if(|_| index == 120) {
                inject_fault(self);
            }
        }
    }

    /// Waits for the last deadline. Then checks that each upload has counted within 10 minutes of its
    /// receipt, and that none has left in a burst.
    fn check_upload_times(&mut self) {
        self.run_for(10 * MINUTE_MS);
        let (ledger, seed) = (&self.relays.ledger, self.scenario.seed);
        let retries = ledger.uploads.values().filter(|upload| upload.is_repeat);
        assert!(retries.count() > 50, "seed={seed}");
        for envelopes in
            (ledger.envelopes).chunk_by(|first, second| first.receipt == second.receipt)
        {
            let upload = &ledger.uploads[&envelopes[0].receipt];
            let confirmed_ms = upload.confirmed_ms.expect("a session outlasts each fault");
            let times_ms = envelopes
                .iter()
                .map(|envelope| envelope.commit_times_ms.first().copied());
            let times_ms = times_ms.map(|time_ms| time_ms.unwrap_or(u64::MAX));
            let (first_ms, last_ms) = (times_ms.clone().min().unwrap(), times_ms.max().unwrap());
            assert!(
                last_ms <= confirmed_ms + 10 * MINUTE_MS,
                "seed={seed}: the upload at {:?}, confirmed at {confirmed_ms}, is late",
                upload.relays
            );
            assert!(
                last_ms - first_ms > BURST_MS,
                "seed={seed}: the upload at {:?} leaves in a burst at {first_ms}",
                upload.relays
            );
        }
    }
}

fn start_relays(seed: u64, relay_count: u8) -> Simulation {
    let mut simulation = Simulation::new(Scenario {
        seed,
        relays: Some(RelayScenario {
            relay_count,
            receipt_loss_probability: 0.05,
            ..FLEET
        }),
        ..create_scenario(7 * 24 * 3600, 24 * 3600)
    });
    simulation.start_relays();
    simulation
}

/// The later faults hit the files of the earlier uploads while those are merged or leave.
#[test]
fn uploads_are_on_time_and_spread_while_one_relay_at_a_time_fails() {
    for (seed, relay_count) in [(0, 3), (1, 5)] {
        let mut simulation = start_relays(seed, relay_count);
        for index in 0..2 * FAULTS.len() {
            let position = simulation.rng.random_range(0..usize::from(relay_count));
            let id = simulation.list_relays()[position];
            let duration_ms = [1000, 45_000][index % 2];
            simulation.run_sessions_with_fault(|simulation| {
                FAULTS[index % FAULTS.len()](simulation, id, duration_ms)
            });
            simulation.run_for(duration_ms + 10_000);
        }
        simulation.check_upload_times();
    }
}

#[test]
fn uploads_are_on_time_and_spread_after_a_rolling_restart_and_the_loss_of_a_relay() {
    let mut simulation = start_relays(0, 3);
    for id in simulation.list_relays() {
        simulation.run_sessions_with_fault(|simulation| simulation.cut_relay_power(id, 1000));
        simulation.run_for(1000);
        simulation.wait_for_healthy_relays();
    }
    let id = simulation.list_relays()[0];
    simulation.run_sessions_with_fault(|simulation| simulation.cut_relay_power(id, 20 * MINUTE_MS));
    simulation.check_upload_times();
}
