//! A simulated machine, and the driver of the node that runs on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use asterism_cluster::{
    Action, Event, Job, JobQueue, Node, NodeOptions, TICK_INTERVAL_MS, Timestamp, execute_job,
};
use asterism_cluster_api::{ClusterConfig, ClusterView, Member, NodeHealth, NodeId, RecoveryKey};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, MemoryDisk};
use rand::seq::IteratorRandom;
use rand::{RngExt, rngs::StdRng};

use super::{Simulation, Step};

const RESTART_DELAY_MS: u64 = 500;

pub(crate) struct Host {
    pub is_storage: bool,
    pub disk: MemoryDisk,
    pub disk_replaced_ms: Option<u64>,
    /// The faults of this node that have not ended.
    pub fault_count: usize,
    pub process: Option<Process>,
    pub clock_offset_ms: i64,
    /// Replaces the budget that each start draws.
    pub memory_budget_mib: Option<usize>,
    pub expects_relays: bool,
    pub has_report_log: bool,
    /// Whether the node opens replayed reports, from its next start on.
    pub has_collector: bool,
    /// Replaces the scenario's key from the next start on.
    pub recovery_key: Option<RecoveryKey>,
    pub paused_until_ms: u64,
    /// The upper bound on the duration of a job.
    pub job_duration_ms: u64,
    /// Returns how much longer each job of a queue takes.
    pub get_job_delay_ms: fn(JobQueue) -> u64,
    /// Closed epochs whose directory was seen to be durably absent.
    pub deleted_epochs: BTreeSet<Epoch>,
    /// Epochs whose directory was seen to exist.
    pub observed_epochs: BTreeSet<Epoch>,
}

pub(crate) struct Process {
    pub id: ProcessId,
    pub node: Node,
    disk: Arc<dyn Disk>,
    pub start_ms: u64,
    /// A queue is present while one of its jobs runs.
    jobs: BTreeMap<JobQueue, VecDeque<Job>>,
    pub view: Arc<ClusterView>,
    pub peers: BTreeSet<NodeId>,
}

/// One start of one node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ProcessId(pub NodeId, pub u64);

impl Host {
    pub const JOB_DURATION_MS: u64 = 4;

    pub fn new(is_storage: bool, rng: &mut StdRng) -> Self {
        Self {
            is_storage,
            disk: MemoryDisk::new(rng.random()),
            disk_replaced_ms: None,
            fault_count: 0,
            process: None,
            clock_offset_ms: 0,
            memory_budget_mib: None,
            expects_relays: false,
            has_report_log: true,
            has_collector: true,
            recovery_key: None,
            paused_until_ms: 0,
            job_duration_ms: Self::JOB_DURATION_MS,
            get_job_delay_ms: |_| 0,
            deleted_epochs: BTreeSet::new(),
            observed_epochs: BTreeSet::new(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.view.is_ready)
    }
}

pub(super) fn get_zone_index(id: NodeId) -> u16 {
    id.0 % 3
}

pub(crate) fn create_member(id: NodeId, is_storage: bool) -> Member {
    Member {
        id,
        peer_address: format!("host-{id}:1"),
        zone: format!("zone-{}", get_zone_index(id)),
        is_storage,
    }
}

impl Simulation {
    pub fn are_all_ready(&self) -> bool {
        self.hosts.values().all(Host::is_ready)
    }

    pub fn get_health(&self, id: NodeId) -> Option<NodeHealth> {
        Some(self.hosts[&id].process.as_ref()?.view.health)
    }

    pub fn is_healthy(&self, id: NodeId) -> bool {
        self.get_health(id) == Some(NodeHealth::default())
    }

    pub fn select_ready_process(&mut self) -> Option<ProcessId> {
        let hosts = self.hosts.values().filter(|host| host.is_ready());
        hosts
            .filter_map(|host| Some(host.process.as_ref()?.id))
            .choose(&mut self.rng)
    }

    /// Starts node `id` unless it runs or was removed. Like a service manager, it retries.
    pub fn start_node(&mut self, id: NodeId) {
        self.record_restart(id);
        let seed_peers = self
            .hosts
            .keys()
            .map(|&peer| (peer, create_member(peer, true).peer_address))
            .collect();
        let Some(host) = self
            .hosts
            .get_mut(&id)
            .filter(|host| host.process.is_none())
        else {
            return;
        };
        let memory_budget_mib = host
            .memory_budget_mib
            .unwrap_or(self.rng.random_range(0..4));
        let disk: Arc<dyn Disk> = Arc::new(host.disk.clone());
        let options = NodeOptions {
            node_id: id,
            config: ClusterConfig {
                seed_peers,
                memory_budget_mib,
                disk_reserve_mib: 8,
                rebuild_delay_s: 8,
                expect_relays: host.expects_relays,
                recovery_public_key: Some(
                    (host
                        .recovery_key
                        .as_ref()
                        .unwrap_or(&self.scenario.recovery_key))
                    .derive_public_key(),
                ),
                ..ClusterConfig::default()
            },
            tuning: self.scenario.tuning.clone(),
            disk: disk.clone(),
            has_report_log: self.scenario.has_report_log && host.has_report_log,
            seed: self.rng.random(),
            sleep: drop,
        };
        let Ok(node) = Node::open(options) else {
            return self.schedule_event(RESTART_DELAY_MS, move |simulation| {
                simulation.start_node(id)
            });
        };
        let (id, view) = (
            ProcessId(id, self.event_count),
            Arc::new(node.create_view()),
        );
        host.process = Some(Process {
            id,
            node,
            disk,
            start_ms: self.now_ms,
            jobs: BTreeMap::new(),
            view,
            peers: BTreeSet::new(),
        });
        self.tick_process(id);
        if self.hosts[&id.0].has_collector {
            self.take_replay_batch(id);
        }
    }

