use asterism_cluster_api::{AdminCommand, Member};
use asterism_protocol::EpochSchedule;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::moves::compute_loads;
use super::weights::MIN_WINDOW_MS;
use super::*;
use crate::metadata::tests::{create_metadata, run_controller};
use crate::metadata::{ClusterTime, GroupReport, NodeObservation, NodeReport, plan_changes};

const EPOCH: Epoch = Epoch::new(0);
const EPOCH_LENGTH_S: u64 = 7 * 86_400;
const LIMITS: BalanceLimits = BalanceLimits {
    min_sample_bytes: 1 << 20,
    min_free_bytes: 1 << 30,
};

/// Nodes that complete each move within a second.
struct TestCluster {
    metadata: Metadata,
    balancer: Balancer,
    now_ms: u64,
    shard_loads: Vec<ShardLoad>,
    /// The exchanged bytes of each shard per second, if they are not 100,000.
    exchange_rates: BTreeMap<usize, u64>,
    down_nodes: BTreeSet<NodeId>,
    available_bytes: u64,
    /// The number of copied replicas.
    copy_count: usize,
}

impl TestCluster {
    /// `zones` has one letter for each node.
    fn new(zones: &str, replication_factor: Option<u8>) -> Self {
        let mut metadata = create_metadata(zones.len() as u16, replication_factor).unwrap();
        metadata.settings.schedule = EpochSchedule {
            origin_s: 0,
            length_s: EPOCH_LENGTH_S,
            grace_period_s: 10,
        };
        for (record, zone) in metadata.members.values_mut().zip(zones.chars()) {
            record.member.zone = zone.into();
        }
        let observations = Observations {
            time: Some(ClusterTime::default().raise_to(100_000)),
            ..Observations::default()
        };
        let metadata = run_controller(metadata, &observations);
        Self {
            shard_loads: vec![ShardLoad::default(); metadata.epochs[&EPOCH].shards.len()],
            metadata,
            balancer: Balancer::default(),
            now_ms: 100_000,
            exchange_rates: BTreeMap::new(),
            down_nodes: BTreeSet::new(),
            available_bytes: 1 << 40,
            copy_count: 0,
        }
    }

    fn add_nodes(&mut self, zones: &str) {
        for zone in zones.chars() {
            let id = self.metadata.next_node_id;
            let member = Member {
                id,
                peer_address: format!("host-{id}:1"),
                zone: zone.into(),
                is_storage: true,
            };
            let changes = vec![
                Change::Admin(AdminCommand::AddNode(member)),
                Change::SetDiskId(id, DiskId::INITIAL),
            ];
            self.metadata = self.metadata.apply_changes(changes).unwrap();
        }
    }

    fn create_report(&self, node: NodeId) -> NodeReport {
        let mut report = NodeReport {
            metadata_version: self.metadata.version,
            available_disk_bytes: self.available_bytes,
            ..NodeReport::default()
        };
        for (group, placement) in self.metadata.iterate_placements() {
            if placement.replicas[0] == node {
                let group_report = GroupReport {
                    term: placement.version,
                    voter_count: placement.replicas.len(),
                    healthy_replicas: placement.replicas.clone(),
                    is_settled: true,
                    is_check_pending: false,
                };
                report.led_groups.insert(group, group_report);
                if let RaftGroupId::Shard(_, shard) = group {
                    (report.shard_loads).insert(group, self.shard_loads[usize::from(shard.0)]);
                }
            }
        }
        report
    }

