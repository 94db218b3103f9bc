//! Relays in virtual time, and a cluster that says what the test has set and records the deliveries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;

use asterism_envelope::{
    BatchQuery, DeliveryResult, DiskVersion, EnvelopeKey, EpochConfiguration, RelayDirective,
    RelayEpochState, RelayRole, RetryQuery, SpoolReport, Upload, WitnessDirective,
};
use asterism_protocol::{Epoch, EpochSchedule, PublicKeyBytes, Slot, parse_batch};
use asterism_spool::{
    Action, Event, Job, JournalObserver, Now, PreparedUpload, SpoolSettings, SpoolState,
    SpoolStatus, UploadFailure, WitnessId,
};
use asterism_storage::{Disk, MemoryDisk};
use asterism_witness::VersionTable;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::network::{Network, RequestFault};

/// The `max_delay` of [`create_settings`], and the takeover delay that follows from it.
pub const DELAY_MS: u64 = 32_000;
pub const TAKEOVER_MS: u64 = 3000;
/// The longest wait for the witnesses: the interval of the versions, the delay of a report and its answer.
pub const WITNESS_MS: u64 = 100 + 25 + 5;
pub const WEEK_MS: i64 = 604_800_000;
pub const SCHEDULE: EpochSchedule = EpochSchedule {
    origin_s: 0,
    length_s: 1000,
    grace_period_s: 200,
};
/// It starts at virtual time 0.
pub const EPOCH: Epoch = Epoch::new(5000);
pub const NEXT_EPOCH: Epoch = Epoch::new(5001);
pub const CLOSE_MS: u64 = 1_200_000;
pub const HANG_MS: u64 = 300_000;
const GATEWAY_TIMEOUT_MS: u64 = 15_000;
const UPLINK_STEPS_PER_S: usize = 10;
const SEGMENT_PART_OPERATION: u8 = 4;
const BUILD_SEGMENT_OPERATION: u8 = 6;
pub const KEY: EnvelopeKey = EnvelopeKey([1; 32]);

/// The upload number and the index within that upload.
pub type EnvelopeId = (u32, u32);

pub struct World {
    pub now_ms: u64,
    pub relays: Vec<Relay>,
    /// Directed links that lose everything.
    pub broken_links: BTreeSet<(usize, usize)>,
    pub link_delays_ms: BTreeMap<(usize, usize), u64>,
    /// The links drop larger peer requests.
    pub max_request_bytes: usize,
    pub network: Network,
    pub segment_part_count: usize,
    pub used_links: BTreeSet<(usize, usize)>,
    pub is_cluster_up: bool,
    /// The witnesses are one collector and one randomness replica.
    pub witness_tables: BTreeMap<WitnessId, VersionTable>,
    pub is_replica_up: bool,
    /// The collectors refuse all batches after this many further ones.
    pub batch_permit_count: u64,
    /// The range of the time until a batch's answer.
    pub commit_ms: Range<u64>,
    pub refusal_probability: f64,
    /// The answer to a batch that is stored.
    pub verdict: DeliveryResult,
    pub epochs: BTreeMap<Epoch, RelayEpochState>,
    pub version: u64,
    pub acknowledged_losses: BTreeSet<Epoch>,
    /// The relays that were removed by force, and whose handover has not ended.
    pub removed_peers: BTreeSet<String>,
    pub former_peers: BTreeSet<String>,
    /// Whether two relays have had a new disk ID without being synchronized.
    pub has_double_loss: bool,
    pub deliveries: Vec<Delivery>,
    /// The query of the next uploads.
    pub retry_query: Option<RetryQuery>,
    /// The latest answer to each upload number.
    pub answers: BTreeMap<u32, Result<(), UploadFailure>>,
    pub journal_observer: Option<JournalObserver>,
    settings: SpoolSettings,
    /// By time and sequence number, with the relay's index and any process that it is meant for.
    queue: BTreeMap<(u64, u64), (usize, Option<u64>, Input)>,
    /// The relay, process and action that sent each unanswered peer request.
    callers: BTreeMap<u64, (usize, u64, u64)>,
    sequence_number: u64,
    rng: StdRng,
}

