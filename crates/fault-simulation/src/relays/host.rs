//! A relay's machine, and the driver of its spool.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use asterism_envelope::{Receipt, RetryQuery, Upload};
use asterism_protocol::Epoch;
use asterism_relay::ConfigurationCache;
use asterism_spool::{
    Action, Event, Job, Now, PreparedUpload, Refusal, SpoolSettings, SpoolState, UploadFailure,
};
use asterism_storage::{Disk, MemoryDisk};
use bytes::Bytes;
use rand::RngExt;

use super::gateways::Gateways;
use super::network::Responder;
use super::{Address, RelayId, Relays};
use crate::simulation::{Host, Simulation};

const RESTART_DELAY_MS: u64 = 500;
const PEER_TIMEOUT_MS: u64 = 30_000;
const HEALTH_TIMEOUT_MS: u64 = 180_000;

pub(super) type UploadResult = Result<Receipt, UploadFailure>;

pub(crate) struct RelayHost {
    pub zone: String,
    pub disk: MemoryDisk,
    /// The configurations that the relay keeps on `disk`.
    pub documents: Vec<Bytes>,
    pub process: Option<RelayProcess>,
    pub clock_offset_ms: i64,
    pub paused_until_ms: u64,
    /// The upper bound on the duration of a job.
    pub job_duration_ms: u64,
    /// The epochs whose erased files came back with an old disk, which the cluster cannot foresee.
    /// They are forgotten once the relay has had the time to erase them again.
    pub restored_epochs: BTreeSet<Epoch>,
    /// Whether a fault has replaced or damaged the disk, and its copies may not be restored yet.
    pub has_lost_data: bool,
    /// Whether `has_lost_data` was true earlier.
    pub has_repaired_data: bool,
    /// The spool files in which a fault has flipped a bit.
    pub damaged_paths: BTreeSet<PathBuf>,
    /// The first disk ID with which it was synchronized.
    pub disk_id: Option<u64>,
}

pub(crate) struct RelayProcess {
    pub start_ms: u64,
    pub spool: SpoolState,
    pub configurations: ConfigurationCache,
    pub(super) gateways: Gateways,
    /// The monotonic time of the earliest scheduled [`Event::Timeout`].
    timeout_ms: u64,
    request_count: u64,
    uploads: BTreeMap<u64, Responder<UploadResult>>,
    peer_requests: BTreeMap<u64, Responder<Bytes>>,
}

impl RelayHost {
    pub fn list_stored_epochs(&self) -> BTreeSet<Epoch> {
        let list_epochs = |(directory, index)| {
            let paths = self.disk.list_files(Path::new(directory));
            (paths.expect("listing never fails").into_iter())
                .map(move |path| parse_epoch(&path, index).expect("a file name has its epoch"))
        };
        let directories = [("spool", 0), ("receipts-v1", 1)];
        directories.into_iter().flat_map(list_epochs).collect()
    }
}

fn parse_epoch(path: &Path, field_index: usize) -> Option<Epoch> {
    let number = path.file_name()?.to_str()?.split('-').nth(field_index)?;
    number.parse().ok().map(Epoch::new)
}

impl Simulation {
    pub fn add_relay(&mut self, id: RelayId, zone: String) {
        let host = RelayHost {
            zone,
            disk: MemoryDisk::new(self.rng.random()),
            documents: Vec::new(),
            process: None,
            clock_offset_ms: 0,
            paused_until_ms: 0,
            job_duration_ms: Host::JOB_DURATION_MS,
            restored_epochs: BTreeSet::new(),
            has_lost_data: false,
            has_repaired_data: false,
            damaged_paths: BTreeSet::new(),
            disk_id: None,
        };
        self.relays.hosts.insert(id, host);
        self.relays.faults.used_ids.insert(id);
        self.start_relay(id);
    }

