//! What `/healthz` and `node check-stop` tell an operator and a load balancer.

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;

use asterism_cluster::JobQueue;
use asterism_cluster_api::{
    AdminCommand, CauseCode, ClusterStatus, NodeCommand, NodeFault, NodeHealth, NodeId, ReadError,
    StopRisk, Unavailable,
};
use asterism_protocol::Epoch;
use asterism_shard::{ShardId, ShardQuery};
use asterism_storage::Disk;

use super::create_scenario;
use crate::simulation::Simulation;
use crate::{Profile, Scenario, start_simulation};

const STORAGE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Returns a cluster under load that has closed `closed_count` epochs.
fn start_cluster(closed_count: usize, scenario: Scenario) -> Simulation {
    let mut simulation = start_simulation(Scenario {
        profile: Profile::Overlapping,
        ..scenario
    });
    simulation.run_until("the epochs are closed", 400_000, |simulation| {
        simulation.model.closed_epochs.len() >= closed_count
    });
    simulation
}

impl Simulation {
    fn list_stop_risks(&mut self, id: NodeId) -> Vec<StopRisk> {
        let status = self.fetch_status();
        status.map_or(vec![StopRisk::NoMetadataLeader], |status| {
            status.list_stop_risks(id)
        })
    }

    fn remove_result_files(&mut self, id: NodeId, epoch: Epoch) {
        self.faults.damaged_nodes.push(id);
        let disk = &self.hosts[&id].disk;
        let paths = disk.list_files(Path::new("results")).unwrap().into_iter();
        let directory = Path::new("results").join(epoch.to_string());
        let paths = Vec::from_iter(paths.filter(|path| path.starts_with(&directory)));
        assert!(!paths.is_empty());
        paths
            .iter()
            .for_each(|path| disk.remove_file(path).unwrap());
    }

    fn assert_always(
        &mut self,
        description: &str,
        duration_ms: u64,
        condition: impl Fn(&Self) -> bool,
    ) {
        for _ in 0..duration_ms / 100 {
            self.run_for(100);
            let health = Vec::from_iter(self.hosts.keys().map(|&id| self.get_health(id)));
            assert!(condition(self), "expected that {description}: {health:?}");
        }
    }
}

/// Erases each disk in turn, as soon as `may_proceed` holds for the previous and the next node.
fn replace_disks(may_proceed: fn(&mut Simulation, NodeId, NodeId) -> bool) {
    let mut simulation = start_cluster(25, create_scenario(2, 1));
    for (id, next_id) in STORAGE_NODES.into_iter().zip([2, 3, 1].map(NodeId)) {
        simulation.inject_empty_disk(id, 100);
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| if queue == JobQueue::Transfer { 50 } else { 0 };
        simulation.run_for(200);
        simulation.run_until("the replacement may proceed", 200_000, |simulation| {
            may_proceed(simulation, id, next_id)
        });
    }
    simulation.finish_run();
}

#[test]
fn replacing_disks_in_turn_by_the_collectors_health_loses_no_result() {
    replace_disks(|simulation, id, _| {
        simulation
            .get_health(id)
            .is_some_and(|health| health.collector_fault.is_none())
    });
}

#[test]
fn replacing_disks_in_turn_by_the_operator_listeners_health_loses_no_result() {
    replace_disks(|simulation, id, _| {
        simulation
            .get_health(id)
            .is_some_and(|health| health.operator_fault.is_none())
    });
}

#[test]
fn replacing_disks_in_turn_by_the_stop_check_loses_no_result() {
    replace_disks(|simulation, _, next_id| simulation.list_stop_risks(next_id).is_empty());
}

#[test]
fn stop_check_refuses_the_node_through_which_two_others_communicate() {
    let [first, forwarder, third] = STORAGE_NODES;
    for links in [&[(first, third)][..], &[(first, third), (third, first)]] {
        let mut simulation = start_cluster(0, create_scenario(60, 1));
        let end_ms = simulation.now_ms + 30_000;
        (simulation.network.blocked_until_ms).extend(links.iter().map(|&link| (link, end_ms)));
        simulation.run_for(15_000);
        let cause = simulation.wait_for_cause(CauseCode::LinkBroken, 1000);
        assert_eq!(cause.nodes, [first, third]);
        assert_eq!(
            simulation.list_stop_risks(forwarder)[..2],
            [StopRisk::BrokenLink(third), StopRisk::MetadataMajority]
        );
        for id in [first, third] {
            assert_eq!(simulation.list_stop_risks(id), []);
        }
        simulation.run_for(20_000);
        assert_eq!(simulation.list_stop_risks(forwarder), []);
        simulation.finish_run();
    }
}