pub struct Relay {
    pub disk: MemoryDisk,
    pub role: RelayRole,
    pub clock_offset_ms: i64,
    pub job_duration_ms: u64,
    pub paused_until_ms: u64,
    pub reaches_cluster: bool,
    /// The ID of its collectors' cluster. Those of release 0.4.0-dev have none, and answer every relay.
    pub cluster_id: Option<u64>,
    /// Its collectors answer its reports, but commit none of its batches.
    pub is_refused: bool,
    /// The number of jobs that start normally before one hangs for [`HANG_MS`].
    pub job_count_before_hang: Option<u32>,
    /// The rate of its link to the collectors, which its batches share equally.
    pub uplink_bytes_per_s: Option<usize>,
    pub reaches_replica: bool,
    state: Option<SpoolState>,
    process_id: u64,
    start_ms: u64,
    forwarding_ms: u64,
    last_report: Option<SpoolReport>,
    has_lost_data: bool,
    transfers: Vec<Transfer>,
}

/// A batch on a link with a limited rate.
struct Transfer {
    id: u64,
    query: BatchQuery,
    batch: Bytes,
    sent_bytes: usize,
    start_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub id: EnvelopeId,
    pub time_ms: u64,
    pub verdict: DeliveryResult,
}

enum Input {
    Event(Event),
    Job(Job),
    SyncTimer,
    UplinkTimer,
}

pub fn create_settings() -> SpoolSettings {
    SpoolSettings {
        name: String::new(),
        configured_peer_count: 1,
        max_delay: std::time::Duration::from_millis(DELAY_MS),
        min_source_count: 1,
        max_size_bytes: 1 << 30,
        disk_reserve_bytes: 0,
        segment_size_bytes: 1 << 20,
    }
}

impl World {
    pub fn start() -> Self {
        Self::start_with(1, 3, create_settings())
    }

    /// Starts the relays, and waits until they know each other.
    pub fn start_with(seed: u64, relay_count: usize, settings: SpoolSettings) -> Self {
        let mut world = Self {
            now_ms: 0,
            relays: Vec::new(),
            broken_links: BTreeSet::new(),
            link_delays_ms: BTreeMap::new(),
            max_request_bytes: usize::MAX,
            network: Network::default(),
            segment_part_count: 0,
            used_links: BTreeSet::new(),
            is_cluster_up: true,
            witness_tables: BTreeMap::new(),
            is_replica_up: true,
            batch_permit_count: u64::MAX,
            commit_ms: 10..11,
            refusal_probability: 0.0,
            verdict: DeliveryResult::Committed,
            epochs: [EPOCH, NEXT_EPOCH]
                .map(|epoch| (epoch, RelayEpochState::Open(KEY)))
                .into(),
            version: 1,
            acknowledged_losses: BTreeSet::new(),
            removed_peers: BTreeSet::new(),
            former_peers: BTreeSet::new(),
            has_double_loss: false,
            deliveries: Vec::new(),
            retry_query: None,
            answers: BTreeMap::new(),
            journal_observer: None,
            settings,
            queue: BTreeMap::new(),
            callers: BTreeMap::new(),
            sequence_number: 0,
            rng: StdRng::seed_from_u64(seed),
        };
        (0..relay_count).for_each(|_| world.add_relay(RelayRole::Member));
        world.run_for(2000);
        world
    }

    pub fn add_relay(&mut self, role: RelayRole) {
        self.relays.push(Relay {
            disk: MemoryDisk::new(self.rng.random()),
            role,
            clock_offset_ms: 0,
            job_duration_ms: 2,
            paused_until_ms: 0,
            reaches_cluster: true,
            cluster_id: Some(1),
            is_refused: false,
            job_count_before_hang: None,
            uplink_bytes_per_s: None,
            transfers: Vec::new(),
            reaches_replica: true,
            state: None,
            process_id: 0,
            start_ms: 0,
            forwarding_ms: 0,
            last_report: None,
            has_lost_data: false,
        });
        self.restart_relay(self.relays.len() - 1);
    }