    /// Starts relay `id` unless it runs or was removed. Like a service manager, it retries.
    pub fn start_relay(&mut self, id: RelayId) {
        let scenario = self.get_relay_scenario();
        let host = self.relays.hosts.get_mut(&id);
        let Some(host) = host.filter(|host| host.process.is_none()) else {
            return;
        };
        let max_delay = Duration::from_millis(scenario.max_delay_ms);
        let settings = SpoolSettings {
            name: id.to_string(),
            configured_peer_count: 1,
            max_delay,
            min_source_count: 1,
            max_size_bytes: scenario.max_spool_bytes,
            disk_reserve_bytes: 0,
            segment_size_bytes: scenario.segment_size_bytes,
        };
        let now = Now {
            monotonic_ms: 0,
            unix_ms: self.now_ms.saturating_add_signed(host.clock_offset_ms),
        };
        let Ok(spool) = SpoolState::open(settings, &host.disk, self.rng.random(), now) else {
            return self.schedule_event(RESTART_DELAY_MS, move |simulation| {
                simulation.start_relay(id)
            });
        };
        host.process = Some(RelayProcess {
            start_ms: self.now_ms,
            spool,
            configurations: ConfigurationCache::new(max_delay, host.documents.clone(), now),
            gateways: Gateways::default(),
            timeout_ms: u64::MAX,
            request_count: 0,
            uploads: BTreeMap::new(),
            peer_requests: BTreeMap::new(),
        });
        self.drive_spool(id, Event::Timeout);
        self.poll_gateways(id);
    }

    /// Returns the process of relay `id` and the readings of its clocks.
    pub fn get_relay(&mut self, id: RelayId) -> (&mut RelayProcess, Now) {
        let host = self.relays.hosts.get_mut(&id).expect("the relay exists");
        let process = host.process.as_mut().expect("the relay runs");
        let now = Now {
            monotonic_ms: self.now_ms - process.start_ms,
            unix_ms: self.now_ms.saturating_add_signed(host.clock_offset_ms),
        };
        (process, now)
    }

    pub fn list_relays(&self) -> Vec<RelayId> {
        self.relays.hosts.keys().copied().collect()
    }

    /// Returns whether the relay's `/healthz` answers 200.
    pub fn is_relay_healthy(&mut self, id: RelayId) -> bool {
        if self.relays.hosts[&id].process.is_none() || self.serve_relay_configuration(id).is_none()
        {
            return false;
        }
        let (process, now) = self.get_relay(id);
        process.spool.is_caught_up()
            && (process.gateways.committed_state.1
                || !process.spool.create_report(now).is_synchronized)
    }

    pub fn are_relays_healthy(&mut self) -> bool {
        (self.list_relays().into_iter()).all(|id| self.is_relay_healthy(id))
    }

    pub fn wait_for_healthy_relays(&mut self) {
        self.run_until("every relay is healthy", HEALTH_TIMEOUT_MS, |simulation| {
            simulation.relays.faults.is_idle() && simulation.are_relays_healthy()
        });
    }

    /// Returns the document of each schedule.
    pub(super) fn serve_relay_configuration(&mut self, id: RelayId) -> Option<Vec<Bytes>> {
        let ((process, now), mut served) = (self.get_relay(id), Vec::new());
        let result = (process.configurations)
            .serve_documents(now, |configuration| served.push(configuration));
        for configuration in served {
            self.drive_spool(id, Event::Configuration(configuration));
        }
        let (epoch, documents) = result.ok()?;
        let admission = self.get_relay(id).0.spool.check_admission(epoch, now);
        admission.ok().map(|()| documents)
    }

    pub(super) fn serve_upload(
        &mut self,
        id: RelayId,
        upload: Upload<'_>,
        retry: Option<RetryQuery>,
        source: u64,
        respond: Responder<UploadResult>,
    ) {
        let ((process, now), epoch) = (self.get_relay(id), upload.epoch);
        let has_keys = process.configurations.check_keys(epoch);
        let admission = process.spool.check_admission(epoch, now);
        if let Err(refusal) = admission.and(has_keys.or(Err(Refusal::UnknownKey(epoch)))) {
            let receipt = upload.compute_receipt();
            let receipt = process.spool.has_receipt(receipt).then_some(receipt);
            return respond(self, Some(receipt.ok_or(refusal.into())));
        }
        process.request_count += 1;
        process.uploads.insert(process.request_count, respond);
        let event = Event::Upload {
            id: process.request_count,
            upload: PreparedUpload::new(upload, retry, source),
        };
        self.drive_spool(id, event);
    }

