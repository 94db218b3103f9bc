use asterism_cluster_api::{AdminCommand, Cause, CauseCode};
use asterism_protocol::{Attribute, EpochSchedule};
use rand::{SeedableRng, rngs::StdRng};

use super::*;

fn create_member(id: u16) -> Member {
    Member {
        id: NodeId(id),
        peer_address: format!("host-{id}:1"),
        zone: format!("zone-{}", id % 3),
        is_storage: true,
    }
}

pub(super) fn create_metadata(
    node_count: u16,
    replication_factor: Option<u8>,
) -> Result<Metadata, String> {
    let schedule = EpochSchedule {
        origin_s: 0,
        length_s: 100,
        grace_period_s: 10,
    };
    Metadata::from_genesis(&Genesis {
        id: None,
        annotations: Default::default(),
        settings: ClusterSettings {
            schedule,
            minimum_threshold: 50,
            replication_factor,
            shard_count: None,
            drain_timeout_s: None,
            named_schedules: Vec::new(),
        },
        members: (1..=node_count).map(create_member).collect(),
        metrics: Vec::new(),
    })
}

pub(super) fn run_controller(mut metadata: Metadata, observations: &Observations) -> Metadata {
    for _ in 0..10 {
        let changes = plan_changes(
            &metadata,
            observations,
            &mut StdRng::seed_from_u64(metadata.version),
        );
        if changes.is_empty() {
            return metadata;
        }
        metadata = metadata.apply_changes(changes).unwrap();
    }
    panic!("the controller does not converge");
}

fn observe_time(time_s: u64) -> Observations<'static> {
    Observations {
        time: Some(ClusterTime::default().raise_to(time_s * 1000)),
        ..Observations::default()
    }
}

fn execute_command(metadata: &Metadata, command: AdminCommand) -> Result<Metadata, String> {
    metadata.apply_changes(vec![Change::Admin(command)])
}

#[test]
fn loss_incident_adds_only_the_skipped_epochs_between_the_first_and_the_current_one() {
    for (expired_through, expected) in [
        (None, &[3, 4, 5, 6, 7][..]),
        (Some(Epoch::new(4)), &[3, 5, 6, 7]),
    ] {
        let metadata = run_controller(create_metadata(3, None).unwrap(), &observe_time(310));
        let mut metadata = run_controller(metadata, &observe_time(720));
        metadata.expired_below = expired_through.map(Epoch::next).into_iter().collect();
        let cause = Cause::new(CauseCode::OldDiskVoted, "").with_epochs((0..10).map(Epoch::new));
        let metadata = metadata.apply_changes(vec![Change::RecordIncident(cause)]);
        let metadata = run_controller(metadata.unwrap(), &observe_time(720));
        let epochs = Vec::from_iter(metadata.epochs.keys().map(|epoch| epoch.number()));
        assert_eq!(epochs, expected);
    }
}

#[test]
fn unverified_epoch_stays_marked_and_requests_a_replay_only_when_its_last_gap_closes() {
    let epoch = Epoch::new(1);
    let mut metadata = run_controller(create_metadata(3, None).unwrap(), &observe_time(100));
    let record = metadata.get_epoch_mut(epoch).unwrap();
    record.has_log = true;
    record.record_unverified();
    // The stream, its `has_gap`, and then the expected `replay_count` and mark.
    let steps = [
        (0, true, 0, true),
        (1, true, 0, true),
        (1, false, 0, true),
        (1, true, 0, true),
        (0, false, 0, true),
        (1, false, 1, false),
        (1, false, 1, false),
    ];
    for (revision, (stream, has_gap, replay_count, is_marked)) in (1..).zip(steps) {
        let update = StreamRecord {
            revision,
            generation: 0,
            object_count: 0,
            has_gap,
        };
        let stream = asterism_report_log::StreamId(stream);
        metadata.apply_log_change(epoch, LogChange::UpdateStream(stream, update));
        let record = &metadata.epochs[&epoch];
        assert_eq!(
            (record.replay_count(), record.may_lack_reports()),
            (replay_count, is_marked),
            "revision={revision}"
        );
    }
}