    pub fn restart_relay(&mut self, index: usize) {
        self.relays[index].start_ms = self.now_ms;
        let settings = SpoolSettings {
            name: index.to_string(),
            ..self.settings.clone()
        };
        let (now, relay) = (self.read_clocks(index), &mut self.relays[index]);
        relay.state =
            Some(SpoolState::open(settings, &relay.disk, self.rng.random(), now).unwrap());
        relay.process_id += 1;
        relay.transfers.clear();
        self.serve_configuration(index);
        self.schedule_input(index, 0, Input::SyncTimer);
    }

    /// Tells the spool that its relay gives clients the configuration of [`EPOCH`].
    pub fn serve_configuration(&mut self, index: usize) {
        let configuration = EpochConfiguration {
            schedule: SCHEDULE.into(),
            epoch: EPOCH,
            slot: Slot(0),
            revision: 0,
            randomness_key: PublicKeyBytes([0; 32]),
            envelope_key: match self.epochs.get(&EPOCH) {
                Some(&RelayEpochState::Open(key)) => key,
                _ => KEY,
            },
            metric_ids: BTreeSet::new(),
            retired_metric_ids: BTreeSet::new(),
        };
        self.apply_event(index, Event::Configuration(configuration));
    }

    pub fn kill_relay(&mut self, index: usize) {
        self.relays[index].state = None;
    }

    pub fn replace_disk(&mut self, index: usize, disk: MemoryDisk) {
        self.relays[index].disk = disk;
        self.restart_relay(index);
    }

    /// Cuts the relay off from its peers, but not from the cluster.
    pub fn isolate_relay(&mut self, index: usize) {
        for other in 0..self.relays.len() {
            self.broken_links.extend([(index, other), (other, index)]);
        }
    }

    pub fn get_state(&self, index: usize) -> &SpoolState {
        self.relays[index].state.as_ref().unwrap()
    }

    pub fn set_configured_peer_count(&mut self, index: usize, peer_count: usize) {
        let state = self.relays[index].state.as_mut().unwrap();
        state.set_configured_peer_count(peer_count);
    }

    pub fn get_status(&self, index: usize) -> SpoolStatus {
        self.get_state(index).get_status(self.read_clocks(index))
    }

    pub fn get_sync(&self, index: usize) -> asterism_envelope::RelaySync {
        self.get_state(index).create_sync(self.read_clocks(index))
    }

    pub fn get_report(&self, index: usize) -> SpoolReport {
        self.get_state(index).create_report(self.read_clocks(index))
    }

    /// The upload has 8 envelopes, and its number is also its source.
    pub fn submit_upload(&mut self, index: usize, number: u32, epoch: Epoch, is_repeat: bool) {
        self.submit_envelopes(index, number, epoch, is_repeat, 8);
    }

    pub fn submit_envelopes(
        &mut self,
        index: usize,
        number: u32,
        epoch: Epoch,
        is_repeat: bool,
        envelope_count: u32,
    ) {
        let frame_envelope = |index| [vec![0, 128], build_envelope((number, index))].concat();
        let upload = Upload {
            epoch,
            is_repeat,
            envelopes: &Vec::from_iter((0..envelope_count).flat_map(frame_envelope)),
        };
        let (id, upload) = (
            number.into(),
            PreparedUpload::new(upload, self.retry_query, number.into()),
        );
        self.answers.remove(&number);
        self.schedule_input(index, 0, Input::Event(Event::Upload { id, upload }));
    }

    pub fn await_answer(&mut self, number: u32) -> Result<(), UploadFailure> {
        self.wait_until(6000, |world| world.answers.contains_key(&number));
        self.answers[&number]
    }

    pub fn send_upload(&mut self, index: usize, number: u32) -> Result<(), UploadFailure> {
        self.submit_upload(index, number, EPOCH, false);
        self.await_answer(number)
    }

    /// Sends the uploads at once, and expects their receipts.
    #[track_caller]
    pub fn send_uploads(&mut self, index: usize, numbers: Range<u32>) {
        (numbers.clone()).for_each(|number| self.submit_upload(index, number, EPOCH, false));
        for number in numbers {
            self.await_answer(number).unwrap();
        }
    }

