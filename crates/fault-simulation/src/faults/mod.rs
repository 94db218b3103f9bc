//! The schedule that draws faults at random.

mod cluster;
mod disk;
mod network;
mod process;
pub(crate) mod recovery;
mod replacement;
mod restarts;
mod restore;
mod stop_check;
mod store;

use asterism_cluster_api::NodeId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

#[cfg(test)]
pub(crate) use self::restore::{DiskOperation, Restore, RestoreMethod};
use crate::scenario::Profile;
use crate::simulation::{Host, Simulation};

/// Starts a fault on one node that lasts for a number of milliseconds.
type InjectFault = fn(&mut Simulation, NodeId, u64);

/// These may hit a majority.
const RECOVERABLE_FAULTS: [(&str, InjectFault); 13] = [
    ("failed writes", Simulation::inject_failed_writes),
    ("crash", Simulation::inject_crash),
    ("power loss", Simulation::inject_power_loss),
    ("torn write", Simulation::inject_torn_write),
    ("pause", Simulation::inject_pause),
    ("partition", |simulation, id, duration_ms| {
        simulation.block_links(id, duration_ms, [1.0, 1.0])
    }),
    ("one-way partition", Simulation::inject_one_way_partition),
    ("partial partition", |simulation, id, duration_ms| {
        simulation.block_links(id, duration_ms, [0.5, 0.5])
    }),
    ("loss and reordering", Simulation::inject_degraded_network),
    ("failed fsync", Simulation::inject_failed_fsync),
    ("slow disk", Simulation::inject_slow_disk),
    ("full disk", Simulation::inject_full_disk),
    ("moved directory", Simulation::inject_moved_directory),
];

/// These hit one node at a time.
const SINGLE_NODE_FAULTS: [(&str, InjectFault); 7] = [
    ("clock jump", Simulation::inject_clock_jump),
    ("empty disk", Simulation::inject_empty_disk),
    ("flipped bits", Simulation::inject_flipped_bits),
    ("node replacement", Simulation::inject_replacement),
    (
        "old disk without a witness",
        Simulation::inject_unwitnessed_restore,
    ),
    // The last two never overlap another fault. Only reachable peers can detect the first, and
    // the second hits several nodes in turn.
    ("old disk", Simulation::inject_old_disk),
    ("copies of replaced disks", Simulation::inject_disk_sequence),
];

pub(crate) struct Faults {
    /// The only node that may lose data while faults overlap, or after it has hidden damage.
    faulty_node: NodeId,
    has_hidden_damage: bool,
    /// The nodes whose data was damaged on purpose. No other node may discard any.
    pub damaged_nodes: Vec<NodeId>,
    /// True once an old disk may have voted, which is an incident even if nothing is lost.
    pub may_have_forked: bool,
    pub restarts: restarts::JointRestarts,
    is_replacing: bool,
    active_count: usize,
    pub has_stopped: bool,
}

impl Faults {
    pub fn new(faulty_node: NodeId) -> Self {
        Self {
            faulty_node,
            has_hidden_damage: false,
            damaged_nodes: Vec::new(),
            may_have_forked: false,
            restarts: Default::default(),
            is_replacing: false,
            active_count: 0,
            has_stopped: false,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.active_count == 0 && !self.is_replacing
    }
}

impl Simulation {
    pub fn start_faults(&mut self) {
        let delay_ms = self.draw_fault_delay();
        self.schedule_event(delay_ms, |simulation| match simulation.scenario.profile {
            _ if simulation.faults.has_stopped => {}
            Profile::Healthy => {}
            Profile::Minority => {
                simulation.inject_random_fault();
                simulation.schedule_when(
                    |simulation| simulation.faults.is_idle() && simulation.are_all_ready(),
                    Self::start_faults,
                );
            }
            Profile::Overlapping => {
                simulation.inject_random_fault();
                simulation.start_faults();
            }
        });
    }