#[test]
fn replicas_are_balanced_and_in_distinct_zones() {
    for node_count in [6, 12, 48, 96] {
        let metadata = run_controller(
            create_metadata(node_count, Some(3)).unwrap(),
            &observe_time(100),
        );
        let shards = &metadata.epochs[&Epoch::new(1)].shards;
        let mut loads = BTreeMap::<NodeId, usize>::new();
        for shard in shards {
            let zones: BTreeSet<_> = shard.initial_voters.iter().map(|node| node.0 % 3).collect();
            assert_eq!(zones.len(), 3);
            shard
                .initial_voters
                .iter()
                .for_each(|&node| *loads.entry(node).or_default() += 1);
        }
        let expected = shards.len() * 3 / usize::from(node_count);
        assert!(loads.values().all(|&load| load == expected), "{loads:?}");
    }
}

#[test]
fn groups_survive_any_zone_or_the_verdict_says_otherwise() {
    // The counts are those of the metadata group and of a shard.
    for (zones, factor, expected_counts, has_dependency) in [
        ("abca", None, [3, 3], false),
        ("aaabc", None, [3, 3], false),
        ("aaabc", Some(3), [3, 3], false),
        ("abcd", None, [4, 3], false),
        ("aabbc", None, [5, 5], false),
        ("aaaa", None, [4, 3], false),
        ("aaabc", Some(5), [5, 5], true),
        ("aabb", None, [4, 3], true),
    ] {
        let members = zones.chars().zip(1..).map(|(zone, id)| Member {
            zone: zone.into(),
            ..create_member(id)
        });
        let genesis = Genesis {
            id: None,
            annotations: Default::default(),
            settings: create_metadata(5, factor).unwrap().settings,
            members: members.collect(),
            metrics: Vec::new(),
        };
        let metadata = Metadata::from_genesis(&genesis).unwrap();
        let metadata = run_controller(metadata, &observe_time(100));
        for (group, placement) in metadata.iterate_placements() {
            let expected_count = expected_counts[usize::from(group.epoch().is_some())];
            assert_eq!(placement.replicas.len(), expected_count, "{zones}");
        }
        let cause = causes::find_zone_dependency(&metadata);
        assert_eq!(cause.is_some(), has_dependency, "{zones}");
    }
}

/// An upgraded cluster has a replica on every node, and must keep those outside its largest zone.
#[test]
fn shrinking_group_keeps_its_leader_and_every_zone() {
    let metadata = create_metadata(7, Some(3)).unwrap();
    for (current, expected) in [
        ([1, 4, 7, 2, 3], [1, 2, 3]),
        ([2, 7, 1, 3, 4], [2, 7, 3]),
        ([1, 4, 2, 5, 3], [1, 2, 3]),
    ] {
        let mut planner = placement::Planner::new(&metadata, |_| true);
        let replicas = planner.select_replicas(&current.map(NodeId), 3);
        assert_eq!(replicas, expected.map(NodeId));
    }
}

#[test]
fn draining_node_keeps_its_replica_while_its_only_replacement_is_lost() {
    for factor in [None, Some(3)] {
        let metadata = create_metadata(4, factor).unwrap();
        let metadata = execute_command(&metadata, AdminCommand::RemoveNode(NodeId(1))).unwrap();
        for (lost_node, expected) in [(Some(NodeId(3)), [1, 2, 4]), (None, [2, 4, 3])] {
            let mut planner = placement::Planner::new(&metadata, |node| Some(node) != lost_node);
            let replicas = planner.select_replicas(&[1, 2, 4].map(NodeId), 3);
            assert_eq!(replicas, expected.map(NodeId));
        }
    }
}