    /// Returns the number of surplus deliveries, after checking that no confirmed envelope is missing.
    #[track_caller]
    pub fn count_duplicates(&self) -> usize {
        let ids = BTreeSet::from_iter(self.deliveries.iter().map(|delivery| delivery.id));
        for (&number, answer) in &self.answers {
            let is_delivered = (0..8).all(|index| ids.contains(&(number, index)));
            assert!(
                answer.is_err() || is_delivered,
                "upload {number} is incomplete"
            );
        }
        assert!(!ids.is_empty());
        self.deliveries.len() - ids.len()
    }

    /// Returns the highest share of the deliveries within any `duration_ms`.
    pub fn measure_burst_share(&self, duration_ms: u64) -> f64 {
        let counts = (0..self.deliveries.len()).map(|index| {
            let end_ms = self.deliveries[index].time_ms + duration_ms;
            self.deliveries[index..].partition_point(|delivery| delivery.time_ms < end_ms)
        });
        counts.max().unwrap() as f64 / self.deliveries.len() as f64
    }

    pub fn list_files(&self, index: usize) -> Vec<PathBuf> {
        self.relays[index]
            .disk
            .list_files("spool".as_ref())
            .unwrap()
    }

    /// Flips the bit for 16 in the envelope count at the end of the relay's only journal.
    pub fn damage_footer(&self, index: usize) {
        let (disk, path) = (&self.relays[index].disk, &self.list_files(index)[0]);
        let size_bytes = disk.open_file(path).unwrap().get_size().unwrap();
        disk.flip_bit(path, 8 * (size_bytes - 16) + 4).unwrap();
    }

