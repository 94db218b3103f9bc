//! Graceful restarts, in virtual time, so that no refusal can be due to a slow machine.

use std::cell::Cell;
use std::rc::Rc;

use asterism_cluster::{Event, TICK_INTERVAL_MS};
use asterism_cluster_api::{IntakeOutcome, NodeId, REQUEST_TIMEOUT};
use asterism_protocol::Epoch;

use super::create_scenario;
use crate::simulation::Simulation;

impl Simulation {
    /// Sends a report in each tick to every node but `restarted`, until `is_finished`. Each must be
    /// accepted at once or after the node's own retries.
    fn send_reports_until(&mut self, restarted: NodeId, is_finished: impl Fn(&mut Self) -> bool) {
        let deadline_ms = self.now_ms + 30_000;
        while !is_finished(self) {
            assert!(
                self.now_ms < deadline_ms,
                "the restart of node {restarted} is stuck"
            );
            for id in Vec::from_iter(self.hosts.keys().copied().filter(|&id| id != restarted)) {
                let process_id = self.hosts[&id].process.as_ref().unwrap().id;
                let report = self.workload.generate_report(Epoch::new(0), &mut self.rng);
                let index = self.model.add_report(report);
                let event = Event::SubmitIntake(
                    self.build_submission(process_id, Epoch::new(0), [index]),
                    Box::new(|outcome| assert_eq!(outcome, IntakeOutcome::Accepted)),
                );
                self.schedule_input(process_id, 0, event);
            }
            self.run_for(TICK_INTERVAL_MS);
        }
    }
}

#[test]
fn rolling_restart_refuses_nothing_on_other_nodes() {
    // With one shard, no other leader can take the reports of the one that stops.
    for shard_count in [1, 6] {
        let mut simulation = Simulation::new(crate::Scenario {
            shard_count,
            ..create_scenario(600, 1)
        });
        simulation.run_for(10_000);
        for id in [1, 2, 3, 4].map(NodeId) {
            let process_id = simulation.hosts[&id].process.as_ref().unwrap().id;
            simulation.schedule_input(process_id, 0, Event::Shutdown);
            simulation.send_reports_until(id, |simulation| {
                simulation
                    .get_process_mut(process_id)
                    .unwrap()
                    .node
                    .is_drained()
            });
            simulation.inject_crash(id, 2000);
            simulation.send_reports_until(id, |simulation| simulation.is_healthy(id));
            // The node asks for its leaderships again.
            let end_ms = simulation.now_ms + 4000;
            simulation.send_reports_until(id, |simulation| simulation.now_ms >= end_ms);
            simulation.run_for(2 * REQUEST_TIMEOUT.as_millis() as u64);
        }
    }
}

/// A periodic pass of the scrub often reaches the manifest of a replica that a close has deleted.
#[test]
fn frequent_closes_do_not_delay_the_approval_of_a_stop() {
    let mut simulation = crate::start_simulation(create_scenario(2, 1));
    for _ in 0..20 {
        simulation.run_for(3000);
        let is_approved = Rc::new(Cell::new(false));
        let flag = is_approved.clone();
        simulation.check_stop(NodeId(1), move |_| flag.set(true));
        simulation.run_until("the stop is approved", 5000, |_| is_approved.get());
    }
}