#[test]
fn epoch_closes_only_when_a_majority_has_each_result_and_each_check_has_passed() {
    let metadata = run_controller(create_metadata(3, None).unwrap(), &observe_time(100));
    let metadata = run_controller(metadata, &observe_time(209));
    assert_eq!(metadata.epochs[&Epoch::new(1)].state, EpochState::Grace);
    let new_results = (0..6).map(|shard| ResultId {
        epoch: Epoch::new(1),
        shard: ShardId(shard),
        digest: [1; 32],
    });
    // `None` stands for a shard without a leader.
    for (node_count, is_check_pending, expected) in [
        (1, Some(false), EpochState::Closing),
        (2, None, EpochState::Closing),
        (2, Some(true), EpochState::Closing),
        (2, Some(false), EpochState::Closed),
    ] {
        let leaders = new_results.clone().filter_map(|result| {
            let report = GroupReport {
                term: 1,
                voter_count: 3,
                healthy_replicas: Vec::new(),
                is_settled: true,
                is_check_pending: if result.shard.0 == 5 {
                    is_check_pending?
                } else {
                    false
                },
            };
            Some((RaftGroupId::Shard(result.epoch, result.shard), report))
        });
        let report = NodeReport {
            new_results: new_results.clone().collect(),
            led_groups: leaders.collect(),
            ..NodeReport::default()
        };
        let mut observations = observe_time(210);
        for node in 1..=node_count {
            let observation = NodeObservation {
                disk_id: DiskId::INITIAL,
                unix_ms: 0,
                report: Some(&report),
            };
            observations.nodes.insert(NodeId(node), observation);
        }
        assert_eq!(
            run_controller(metadata.clone(), &observations).epochs[&Epoch::new(1)].state,
            expected
        );
    }
}

#[test]
fn lost_node_is_replaced_but_keeps_its_data_until_the_group_settles() {
    let metadata = run_controller(create_metadata(6, Some(3)).unwrap(), &observe_time(100));
    let observations = Observations {
        lost_nodes: [NodeId(2)].into(),
        ..observe_time(100)
    };
    let next = run_controller(metadata.clone(), &observations);
    for ((_, before), (_, after)) in metadata.iterate_placements().zip(next.iterate_placements()) {
        assert_eq!(after.replicas.len(), before.replicas.len());
        assert!(!after.replicas.contains(&NodeId(2)));
        assert_eq!(after.retiring == [NodeId(2)], before.contains(NodeId(2)));
    }
}

#[test]
fn group_without_a_majority_keeps_its_placement() {
    let metadata = run_controller(create_metadata(6, Some(3)).unwrap(), &observe_time(100));
    let group = RaftGroupId::Shard(Epoch::new(1), ShardId(0));
    let placement = metadata.get_placement(group).unwrap().clone();
    let observations = Observations {
        lost_nodes: placement.replicas[..2].iter().copied().collect(),
        ..observe_time(100)
    };
    assert_eq!(
        run_controller(metadata, &observations).get_placement(group),
        Some(&placement)
    );
}

#[test]
fn new_epoch_avoids_nodes_that_could_take_a_majority() {
    let metadata = run_controller(create_metadata(7, Some(3)).unwrap(), &observe_time(100));
    let mut observations = observe_time(199);
    let observe_node = |id| {
        (
            NodeId(id),
            NodeObservation {
                disk_id: DiskId::INITIAL,
                unix_ms: 0,
                report: None,
            },
        )
    };
    observations.nodes.extend((3..=7).map(observe_node));
    let shards = &run_controller(metadata, &observations).epochs[&Epoch::new(2)].shards;
    assert!(
        shards
            .iter()
            .flat_map(|shard| &shard.initial_voters)
            .all(|node| node.0 >= 3)
    );
}

#[test]
fn invalid_commands_name_their_cause() {
    let apply_metric = |threshold| {
        let attribute = Attribute::new("locale", 30);
        AdminCommand::ApplyMetrics(vec![
            Metric::new("usage", threshold, vec![attribute]).unwrap(),
        ])
    };
    let metadata = execute_command(&create_metadata(3, None).unwrap(), apply_metric(50)).unwrap();
    assert_eq!(
        execute_command(&metadata, apply_metric(50))
            .unwrap()
            .metrics
            .len(),
        1
    );
    for (result, cause) in [
        (execute_command(&metadata, apply_metric(51)), "immutable"),
        (
            execute_command(&create_metadata(3, None).unwrap(), apply_metric(49)),
            "minimum_threshold",
        ),
        (
            execute_command(&metadata, AdminCommand::RemoveNode(NodeId(1))),
            "leaves 2",
        ),
        (
            execute_command(&metadata, AdminCommand::RemoveNode(NodeId(9))),
            "not a member",
        ),
        (
            execute_command(&metadata, AdminCommand::SetReplicationFactor(5)),
            "exceeds",
        ),
        (create_metadata(6, None), "replication_factor"),
    ] {
        assert!(result.is_err_and(|error| error.contains(cause)), "{cause}");
    }
}