    pub fn count_files(&self) -> usize {
        (0..self.relays.len())
            .map(|index| self.list_files(index).len())
            .sum()
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + timeout_ms;
        while !condition(self) {
            assert!(
                self.now_ms < deadline_ms,
                "the condition is false after {timeout_ms} ms"
            );
            self.run_for(1);
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(self.now_ms + duration_ms);
    }

    pub fn run_until(&mut self, end_ms: u64) {
        loop {
            let timeouts = self.relays.iter().enumerate().filter_map(|(index, relay)| {
                let time_ms = relay.start_ms + relay.state.as_ref()?.get_timeout_ms();
                Some((time_ms.max(relay.paused_until_ms), index))
            });
            let (timeout_ms, index) = timeouts.min().unwrap_or((u64::MAX, 0));
            let input_ms = self.queue.keys().next().map_or(u64::MAX, |key| key.0);
            self.now_ms = timeout_ms.min(input_ms).min(end_ms);
            if input_ms == self.now_ms {
                self.handle_next_input();
            } else if timeout_ms == self.now_ms {
                self.apply_event(index, Event::Timeout);
            } else {
                return;
            }
        }
    }

    fn handle_next_input(&mut self) {
        let (_, (index, process_id, input)) = self.queue.pop_first().unwrap();
        let relay = &self.relays[index];
        if relay.state.is_none() || process_id.is_some_and(|id| id != relay.process_id) {
            return;
        }
        match input {
            _ if self.now_ms < relay.paused_until_ms => {
                self.schedule_input(index, relay.paused_until_ms - self.now_ms, input);
            }
            Input::Event(event) => self.apply_event(index, event),
            Input::Job(job) => {
                let output = job.execute(&relay.disk);
                if let Some(observer) = &mut self.journal_observer {
                    observer.observe_job(&output, &relay.disk);
                }
                self.apply_event(index, Event::JobCompleted(output))
            }
            Input::SyncTimer => {
                if self.is_cluster_up && relay.reaches_cluster {
                    self.record_report(index);
                    let directive = self.create_directive(index);
                    let requested_ms = self.read_clocks(index).monotonic_ms;
                    let unix_ms = SCHEDULE.start_ms(EPOCH) + self.now_ms;
                    self.schedule_input(index, 6, Input::Event(Event::CollectorTime { unix_ms }));
                    self.schedule_input(
                        index,
                        3,
                        Input::Event(Event::Directive {
                            directive: Box::new(directive),
                            requested_ms,
                        }),
                    );
                }
                self.schedule_input(index, 1000, Input::SyncTimer);
            }
            Input::UplinkTimer => self.advance_transfers(index),
        }
    }

    fn advance_transfers(&mut self, index: usize) {
        let transfers = std::mem::take(&mut self.relays[index].transfers);
        // A batch that was on a limited link times out after the end of the limit.
        let step_bytes = self.relays[index].uplink_bytes_per_s.unwrap_or(0) / UPLINK_STEPS_PER_S;
        let share_bytes = step_bytes / transfers.len();
        for mut transfer in transfers {
            transfer.sent_bytes += share_bytes;
            let result = if transfer.sent_bytes >= transfer.batch.len() {
                self.commit_batch(index, transfer.query, &transfer.batch)
            } else if self.now_ms - transfer.start_ms >= GATEWAY_TIMEOUT_MS {
                None
            } else {
                self.add_transfer(index, transfer);
                continue;
            };
            let id = transfer.id;
            let event = Event::DeliveryResponse { id, result };
            self.schedule_input(index, 10, Input::Event(event));
        }
    }

    fn add_transfer(&mut self, index: usize, transfer: Transfer) {
        if self.relays[index].transfers.is_empty() {
            self.schedule_input(index, 1000 / UPLINK_STEPS_PER_S as u64, Input::UplinkTimer);
        }
        self.relays[index].transfers.push(transfer);
    }

    fn apply_event(&mut self, index: usize, event: Event) {
        let now = self.read_clocks(index);
        let state = self.relays[index].state.as_mut().unwrap();
        state.handle_event(event, now);
        for action in Vec::from_iter(std::iter::from_fn(|| state.poll_action())) {
            match action {
                Action::AnswerUpload { id, result } => {
                    _ = self.answers.insert(id as u32, result.map(drop))
                }
                Action::RunJob(job) => {
                    let relay = &mut self.relays[index];
                    let count = relay.job_count_before_hang;
                    relay.job_count_before_hang = count.and_then(|count| count.checked_sub(1));
                    let duration_ms = match count {
                        Some(0) => HANG_MS,
                        _ => relay.job_duration_ms,
                    };
                    self.schedule_input(index, duration_ms, Input::Job(job))
                }
                Action::Deliver { id, query, batch }
                    if self.relays[index].uplink_bytes_per_s.is_some() =>
                {
                    let transfer = Transfer {
                        id,
                        query,
                        batch,
                        sent_bytes: 0,
                        start_ms: self.now_ms,
                    };
                    self.add_transfer(index, transfer);
                }
                Action::Deliver { id, query, batch } => {
                    let result = self.commit_batch(index, query, &batch);
                    // Only the tests that set a range consume random numbers here.
                    let delay_ms = match self.commit_ms.end - self.commit_ms.start {
                        1 => self.commit_ms.start,
                        _ => self.rng.random_range(self.commit_ms.clone()),
                    };
                    self.schedule_input(
                        index,
                        delay_ms,
                        Input::Event(Event::DeliveryResponse { id, result }),
                    );
                }
                Action::CallPeer { id, peer, request } => self.call_peer(index, id, &peer, request),
                Action::CallWitness {
                    id,
                    witness,
                    report,
                    ..
                } => {
                    let is_reachable = match witness {
                        WitnessId::Node(_) => {
                            self.is_cluster_up && self.relays[index].reaches_cluster
                        }
                        WitnessId::Replica(_) => {
                            self.is_replica_up && self.relays[index].reaches_replica
                        }
                    };
                    if is_reachable {
                        let table = self.witness_tables.entry(witness).or_default();
                        let verdict = table.apply_report(&report, None, 0).ok();
                        let event = Event::WitnessResponse { id, verdict };
                        self.schedule_input(index, 5, Input::Event(event));
                    }
                }
                Action::AnswerPeer { id, result } => {
                    let ((caller, process_id, id), response) =
                        (self.callers.remove(&id).unwrap(), result.ok());
                    self.send_event(
                        (index, caller),
                        Some(process_id),
                        0,
                        Event::PeerResponse { id, response },
                    );
                }
            }
        }
    }

    fn call_peer(&mut self, index: usize, id: u64, peer: &str, parts: Vec<Bytes>) {
        let (link, mut request) = ((index, peer.parse().unwrap()), parts.concat());
        // The version, two names with their lengths and a flag precede the operation.
        let operation = request[4 + index.to_string().len() + peer.len()];
        self.segment_part_count += usize::from(operation == SEGMENT_PART_OPERATION);
        let is_recipe = operation == BUILD_SEGMENT_OPERATION;
        if is_recipe && self.network.corrupts_recipes {
            // The seed precedes the digest.
            request[parts[0].len() - 33] ^= 1;
        }
        if request.len() > self.max_request_bytes || (is_recipe && self.network.drops_recipes) {
            return;
        }
        let delay_ms =
            (self.network).enqueue_request(link, request.len(), self.now_ms, &mut self.rng);
        let fault = (parts.len() > 1).then(|| self.network.draw_fault(&mut self.rng));
        let (is_reset, delays_ms) = match fault.flatten() {
            None => (false, vec![delay_ms]),
            Some(RequestFault::Reset) => (true, vec![]),
            Some(RequestFault::LostResponse) => (true, vec![delay_ms]),
            Some(RequestFault::Duplicate { delay_ms: later_ms }) => {
                (false, vec![delay_ms, delay_ms + later_ms])
            }
        };
        if is_reset {
            let event = Event::PeerResponse { id, response: None };
            self.schedule_input(index, 1, Input::Event(event));
        }
        let (caller, request) = (
            (index, self.relays[index].process_id, id),
            Bytes::from(request),
        );
        for delay_ms in delays_ms {
            let (id, request) = (self.rng.random(), request.clone());
            self.callers.insert(id, caller);
            self.send_event(link, None, delay_ms, Event::PeerRequest { id, request });
        }
    }

    fn send_event(
        &mut self,
        link: (usize, usize),
        process_id: Option<u64>,
        queue_ms: u64,
        event: Event,
    ) {
        self.used_links.insert(link);
        if !self.broken_links.contains(&link) {
            let delay_ms =
                self.rng.random_range(1..5) + self.link_delays_ms.get(&link).unwrap_or(&0);
            self.enqueue_entry(
                queue_ms + delay_ms,
                (link.1, process_id, Input::Event(event)),
            );
        }
    }

    fn schedule_input(&mut self, index: usize, delay_ms: u64, input: Input) {
        self.enqueue_entry(
            delay_ms,
            (index, Some(self.relays[index].process_id), input),
        );
    }

    fn enqueue_entry(&mut self, delay_ms: u64, entry: (usize, Option<u64>, Input)) {
        self.sequence_number += 1;
        self.queue
            .insert((self.now_ms + delay_ms, self.sequence_number), entry);
    }

    pub fn read_clocks(&self, index: usize) -> Now {
        let (relay, unix_ms) = (&self.relays[index], SCHEDULE.start_ms(EPOCH) + self.now_ms);
        Now {
            monotonic_ms: self.now_ms - relay.start_ms,
            unix_ms: unix_ms.saturating_add_signed(relay.clock_offset_ms),
        }
    }

    fn record_report(&mut self, index: usize) {
        let report = self.get_report(index);
        let relay = &mut self.relays[index];
        if report.is_forwarding {
            relay.forwarding_ms = self.now_ms;
        }
        relay.has_lost_data &= !report.is_synchronized;
        relay.has_lost_data |=
            (relay.last_report.take()).is_some_and(|last| last.disk_id != report.disk_id);
        relay.last_report = Some(report);
        self.has_double_loss |= self
            .relays
            .iter()
            .filter(|relay| relay.has_lost_data)
            .count()
            > 1;
    }

    fn create_directive(&self, index: usize) -> RelayDirective {
        let ring = (index + 1..self.relays.len()).chain(0..index);
        let ring = ring.filter(|&other| {
            matches!(
                self.relays[other].role,
                RelayRole::Member | RelayRole::Leaving
            )
        });
        let successors =
            (ring.clone()).filter(|&other| self.relays[other].role == RelayRole::Member);
        let peers = (ring.clone().take(2))
            .chain(ring.clone().rev().take(2))
            .chain(successors.clone().take(2));
        let (cluster_id, known_id) = (
            self.relays[index].cluster_id,
            self.get_sync(index).cluster.id,
        );
        RelayDirective {
            cluster_id,
            is_foreign: cluster_id.map(|id| known_id.is_some_and(|known_id| known_id != id)),
            acknowledged_losses: self.acknowledged_losses.clone(),
            version: self.version,
            disk: Some(DiskVersion {
                disk_id: self.get_report(index).disk_id,
                version: 0,
            }),
            incomplete_epochs: self.has_double_loss.then_some(EPOCH).into_iter().collect(),
            role: self.relays[index].role,
            is_synchronized: self.get_report(index).is_synchronized,
            checked_disk_version: 0,
            committed_disk_version: 0,
            intact_peer_disk_ids: Default::default(),
            relays: ring
                .clone()
                .chain([index])
                .map(|other| other.to_string())
                .collect(),
            former_peers: self.former_peers.clone(),
            removed_peers: self.removed_peers.clone(),
            has_unrestored_epochs: self.relays[index].has_lost_data,
            outage_ids: BTreeMap::new(),
            witnesses: Some(WitnessDirective {
                node_id: 1,
                node_ids: vec![1],
                replica_urls: vec!["replica".into()],
                replica_ca_certificate: None,
            }),
            successors: successors.take(2).map(|other| other.to_string()).collect(),
            peers: peers.clone().map(|other| other.to_string()).collect(),
            peer_idle_ms: peers
                .map(|other| {
                    (
                        other.to_string(),
                        self.now_ms - self.relays[other].forwarding_ms,
                    )
                })
                .collect(),
            epochs: self.epochs.clone(),
        }
    }

    fn commit_batch(
        &mut self,
        index: usize,
        query: BatchQuery,
        batch: &Bytes,
    ) -> Option<DeliveryResult> {
        self.batch_permit_count = self.batch_permit_count.checked_sub(1)?;
        let relay = &self.relays[index];
        let is_reachable = self.is_cluster_up
            && relay.reaches_cluster
            && !relay.is_refused
            && !(self.refusal_probability > 0.0 && self.rng.random_bool(self.refusal_probability));
        Some(
            match self.epochs.get(&query.epoch).filter(|_| is_reachable)? {
                RelayEpochState::Closed => DeliveryResult::Closed,
                RelayEpochState::Open(key) | RelayEpochState::Draining(key)
                    if query.key.is_some_and(|own| own != *key) =>
                {
                    DeliveryResult::UnknownKey
                }
                _ => {
                    let (ids, time_ms) = (
                        parse_batch(batch).unwrap().map(parse_envelope_id),
                        self.now_ms,
                    );
                    let verdict = self.verdict;
                    (self.deliveries).extend(ids.map(|id| Delivery {
                        id,
                        time_ms,
                        verdict,
                    }));
                    verdict
                }
            },
        )
    }
}

pub fn build_envelope((number, index): EnvelopeId) -> Vec<u8> {
    [number, index].map(u32::to_le_bytes).concat().repeat(16)
}

pub fn parse_envelope_id(envelope: &[u8]) -> EnvelopeId {
    assert_eq!(envelope, envelope[..8].repeat(16));
    let words = envelope.as_chunks().0;
    (u32::from_le_bytes(words[0]), u32::from_le_bytes(words[1]))
}

/// Returns the share of neighbors that belong to one upload.
pub fn measure_adjacency(ids: impl IntoIterator<Item = EnvelopeId>) -> f64 {
    let ids = Vec::from_iter(ids);
    let count = ids.windows(2).filter(|pair| pair[0].0 == pair[1].0).count();
    count as f64 / ids.len() as f64
}