    /// Returns the number of commits.
    fn run_for(&mut self, duration_ms: u64) -> u64 {
        let first_version = self.metadata.version;
        for _ in 0..duration_ms / 1000 {
            self.now_ms += 1000;
            for (index, load) in self.shard_loads.iter_mut().enumerate() {
                load.intake_bytes += 100_000;
                load.exchange_bytes += self.exchange_rates.get(&index).unwrap_or(&100_000);
            }
            let nodes = (self.metadata.members.keys()).filter(|id| !self.down_nodes.contains(id));
            let reports = Vec::from_iter(nodes.map(|&node| (node, self.create_report(node))));
            let mut observations = Observations {
                time: Some(ClusterTime::default().raise_to(self.now_ms)),
                ..Observations::default()
            };
            for (node, report) in &reports {
                let observation = NodeObservation {
                    disk_id: DiskId::INITIAL,
                    unix_ms: self.now_ms,
                    report: Some(report),
                };
                observations.nodes.insert(*node, observation);
            }
            let rng = &mut StdRng::seed_from_u64(0);
            let mut changes = plan_changes(&self.metadata, &observations, rng);
            if changes.is_empty() {
                changes = (self.balancer).plan_changes(
                    &self.metadata,
                    &observations,
                    LIMITS,
                    self.now_ms,
                );
            }
            if !changes.is_empty() {
                self.metadata = self.metadata.apply_changes(changes).unwrap();
            }
            let shards = self.metadata.epochs[&EPOCH].shards.iter();
            let sources = Vec::from_iter(shards.flat_map(|shard| &shard.placement.retiring));
            assert_eq!(BTreeSet::from_iter(&sources).len(), sources.len());
            self.copy_count += sources.len();
        }
        self.metadata.version - first_version
    }

    fn compute_max_load(&self) -> f64 {
        let loads = compute_loads(&self.metadata.epochs[&EPOCH]);
        loads.into_values().max().unwrap() as f64
    }

    fn compute_mean_load(&self) -> f64 {
        let loads = compute_loads(&self.metadata.epochs[&EPOCH]);
        loads.into_values().sum::<i64>() as f64 / self.metadata.members.len() as f64
    }

    fn count_zones(&self) -> BTreeSet<usize> {
        let shards = self.metadata.epochs[&EPOCH].shards.iter();
        BTreeSet::from_iter(shards.map(|shard| {
            let nodes = shard.placement.replicas.iter();
            BTreeSet::from_iter(nodes.map(|node| &self.metadata.members[node].member.zone)).len()
        }))
    }
}

#[test]
fn added_nodes_give_most_of_their_proportional_gain_and_then_nothing_moves() {
    for (zones, factor, added_zones, zone_count) in [
        ("aaa", None, "a", 1),
        ("aaa", Some(3), "aa", 1),
        ("aaa", Some(3), "aaa", 1),
        ("aaaa", Some(3), "a", 1),
        ("aaaaaaaaaaaa", Some(3), "aaa", 1),
        ("abc", None, "d", 3),
        ("abc", Some(3), "abc", 3),
        ("abc", Some(3), "abcabc", 3),
        ("abcabcabcabc", Some(3), "abc", 3),
    ] {
        let mut cluster = TestCluster::new(zones, factor);
        assert_eq!(cluster.run_for(30_000), 0, "{zones}");
        let old_load = cluster.compute_max_load();
        cluster.add_nodes(added_zones);
        cluster.run_for(90_000);
        let gain = old_load / cluster.compute_max_load() - 1.0;
        let proportional_gain = added_zones.len() as f64 / zones.len() as f64;
        assert!(
            gain >= 0.8 * proportional_gain,
            "{zones} + {added_zones}: gain is {gain}, expected 80% of {proportional_gain}"
        );
        let shards = cluster.metadata.epochs[&EPOCH].shards.iter();
        let replicas = shards.flat_map(|shard| &shard.placement.replicas);
        let new_count = replicas
            .filter(|id| usize::from(id.0) > zones.len())
            .count();
        assert_eq!(cluster.copy_count, new_count, "{zones} + {added_zones}");
        assert_eq!(cluster.count_zones(), [zone_count].into());
        assert_eq!(cluster.run_for(3 * MIN_WINDOW_MS), 0);
    }
}

#[test]
fn node_in_one_of_three_zones_takes_replicas_only_from_its_zone() {
    let mut cluster = TestCluster::new("abc", None);
    cluster.add_nodes("a");
    cluster.run_for(60_000);
    assert_eq!(cluster.count_zones(), [3].into());
    let shards = &cluster.metadata.epochs[&EPOCH].shards;
    assert_eq!(cluster.copy_count, shards.len() / 2);
    // The other zones have twice the replicas per node, so they lead nothing.
    assert!((shards.iter()).all(|shard| [1, 4].contains(&shard.placement.replicas[0].0)));
}