#[test]
fn approved_erasure_loses_no_majority_to_a_file_that_only_a_start_reads() {
    for name in ["/log/0", "/manifest"] {
        erase_beside_damaged_file(name, 30_000).finish_run();
    }
}

#[test]
fn stop_check_finds_damage_since_the_last_scrub() {
    for name in ["/log/0", "/manifest"] {
        let mut simulation = erase_beside_damaged_file(name, 0);
        simulation.run_for(5000);
        simulation.wait_for_status("every shard is available", 30_000, |status| {
            status.epochs[0]
                .shards
                .iter()
                .all(|shard| shard.leader.is_some())
        });
        simulation.finish_run();
    }
}

/// Erases a node with approval, and restarts another whose file `name` was damaged `age_ms` before.
fn erase_beside_damaged_file(name: &str, age_ms: u64) -> Simulation {
    let mut scenario = create_scenario(120, 1);
    scenario.tuning.checkpoint_interval_bytes = 64 << 20;
    let mut simulation = start_cluster(0, scenario);
    let [_, erased, damaged] = STORAGE_NODES;
    simulation.run_for(3000);
    simulation.faults.damaged_nodes.push(damaged);
    let disk = &simulation.hosts[&damaged].disk;
    let paths = disk.list_files(Path::new("epochs/0")).unwrap();
    let path = paths
        .iter()
        .find(|path| path.to_str().unwrap().contains(name));
    disk.flip_bit(path.unwrap(), 0).unwrap();
    simulation.run_for(age_ms);
    assert_eq!(simulation.list_stop_risks(erased), []);
    // Older damage must be repaired without a request.
    if age_ms == 0 {
        let is_approved = Rc::new(Cell::new(false));
        let flag = is_approved.clone();
        simulation.check_stop(erased, move |_| flag.set(true));
        simulation.run_until("the stop is approved", 30_000, |_| is_approved.get());
    }
    simulation.inject_empty_disk(erased, 100);
    simulation.inject_crash(damaged, 100);
    simulation
}

#[test]
fn stop_check_awaits_a_scrub_that_only_a_node_of_0_3_could_replace() {
    const SCRUB_ID: u64 = 7;
    let mut scenario = create_scenario(600, 1);
    (scenario.storage_node_count, scenario.replication_factor) = (5, Some(5));
    let mut simulation = start_cluster(0, scenario);
    simulation.run_for(3000);
    let mut status = simulation.fetch_status().unwrap();
    status.nodes.retain(|node| node.member.id <= NodeId(5));
    let complete_scrub = |status: &mut ClusterStatus, index: usize| {
        let scrub = status.nodes[index].scrub.as_mut().unwrap();
        scrub.completed_ids.push(SCRUB_ID);
    };
    // A node without a reported scrub is not verified.
    status.nodes[4].scrub = None;
    complete_scrub(&mut status, 1);
    complete_scrub(&mut status, 2);
    let unscrubbed_nodes = status.list_unscrubbed_nodes(NodeId(1), SCRUB_ID);
    assert_eq!(unscrubbed_nodes, [NodeId(4), NodeId(5)].into());
    complete_scrub(&mut status, 3);
    assert!(status.list_unscrubbed_nodes(NodeId(1), SCRUB_ID).is_empty());
}

#[test]
fn announced_stop_counts_against_other_stops_until_it_ends() {
    let mut simulation = start_cluster(0, create_scenario(600, 1));
    let [_, second, third] = STORAGE_NODES;
    let mut execute_command = |command, duration_ms| {
        simulation.execute_command(AdminCommand::Node(second, command), |_| {});
        simulation.run_for(duration_ms);
        assert_eq!(simulation.list_stop_risks(second), []);
        simulation.list_stop_risks(third).first().cloned()
    };
    use NodeCommand::{AnnounceStop, WithdrawStop};
    let refusal = Some(StopRisk::OtherStop(second));
    assert_eq!(execute_command(AnnounceStop(1), 3000), refusal);
    assert_eq!(execute_command(WithdrawStop(2), 100), refusal);
    assert_eq!(execute_command(WithdrawStop(1), 100), None);
    assert_eq!(execute_command(AnnounceStop(3), 61_000), None);
}

