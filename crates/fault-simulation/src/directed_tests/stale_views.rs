//! What a collector concludes while its metadata or its clock differs from the majority's.

use asterism_cluster::{Event, Reply};
use asterism_cluster_api::{AdminCommand, ClusterView, EpochState, NodeId, ReadError, Refusal};
use asterism_protocol::{Epoch, Metric};
use asterism_shard::{ShardId, ShardQuery};

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const NODE: NodeId = NodeId(3);

fn start_cluster() -> Simulation {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Minority,
        ..create_scenario(30, 5)
    });
    simulation.run_for(5000);
    simulation
}

impl Simulation {
    fn call_node<T: 'static>(&mut self, id: NodeId, create_event: fn(Reply<T>) -> Event) -> T {
        let process = self.hosts[&id].process.as_ref().unwrap().id;
        self.wait_for_reply(|simulation, reply| {
            simulation.schedule_input(process, 0, create_event(reply))
        })
        .unwrap()
    }

    fn get_view(&self, id: NodeId) -> &ClusterView {
        &self.hosts[&id].process.as_ref().unwrap().view
    }
}

#[test]
fn revision_is_fetched_only_from_a_majority() {
    for id in [1, 2, 3].map(NodeId) {
        let mut simulation = start_cluster();
        let old_revision = simulation.get_view(id).revision;
        simulation.block_links(id, 20_000, [1.0; 2]);
        simulation.run_for(5000);
        let attributes = simulation.workload.metrics[0].attributes().to_vec();
        let command = AdminCommand::ApplyMetrics(vec![Metric::new("new", 50, attributes).unwrap()]);
        let result = simulation.send_command(NodeId(id.0 % 3 + 1), command);
        assert_eq!(result, Some(Ok(())));
        assert_eq!(simulation.call_node(id, Event::FetchRevision), None);
        assert_eq!(simulation.get_view(id).revision, old_revision);
        simulation.run_for(15_000);
        let revision = simulation.call_node(id, Event::FetchRevision);
        assert_eq!(revision, Some(old_revision + 1));
    }
}

#[test]
fn collector_refuses_direct_reports_after_the_grace_period_without_the_committed_close() {
    let mut simulation = start_cluster();
    simulation.block_links(NODE, 40_000, [1.0; 2]);
    let close_ms = simulation.scenario.schedule.close_ms(Epoch(0));
    for (time_ms, expected) in [
        (close_ms - 100, Ok(())),
        (close_ms + 100, Err(Refusal::ClosePending(Epoch(0)))),
    ] {
        simulation.run_for(time_ms - simulation.now_ms);
        let view = simulation.get_view(NODE);
        assert_eq!(view.check_direct_report(Epoch(0)), expected);
    }
}

#[test]
fn clock_step_changes_neither_the_slot_nor_the_intake() {
    for ids in [&[NODE][..], &[1, 2, 3].map(NodeId)] {
        let mut simulation = start_cluster();
        for &id in ids {
            simulation.get_host_mut(id).clock_offset_ms = 86_400_000;
        }
        simulation.run_for(2000);
        let time = simulation.call_node(NODE, Event::FetchTime);
        assert!(time.confirmed_ms <= simulation.now_ms);
        let view = simulation.get_view(NODE);
        assert_eq!(view.check_direct_report(Epoch(0)), Ok(()));
        if ids == [NODE] {
            assert!(time.wall_ms <= simulation.now_ms);
            let slot = view.build_configuration(time, None, None).unwrap().slot;
            let expected = (view.settings.schedule).slot_at(Epoch(0), simulation.now_ms);
            assert!(expected.0 - slot.0 <= 1, "{slot:?}, expected {expected:?}");
        }
    }
}

#[test]
fn fetched_view_has_the_close_that_the_node_has_missed() {
    let mut simulation = start_cluster();
    let close_ms = simulation.scenario.schedule.close_ms(Epoch(0));
    simulation.run_for(close_ms - 1000 - simulation.now_ms);
    simulation.block_links(NODE, 60_000, [1.0; 2]);
    let is_closed = |simulation: &Simulation, id| {
        simulation.get_view(id).epochs[&Epoch(0)].state == EpochState::Closed
    };
    simulation.run_until("the epoch is closed", 500_000, |simulation| {
        is_closed(simulation, NodeId(2))
    });
    assert!(simulation.call_node(NODE, Event::FetchView).is_none());
    assert!(!is_closed(&simulation, NODE));
    let view = (0..100).find_map(|_| simulation.call_node(NODE, Event::FetchView));
    assert_eq!(view.unwrap().epochs[&Epoch(0)].state, EpochState::Closed);
}

#[test]
fn epoch_that_a_node_has_missed_is_unavailable_there() {
    let mut simulation = start_cluster();
    simulation.block_links(NODE, 70_000, [1.0; 2]);
    simulation.run_for(60_000);
    let result = simulation.call_node(NODE, |reply| Event::ReadShard {
        epoch: Epoch(2),
        shard: ShardId(0),
        query: ShardQuery::Counters,
        reply,
    });
    assert!(matches!(result, Err(ReadError::Unavailable { .. })));
}