    pub fn draw_fault_delay(&mut self) -> u64 {
        let mut delay_ms = self.rng.random_range(0..8000);
        let schedule = self.scenario.schedule;
        let next_close_ms =
            schedule.close_ms(schedule.epoch_at(self.now_ms - schedule.grace_period_s * 1000));
        // The steps of a close take about two seconds, and each should meet faults.
        if next_close_ms < self.now_ms + 10_000 && self.rng.random() {
            delay_ms = next_close_ms - self.now_ms + self.rng.random_range(0..2500);
        }
        delay_ms
    }

    pub fn stop_faults(&mut self) {
        self.faults.has_stopped = true;
    }

    fn inject_random_fault(&mut self) {
        let is_overlapping = self.scenario.profile == Profile::Overlapping;
        let (&(name, inject_fault), nodes) = if self.rng.random_ratio(2, 3) {
            let limit = if is_overlapping {
                self.hosts.len()
            } else {
                self.scenario.get_minority_size()
            };
            let node_count = self.rng.random_range(1..=limit);
            let nodes = self.hosts.keys().copied().sample(&mut self.rng, node_count);
            (
                RECOVERABLE_FAULTS
                    .choose(&mut self.rng)
                    .expect("the list is not empty"),
                nodes,
            )
        } else {
            if !is_overlapping && !self.faults.has_hidden_damage {
                self.faults.faulty_node = self.select_storage_node();
            }
            let index = self
                .rng
                .random_range(0..SINGLE_NODE_FAULTS.len() - 2 * usize::from(is_overlapping));
            (&SINGLE_NODE_FAULTS[index], vec![self.faults.faulty_node])
        };
        let duration_ms = *[100, 1000, 3000, 6000, 12_000, 25_000]
            .choose(&mut self.rng)
            .expect("the list is not empty");
        tracing::warn!(
            time_ms = self.get_log_time_ms(),
            name,
            ?nodes,
            duration_ms,
            "injecting a fault"
        );
        if self.scenario.has_store_outages && self.rng.random_ratio(1, 3) {
            self.inject_store_outage();
        }
        *self.summary.fault_counts.entry(name).or_default() += 1;
        for id in nodes {
            if self.hosts.contains_key(&id) {
                inject_fault(self, id, duration_ms);
                self.schedule_step(id, duration_ms, |_| {});
            }
        }
    }

    fn select_storage_node(&mut self) -> NodeId {
        let storage_hosts = self.hosts.iter().filter(|(_, host)| host.is_storage);
        *storage_hosts
            .choose(&mut self.rng)
            .expect("there is a storage node")
            .0
    }

    /// Runs the next step of a fault after `delay_ms`, unless node `id` is removed by then.
    fn schedule_step(&mut self, id: NodeId, delay_ms: u64, step: impl FnOnce(&mut Self) + 'static) {
        self.faults.active_count += 1;
        if let Some(host) = self.hosts.get_mut(&id) {
            host.fault_count += 1;
        }
        self.schedule_event(delay_ms, move |simulation| {
            simulation.faults.active_count -= 1;
            if let Some(host) = simulation.hosts.get_mut(&id) {
                host.fault_count -= 1;
                step(simulation);
            }
        });
    }

    /// Returns whether every group has a majority of nodes that are ready and have no fault.
    pub fn has_healthy_majority(&self) -> bool {
        let hosts = self.hosts.values().filter(|host| host.is_storage);
        let faulty_hosts = hosts.filter(|host| {
            host.fault_count > 0 || self.now_ms < host.paused_until_ms || !host.is_ready()
        });
        faulty_hosts.count() <= self.scenario.get_minority_size()
    }

    fn record_damage(&mut self, id: NodeId) {
        self.faults.damaged_nodes.push(id);
    }

    pub fn get_host_mut(&mut self, id: NodeId) -> &mut Host {
        self.hosts.get_mut(&id).expect("faults skip removed nodes")
    }

    /// Asserts that node `id` has not discarded data that was intact.
    pub fn check_repair_count(&self, id: NodeId) {
        let repair_count = self.hosts[&id]
            .process
            .as_ref()
            .map_or(0, |process| process.node.collect_gauges().repair_count);
        assert!(
            repair_count == 0 || self.faults.damaged_nodes.contains(&id),
            "node {id} discarded intact data"
        );
    }
}