#[test]
fn stop_check_refuses_a_node_that_is_down_and_may_have_the_last_copies() {
    let mut simulation = start_cluster(
        1,
        Scenario {
            storage_node_count: 5,
            replication_factor: Some(3),
            shard_count: 1,
            ..super::create_scenario_without_log(60, 1)
        },
    );
    simulation.run_for(3000);
    let epochs = simulation.fetch_status().unwrap().epochs;
    let (closed, open) = (&epochs[0], &epochs[1]);
    let [first, second, _] = open.shards[0].replicas[..] else {
        panic!("expected three replicas");
    };
    for id in [first, second] {
        simulation.inject_crash(id, 20_000);
    }
    simulation.run_for(15_000);
    let risks = simulation.list_stop_risks(first);
    assert!(
        risks.contains(&StopRisk::ShardMajority(open.epoch)),
        "{risks:?}"
    );

    simulation.run_for(15_000);
    let status = simulation.fetch_status().unwrap();
    let holders = &status.epochs[0].shards[0].replicas;
    simulation.inject_crash(holders[0], 60_000);
    for &id in &holders[1..] {
        simulation.remove_result_files(id, closed.epoch);
    }
    // The file's placement moves to other nodes meanwhile.
    simulation.run_for(15_000);
    let risks = simulation.list_stop_risks(holders[0]);
    assert!(
        risks.contains(&StopRisk::LastResultCopy(closed.epoch)),
        "{risks:?}"
    );
}

#[test]
fn node_is_unhealthy_only_while_it_has_no_majority() {
    let mut simulation = start_cluster(1, create_scenario(10, 1));
    let [survivor, second, third] = STORAGE_NODES;
    assert_eq!(simulation.list_stop_risks(second), []);
    simulation.inject_crash(third, 60_000);
    simulation.assert_always(
        "elections and closes leave the node healthy",
        25_000,
        |simulation| simulation.is_healthy(survivor),
    );
    assert!(
        simulation
            .list_stop_risks(second)
            .contains(&StopRisk::MetadataMajority)
    );
    assert_eq!(simulation.list_stop_risks(third), []);

    simulation.inject_crash(second, 30_000);
    simulation.run_for(10_000);
    simulation.assert_always("both listeners are unhealthy", 15_000, |simulation| {
        let health = simulation.get_health(survivor).unwrap();
        health.collector_fault.is_some() && health.operator_fault.is_some()
    });
    simulation.run_until("the node is healthy again", 30_000, |simulation| {
        simulation.is_healthy(survivor)
    });
    simulation.finish_run();
}

#[test]
fn lost_result_file_is_named_and_leaves_the_collectors_healthy() {
    let mut simulation = start_cluster(2, super::create_scenario_without_log(10, 1));
    let [first, second, third] = STORAGE_NODES;
    let epoch = Epoch::new(0);
    simulation.inject_crash(third, 40_000);
    for id in [first, second] {
        simulation.remove_result_files(id, epoch);
    }
    let expected = Some(NodeHealth {
        collector_fault: None,
        operator_fault: Some(NodeFault::ResultMissing(epoch)),
    });
    simulation.run_until("the scrub finds the files missing", 30_000, |simulation| {
        simulation.get_health(first) == expected && simulation.get_health(second) == expected
    });
    let process = simulation.hosts[&first].process.as_ref().unwrap().id;
    let response = simulation.wait_for_reply(|simulation, reply| {
        simulation.read_shard(
            process,
            (epoch, ShardId(0)),
            ShardQuery::Counters,
            |_, response| reply(response),
        )
    });
    assert!(matches!(
        response,
        Some(Err(ReadError::Unavailable {
            cause: Unavailable::ResultMissing,
            ..
        }))
    ));

    // Now no copy is left, and every node starts without the files.
    simulation.remove_result_files(third, epoch);
    for id in [first, second] {
        simulation.inject_crash(id, 100);
    }
    simulation.run_until("every node is healthy", 60_000, |simulation| {
        STORAGE_NODES.iter().all(|&id| simulation.is_healthy(id))
    });
}

#[test]
fn result_files_return_after_a_transient_read_error_on_every_holder() {
    let mut simulation = start_cluster(1, super::create_scenario_without_log(30, 1));
    simulation.faults.damaged_nodes.extend(STORAGE_NODES);
    simulation.run_for(3000);
    for (is_failing, expected_count) in [(true, -1), (false, 2)] {
        for id in STORAGE_NODES {
            let disk = &simulation.hosts[&id].disk;
            for path in disk.list_files(Path::new("results/0")).unwrap() {
                match is_failing {
                    true => disk.fail_reads(&path).unwrap(),
                    false => disk.restore_reads(&path).unwrap(),
                }
            }
        }
        simulation.wait_for_status("the scrub has read the files", 30_000, |status| {
            status.epochs[0].tolerated_failure_count == expected_count
        });
    }
}