    pub(super) fn drive_spool(&mut self, id: RelayId, event: Event) {
        let _span =
            tracing::info_span!("relay", id = id.0, time_ms = self.get_log_time_ms()).entered();
        let (process, now) = self.get_relay(id);
        process.spool.handle_event(event, now);
        let actions = Vec::from_iter(std::iter::from_fn(|| process.spool.poll_action()));
        let timeout_ms = process.spool.get_timeout_ms().max(now.monotonic_ms + 1);
        if timeout_ms < process.timeout_ms {
            process.timeout_ms = timeout_ms;
            let expire_timer = Box::new(move |simulation: &mut Self| {
                let (process, _) = simulation.get_relay(id);
                if process.timeout_ms == timeout_ms {
                    process.timeout_ms = u64::MAX;
                    simulation.drive_spool(id, Event::Timeout);
                }
            });
            self.schedule_at(
                Address::Relay(id),
                timeout_ms - now.monotonic_ms,
                expire_timer,
            );
        }
        for action in actions {
            self.execute_spool_action(id, action);
        }
    }

    fn execute_spool_action(&mut self, relay: RelayId, action: Action) {
        let (process, _) = self.get_relay(relay);
        match action {
            Action::AnswerUpload { id, result } => {
                let respond = process.uploads.remove(&id);
                respond.expect("an upload has one answer")(self, Some(result));
            }
            Action::AnswerPeer { id, result } => {
                let respond = process.peer_requests.remove(&id);
                respond.expect("a request has one answer")(self, result.ok());
            }
            Action::CallPeer { id, peer, request } => self.call_peer(relay, id, &peer, request),
            Action::Deliver { id, query, batch } => self.deliver_batch(relay, id, query, batch),
            Action::CallWitness {
                id,
                witness,
                report,
                ..
            } => self.call_witness(relay, id, witness, report),
            Action::RunJob(job) => self.start_spool_job(relay, job),
        }
    }

    fn call_peer(&mut self, relay: RelayId, id: u64, name: &str, parts: Vec<Bytes>) {
        let (request, has_file_bytes) = (Bytes::from(parts.concat()), parts.len() > 1);
        let peer = RelayId(name["relay-".len()..].parse().expect("a peer is a relay"));
        let link = (Address::Relay(relay), Address::Relay(peer));
        let serve_request = move |simulation: &mut Self, respond| {
            let (process, _) = simulation.get_relay(peer);
            process.request_count += 1;
            let id = process.request_count;
            process.peer_requests.insert(id, respond);
            simulation.drive_spool(peer, Event::PeerRequest { id, request });
        };
        let is_faulty = has_file_bytes
            && self.get_relay_scenario().peer_delay_ms > 0
            && self.rng.random_ratio(1, 20);
        let [is_duplicated, is_reset] = [(); 2].map(|()| is_faulty && self.rng.random());
        if is_duplicated {
            self.send_request(link, PEER_TIMEOUT_MS, serve_request.clone(), |_, _| {});
        }
        self.send_request(
            link,
            PEER_TIMEOUT_MS,
            move |simulation, respond| match is_reset {
                true => respond(simulation, None),
                false => serve_request(simulation, respond),
            },
            move |simulation, response| {
                simulation.drive_spool(relay, Event::PeerResponse { id, response })
            },
        );
    }

    /// A crash can come before the job's effect, or between its effect and its completion.
    fn start_spool_job(&mut self, id: RelayId, job: Job) {
        let (address, limit_ms) = (
            Address::Relay(id),
            self.relays.hosts[&id].job_duration_ms / 2,
        );
        let [start_delay_ms, end_delay_ms] = [(); 2].map(|()| self.rng.random_range(0..=limit_ms));
        let run_job = move |simulation: &mut Self| {
            let Relays {
                hosts, journals, ..
            } = &mut simulation.relays;
            let output = job.execute(&hosts[&id].disk);
            journals.observe_job(&output, &hosts[&id].disk);
            assert_eq!(
                journals.duplicate_count(),
                0,
                "{id} stores a second copy of an upload with the normal delay"
            );
            let event = Event::JobCompleted(output);
            let complete_job = move |simulation: &mut Self| simulation.drive_spool(id, event);
            simulation.schedule_at(address, end_delay_ms, Box::new(complete_job));
        };
        self.schedule_at(address, start_delay_ms, Box::new(run_job));
    }
}