    fn tick_process(&mut self, id: ProcessId) {
        self.drive_node(id, Some(Event::Tick));
        self.schedule_for_process(
            id,
            TICK_INTERVAL_MS,
            Box::new(move |simulation| simulation.tick_process(id)),
        );
    }

    pub fn get_process_mut(&mut self, id: ProcessId) -> Option<&mut Process> {
        self.hosts
            .get_mut(&id.0)?
            .process
            .as_mut()
            .filter(|process| process.id == id)
    }

    /// Runs `event` after `delay_ms` and any pause of the process, unless the process has ended.
    pub fn schedule_for_process(&mut self, id: ProcessId, delay_ms: u64, event: Step) {
        self.schedule_event(delay_ms, move |simulation| {
            if simulation.get_process_mut(id).is_some() {
                match simulation.hosts[&id.0]
                    .paused_until_ms
                    .saturating_sub(simulation.now_ms)
                {
                    0 => event(simulation),
                    pause_ms => {
                        let jitter_ms = simulation.rng.random_range(0..3);
                        simulation.schedule_for_process(id, pause_ms + jitter_ms, event);
                    }
                }
            }
        });
    }

    /// Gives the node an input after `delay_ms`.
    pub fn schedule_input(&mut self, id: ProcessId, delay_ms: u64, event: Event) {
        self.schedule_for_process(
            id,
            delay_ms,
            Box::new(move |simulation| simulation.drive_node(id, Some(event))),
        );
    }

    /// Without an event, this only polls the node.
    fn drive_node(&mut self, id: ProcessId, event: Option<Event>) {
        let _span =
            tracing::info_span!("node", id = id.0.0, time_ms = self.get_log_time_ms()).entered();
        let now_ms = self.now_ms;
        let unix_ms = now_ms.saturating_add_signed(self.hosts[&id.0].clock_offset_ms);
        // The production driver passes several inputs per poll when they arrive together.
        let should_defer_poll = self.rng.random_ratio(1, 4);
        let Some(process) = self.get_process_mut(id) else {
            return;
        };
        if let Some(event) = event {
            let monotonic_ms = now_ms - process.start_ms;
            process.node.handle_event(
                event,
                Timestamp {
                    monotonic_ms,
                    unix_ms,
                },
            );
        }
        if should_defer_poll {
            return self.schedule_for_process(
                id,
                1,
                Box::new(move |simulation| simulation.drive_node(id, None)),
            );
        }
        for action in Vec::from_iter(std::iter::from_fn(|| process.node.poll_action())) {
            self.execute_action(id, action);
        }
    }

    fn execute_action(&mut self, id: ProcessId, action: Action) {
        let Some(process) = self.get_process_mut(id) else {
            return;
        };
        match action {
            Action::Stop(error) => panic!("node {} cannot read its own data: {error}", id.0),
            Action::SendFrame { peer, class, frame } if process.peers.contains(&peer) => {
                self.send_frame(id.0, peer, class, frame.concat().into())
            }
            Action::SendFrame { .. } => {}
            Action::SetPeers(peers) => process.peers = peers.into_keys().collect(),
            Action::PublishView(view) => {
                process.view = view.clone();
                self.check_view(&view);
            }
            Action::CallStore(call) => self.start_store_call(id, call),
            Action::RunJob(job) => match process.jobs.get_mut(&job.queue) {
                Some(waiting) => waiting.push_back(job),
                None => {
                    process.jobs.insert(job.queue, VecDeque::new());
                    self.start_job(id, job);
                }
            },
        }
    }

    /// A crash can come before the job's effect, or between its effect and its completion.
    fn start_job(&mut self, id: ProcessId, job: Job) {
        let limit_ms = self.hosts[&id.0].job_duration_ms / 2;
        let mut draw_delay_ms = |min_ms| self.rng.random_range(min_ms..=limit_ms);
        let (start_delay_ms, end_delay_ms) = (
            draw_delay_ms(0) + (self.hosts[&id.0].get_job_delay_ms)(job.queue),
            draw_delay_ms(1),
        );
        let run_job = move |simulation: &mut Self| {
            let process = simulation
                .get_process_mut(id)
                .expect("only a running process has steps");
            let (queue, result) = (job.queue, execute_job(job, &process.disk));
            let complete_job = move |simulation: &mut Self| {
                simulation.drive_node(id, Some(Event::JobResult(result)));
                let Some(process) = simulation.get_process_mut(id) else {
                    return;
                };
                match process.jobs.get_mut(&queue).and_then(VecDeque::pop_front) {
                    Some(next) => simulation.start_job(id, next),
                    None => drop(process.jobs.remove(&queue)),
                }
            };
            simulation.schedule_for_process(id, end_delay_ms, Box::new(complete_job));
        };
        self.schedule_for_process(id, start_delay_ms, Box::new(run_job));
    }
}