#[test]
fn result_file_that_is_restored_on_another_node_returns_to_its_holders() {
    let mut simulation = start_cluster(
        1,
        Scenario {
            storage_node_count: 4,
            replication_factor: Some(3),
            shard_count: 1,
            // A report log would restore the file by itself.
            has_report_log: false,
            ..create_scenario(10, 1)
        },
    );
    simulation.run_for(3000);
    let entry = simulation.fetch_status().unwrap().epochs.remove(0);
    let holders = entry.shards[0].replicas.clone();
    let other = (1..=4)
        .map(NodeId)
        .find(|id| !holders.contains(id))
        .unwrap();
    let directory = &Path::new("results").join(entry.epoch.to_string());
    let source = &simulation.hosts[&holders[0]].disk;
    let path = source.list_files(directory).unwrap().remove(0);
    let file = source.open_file(&path).unwrap();
    let mut content = vec![0; file.get_size().unwrap() as usize];
    file.read_at(0, &mut content).unwrap();
    for &id in &holders {
        simulation.remove_result_files(id, entry.epoch);
        simulation.inject_crash(id, 100);
    }
    simulation.run_for(15_000);
    let health = simulation.fetch_status().unwrap().health;
    assert!(health.find_cause(CauseCode::ResultsUnavailable).is_some());
    simulation.inject_crash(other, 100);
    let disk = simulation.hosts[&other].disk.clone();
    disk.create_directory(directory).unwrap();
    disk.create_file(&path)
        .unwrap()
        .write_at(0, &content)
        .unwrap();
    simulation.wait_for_status("the holders have the file", 60_000, |status| {
        status.epochs[0].tolerated_failure_count == 2
    });
    simulation.run_for(2000);
    assert!(disk.open_file(&path).is_err(), "the extra copy is kept");
}

#[test]
fn lost_shard_makes_only_the_operator_listener_of_its_last_replica_unhealthy() {
    let mut simulation = start_cluster(
        0,
        Scenario {
            storage_node_count: 6,
            replication_factor: Some(3),
            shard_count: 6,
            ..create_scenario(3600, 1)
        },
    );
    let status = simulation.fetch_status().unwrap();
    let [survivor, second, third] = status.epochs[0].shards[0].replicas[..] else {
        panic!("expected three replicas");
    };
    for (id, duration_ms) in [(survivor, 100), (second, 100_000), (third, 100_000)] {
        simulation.inject_crash(id, duration_ms);
    }
    simulation.run_for(20_000);
    let expected = Some(NodeHealth {
        collector_fault: None,
        operator_fault: Some(NodeFault::NoLeader(Some(Epoch::new(0)))),
    });
    simulation.assert_always("every collector is healthy", 20_000, |simulation| {
        let mut healths = simulation
            .hosts
            .keys()
            .filter_map(|&id| simulation.get_health(id));
        healths.all(|health| health.collector_fault.is_none())
            && simulation.get_health(survivor) == expected
    });
    assert_eq!(
        simulation.list_stop_risks(survivor).last(),
        Some(&StopRisk::ShardMajority(Epoch::new(0)))
    );
}

#[test]
fn moving_data_leaves_its_recipients_healthy() {
    let mut simulation = start_cluster(
        5,
        Scenario {
            storage_node_count: 4,
            replication_factor: Some(3),
            ..create_scenario(10, 1)
        },
    );
    for id in STORAGE_NODES {
        simulation.get_host_mut(id).get_job_delay_ms =
            |queue| if queue == JobQueue::Transfer { 2000 } else { 0 };
    }
    // Its replicas and result files move after `rebuild_delay_s`.
    simulation.inject_crash(NodeId(4), 60_000);
    let first_new_epoch = simulation.scenario.schedule.epoch_at(simulation.now_ms);
    simulation.assert_always("no moving data is a fault", 40_000, |simulation| {
        STORAGE_NODES.iter().all(|&id| {
            let health = simulation.get_health(id).unwrap();
            // A replica that is last to finish a close lacks its own result until the slow download.
            health.collector_fault.is_none() && health.operator_fault.is_none_or(|fault| {
                matches!(fault, NodeFault::ResultMissing(epoch) if epoch >= first_new_epoch)
            })
        })
    });
}
