//! What a collector concludes while its metadata or its clock differs from the majority's.

use asterism_cluster::{Event, Reply};
use asterism_cluster_api::{AdminCommand, ClusterView, EpochState, NodeId, ReadError, Refusal};
use asterism_protocol::{Epoch, Metric};
use asterism_shard::{ShardId, ShardQuery};

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, RelayScenario, Scenario, start_simulation};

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

/// Stops `down_count` of the five metadata voters of seven nodes, such that the only shard keeps its
/// majority. Returns whether a value is published within 10 minutes of its 50th receipt.
fn publishes_relayed_value(down_count: usize) -> bool {
    const DEADLINE_MS: u64 = 10 * 60_000;
    let mut simulation = Simulation::new(Scenario {
        storage_node_count: 7,
        replication_factor: Some(3),
        shard_count: 1,
        relays: Some(RelayScenario {
            profile: Profile::Overlapping,
            data_loss: None,
            relay_count: 3,
            zones: "",
            max_delay_ms: 10_000,
            max_spool_bytes: 1 << 30,
            segment_size_bytes: 8 << 20,
            receipt_loss_probability: 0.0,
            peer_delay_ms: 0,
        }),
        ..create_scenario(3600, 600)
    });
    simulation.start_relays();
    let status = simulation.fetch_status().unwrap();
    let mut voters = status.metadata.replicas.clone();
    assert_eq!(voters.len(), 5);
    voters.sort_by_key(|id| status.epochs[0].shards[0].replicas.contains(id));
    for &id in &voters[..down_count] {
        simulation.inject_crash(id, 2 * DEADLINE_MS);
    }
    simulation.run_for(5000);
    // The clients with the lowest indexes upload only in the grace period.
    for client in 1000..1050 {
        simulation.start_session(client, vec![(0, vec!["x".into(), "y".into()])], 2000);
    }
    simulation.run_for(2000 + DEADLINE_MS);
    let (_, expected) =
        (simulation.model).compute_rows(Epoch::new(0), |tracked| tracked.acknowledged_ms.is_some());
    assert_eq!(expected.len(), 2);
    let process = simulation.select_ready_process().unwrap();
    simulation.read_results(process, Epoch::new(0)).1 == expected
}

#[test]
fn relayed_reports_count_without_a_minority_of_the_metadata_group() {
    assert!(publishes_relayed_value(2));
}

#[test]
fn relayed_reports_count_without_the_metadata_majority() {
    assert!(
        publishes_relayed_value(3),
        "P3: the relayed value is not published"
    );
}

#[test]
fn collector_refuses_direct_reports_after_the_grace_period_without_the_committed_close() {
    let mut simulation = start_cluster();
    simulation.block_links(NODE, 40_000, [1.0; 2]);
    let close_ms = simulation.scenario.schedule.close_ms(Epoch::new(0));
    for (time_ms, expected) in [
        (close_ms - 100, Ok(())),
        (close_ms + 100, Err(Refusal::ClosePending(Epoch::new(0)))),
    ] {
        simulation.run_for(time_ms - simulation.now_ms);
        let view = simulation.get_view(NODE);
        assert_eq!(view.check_direct_report(Epoch::new(0)), expected);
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
        assert_eq!(view.check_direct_report(Epoch::new(0)), Ok(()));
        if ids == [NODE] {
            assert!(time.wall_ms <= simulation.now_ms);
            let slot = view.build_configuration(time, None, None).unwrap().slot;
            let expected = (view.settings.schedule).slot_at(Epoch::new(0), simulation.now_ms);
            assert!(expected.0 - slot.0 <= 1, "{slot:?}, expected {expected:?}");
        }
    }
}

#[test]
fn fetched_view_has_the_close_that_the_node_has_missed() {
    let mut simulation = start_cluster();
    let close_ms = simulation.scenario.schedule.close_ms(Epoch::new(0));
    simulation.run_for(close_ms - 1000 - simulation.now_ms);
    simulation.block_links(NODE, 60_000, [1.0; 2]);
    let is_closed = |simulation: &Simulation, id| {
        simulation.get_view(id).epochs[&Epoch::new(0)].state == EpochState::Closed
    };
    simulation.run_until("the epoch is closed", 500_000, |simulation| {
        is_closed(simulation, NodeId(2))
    });
    assert!(simulation.call_node(NODE, Event::FetchView).is_none());
    assert!(!is_closed(&simulation, NODE));
    let view = (0..100).find_map(|_| simulation.call_node(NODE, Event::FetchView));
    assert_eq!(
        view.unwrap().epochs[&Epoch::new(0)].state,
        EpochState::Closed
    );
}

#[test]
fn epoch_that_a_node_has_missed_is_unavailable_there() {
    let mut simulation = start_cluster();
    simulation.block_links(NODE, 70_000, [1.0; 2]);
    simulation.run_for(60_000);
    let result = simulation.call_node(NODE, |reply| Event::ReadShard {
        epoch: Epoch::new(2),
        shard: ShardId(0),
        query: ShardQuery::Counters,
        reply,
    });
    assert!(matches!(result, Err(ReadError::Unavailable { .. })));
}

#[test]
fn read_of_a_current_view_does_not_transfer_the_metadata() {
    let mut simulation = start_cluster();
    let attributes = simulation.workload.metrics[0].attributes().to_vec();
    let metrics = (0..1000)
        .map(|index| Metric::new(format!("m{index:060}"), 50, attributes.clone()).unwrap());
    let result = simulation.send_command(NODE, AdminCommand::ApplyMetrics(metrics.collect()));
    assert_eq!(result, Some(Ok(())));
    simulation.run_for(5000);
    for id in Vec::from_iter(simulation.hosts.keys().copied()) {
        let start_bytes = simulation.network.sent_bytes;
        assert!(simulation.call_node(id, Event::FetchView).is_some());
        // The names alone have more. A relay's batch waits for this read.
        let sent_bytes = simulation.network.sent_bytes - start_bytes;
        assert!(sent_bytes < 60_000, "sent_bytes={sent_bytes}");
    }
}
