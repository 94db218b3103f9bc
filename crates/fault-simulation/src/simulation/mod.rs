//! The state of a run, and its event queue.

mod host;
mod network;
pub(crate) mod store;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use asterism_cluster::initialize_disk;
use asterism_cluster_api::{ClusterSettings, Genesis, NodeId};
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub(crate) use self::host::{Host, Process, ProcessId, create_member};
use self::network::Network;
use self::store::LogStore;
pub(crate) use self::store::StoreOutage;
use crate::faults::Faults;
use crate::model::Model;
use crate::randomness::RandomnessService;
use crate::relays::Relays;
use crate::scenario::{DataLoss, Scenario};
use crate::workload::Workload;

const START_UNIX_MS: u64 = 1_800_000_000_000;
const SHORT_DRAIN_TIMEOUT_S: u64 = 20;

pub(crate) type Step = Box<dyn FnOnce(&mut Simulation)>;

/// What happened in a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A checksum of every frame with its time. Equal runs have equal checksums.
    pub trace_checksum: u32,
    /// Acknowledged reports.
    pub acknowledged_count: usize,
    /// Checked reads.
    pub read_count: usize,
    /// Rows in the final results.
    pub row_count: usize,
    /// Closed epochs.
    pub epoch_count: usize,
    /// Uploads that a relay has confirmed.
    pub receipt_count: usize,
    /// Distinct envelopes in all uploads.
    pub envelope_count: usize,
    /// Commits of envelopes that were committed before, unless the client caused them.
    pub redelivery_count: usize,
    /// Epochs that are marked incomplete, in a run with relays.
    pub incomplete_epoch_count: usize,
    /// Injected faults by name.
    pub fault_counts: BTreeMap<&'static str, usize>,
}

pub(crate) struct Simulation {
    pub scenario: Scenario,
    pub rng: StdRng,
    /// The true Unix time.
    pub now_ms: u64,
    /// By due time, then in order of scheduling.
    events: BTreeMap<(u64, u64), Step>,
    event_count: u64,
    /// Events from the nodes' reply callbacks, which cannot borrow the simulation.
    replies: Rc<RefCell<Vec<Step>>>,
    pub hosts: BTreeMap<NodeId, Host>,
    pub network: Network,
    pub store: LogStore,
    pub randomness: RandomnessService,
    pub relays: Relays,
    pub workload: Workload,
    pub model: Model,
    pub faults: Faults,
    pub summary: Summary,
}

impl Simulation {
    pub fn new(scenario: Scenario) -> Self {
        #[cfg(test)]
        if std::env::var_os("SIMULATION_LOG").is_some() {
            _ = (tracing_subscriber::fmt()
                .with_ansi(false)
                .with_target(false))
            .without_time()
            .try_init();
        }
        let mut rng = StdRng::seed_from_u64(!scenario.seed);
        let workload = Workload::new(&scenario.named_schedules);
        let storage_count = scenario.storage_node_count;
        let genesis = Genesis {
            id: None,
            annotations: Default::default(),
            settings: ClusterSettings {
                schedule: scenario.schedule,
                named_schedules: scenario.named_schedules.clone(),
                minimum_threshold: 2,
                replication_factor: scenario.replication_factor,
                shard_count: Some(scenario.shard_count),
                drain_timeout_s: (scenario.get_data_loss() == Some(DataLoss::RelayDisks))
                    .then_some(SHORT_DRAIN_TIMEOUT_S),
            },
            members: (1..=storage_count + 1)
                .map(|id| create_member(NodeId(id), id <= storage_count))
                .collect(),
            metrics: workload.metrics.clone(),
        };
        let mut simulation = Self {
            hosts: genesis
                .members
                .iter()
                .map(|member| (member.id, Host::new(member.is_storage, &mut rng)))
                .collect(),
            now_ms: START_UNIX_MS + rng.random_range(0..100_000),
            faults: Faults::new(NodeId(rng.random_range(1..=storage_count))),
            model: Model::default(),
            store: LogStore::new(scenario.seed),
            scenario,
            rng,
            events: BTreeMap::new(),
            event_count: 0,
            replies: Rc::default(),
            network: Network::default(),
            randomness: RandomnessService::default(),
            relays: Relays::default(),
            workload,
            summary: Summary::default(),
        };
        for member in &genesis.members {
            let disk = Arc::new(simulation.hosts[&member.id].disk.clone());
            initialize_disk(disk, member.id, &genesis).expect("the genesis is valid");
            simulation.start_node(member.id);
        }
        simulation.poll_randomness();
        simulation
    }

    /// Returns the time as the logs show it.
    pub fn get_log_time_ms(&self) -> u64 {
        self.now_ms - START_UNIX_MS
    }

    pub fn schedule_event(&mut self, delay_ms: u64, event: impl FnOnce(&mut Self) + 'static) {
        self.event_count += 1;
        self.events
            .insert((self.now_ms + delay_ms, self.event_count), Box::new(event));
    }

    /// Runs `event` once `condition` holds.
    pub fn schedule_when(
        &mut self,
        condition: impl Fn(&Self) -> bool + 'static,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        if condition(self) {
            return event(self);
        }
        self.schedule_event(100, |simulation| simulation.schedule_when(condition, event));
    }

    /// Returns a callback for a node that passes its argument to `handler`.
    pub fn create_reply<T: 'static, F: FnOnce(&mut Self, T) + 'static>(
        &self,
        handler: F,
    ) -> impl FnOnce(T) + use<T, F> {
        let replies = self.replies.clone();
        move |value| {
            replies
                .borrow_mut()
                .push(Box::new(|simulation| handler(simulation, value)))
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        while let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= end_ms)
        {
            self.now_ms = entry.key().0;
            entry.remove()(self);
            while let Some(reply) = self.pop_reply() {
                reply(self);
            }
        }
        self.now_ms = end_ms;
    }

    fn pop_reply(&self) -> Option<Step> {
        self.replies.borrow_mut().pop()
    }

    pub fn run_until(
        &mut self,
        description: &str,
        timeout_ms: u64,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) {
        let deadline_ms = self.now_ms + timeout_ms;
        while !condition(self) {
            if self.now_ms >= deadline_ms {
                tracing::error!(status = ?self.fetch_status());
                panic!("timeout after {timeout_ms} ms, expected that {description}");
            }
            self.run_for(500);
        }
    }
}