#[test]
fn holders_of_a_hot_shard_give_up_other_replicas() {
    let mut cluster = TestCluster::new("aaaaaa", Some(3));
    cluster.exchange_rates.insert(0, 1_200_000);
    cluster.run_for(2 * MIN_WINDOW_MS + 2000);
    assert!(cluster.metadata.epochs[&EPOCH].shard_weights[0] > 400);
    assert!(cluster.compute_max_load() > 1.2 * cluster.compute_mean_load());
    cluster.run_for(60_000);
    assert!(cluster.compute_max_load() < 1.05 * cluster.compute_mean_load());
    // A new leader of the metadata group has no measurement.
    cluster.balancer = Balancer::default();
    assert_eq!(cluster.run_for(5 * MIN_WINDOW_MS), 0);
}

#[test]
fn noise_and_short_bursts_move_nothing() {
    let mut cluster = TestCluster::new("aaaaaa", Some(3));
    let rng = &mut StdRng::seed_from_u64(0);
    for step in 0..60 {
        let indexes = 0..cluster.shard_loads.len();
        cluster.exchange_rates =
            (indexes.map(|index| (index, rng.random_range(70_000..130_000)))).collect();
        if step % 12 == 1 {
            cluster.exchange_rates.insert(0, 10_000_000);
        }
        assert_eq!(cluster.run_for(MIN_WINDOW_MS / 4), 0, "step={step}");
    }
}

#[test]
fn moves_end_for_any_weights() {
    for seed in 0..20 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cluster =
            TestCluster::new(["aaaaa", "abcabca", "aabbcd"][seed as usize % 3], Some(3));
        let (zone_counts, indexes) = (cluster.count_zones(), 0..cluster.shard_loads.len());
        let record = cluster.metadata.get_epoch_mut(EPOCH).unwrap();
        record.shard_weights = indexes.map(|_| 5 << rng.random_range(0..8)).collect();
        let old_load = cluster.compute_max_load();
        cluster.run_for(100_000);
        assert!(cluster.compute_max_load() <= old_load, "seed={seed}");
        assert_eq!(cluster.count_zones(), zone_counts, "seed={seed}");
        assert_eq!(cluster.run_for(10_000), 0, "seed={seed}");
    }
}

#[test]
fn moves_wait_until_every_node_has_been_healthy_for_a_while() {
    let mut cluster = TestCluster::new("aaa", None);
    cluster.add_nodes("a");
    for node in [4, 2, 4] {
        cluster.run_for(STABLE_DURATION_MS);
        cluster.down_nodes.insert(NodeId(node));
        cluster.run_for(20_000);
        cluster.down_nodes.clear();
    }
    assert_eq!(cluster.copy_count, 0);
    cluster.run_for(STABLE_DURATION_MS + 1000);
    assert_eq!(cluster.copy_count, 1);
}

#[test]
fn replica_moves_only_to_a_disk_with_space_for_it() {
    let mut cluster = TestCluster::new("aaa", None);
    (cluster.shard_loads.iter_mut()).for_each(|load| load.stored_bytes = 10 << 30);
    cluster.add_nodes("a");
    for (available_gib, has_copies) in [(21, false), (22, true)] {
        cluster.available_bytes = available_gib << 30;
        cluster.run_for(20_000);
        assert_eq!(cluster.copy_count > 0, has_copies);
    }
}

#[test]
fn only_the_next_epoch_moves_in_the_last_minute_of_an_epoch() {
    let mut cluster = TestCluster::new("aaa", None);
    cluster.now_ms = 1000 * EPOCH_LENGTH_S - MIN_REMAINING_MS;
    cluster.run_for(2000);
    cluster.add_nodes("a");
    cluster.run_for(50_000);
    assert_eq!(cluster.copy_count, 0);
    let next_loads = compute_loads(&cluster.metadata.epochs[&EPOCH.next()]);
    assert!(next_loads.contains_key(&NodeId(4)));
}
