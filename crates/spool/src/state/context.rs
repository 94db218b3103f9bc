//! The state that all parts of the state machine use, and their queue of actions.

use std::collections::{BTreeMap, VecDeque};

use asterism_envelope::{DiskVersion, RelayDirective, RelayRole};
use asterism_protocol::Epoch;
use asterism_storage::Disk;
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::denials::Denials;
use super::disk_health::DiskHealth;
use super::failed_offers::{AbortCall, FailedOffers};
use super::files::{File, FileState, Files};
use super::lease::{Arbiter, ClusterLease, Ownership};
use super::peers::Peers;
use super::poll_lists::FileStatuses;
use super::receipts::Receipts;
use super::shared_commits::SharedCommits;
use super::sources::Sources;
use super::unconfirmed_copies::UnconfirmedCopies;
use super::versions::Versions;
use super::witnesses::Witnesses;
use crate::data::record::Record;
use crate::data::{FileId, FilePrefix, FileRange, Header, Layout, Output, Pool, ReadError};
use crate::delivery::clock::Clock;
use crate::message::{FileStatus, Operation, Request, encode_message};
use crate::replication::ReplicationCall;
use crate::window::Window;
use crate::{Action, Job, Now, Refusal, SpoolSettings};

/// A file that no peer has replaced counts as a lost disk after this many takeover delays of `EIO`, once
/// its epoch drains. Until then a later read may succeed, and nothing needs a decision.
const UNREADABLE_TIMEOUT_FACTOR: i64 = 20;
/// The same for a file that fails a checksum, which a later read is unlikely to change.
const DAMAGED_TIMEOUT_FACTOR: i64 = 3;
/// Each report names this many, so that nodes which return from old copies recognize the relay.
const MAX_FORMER_DISK_COUNT: usize = 16;

pub(crate) struct Context {
    pub settings: SpoolSettings,
    /// The time of the current event.
    pub now: Now,
    pub clock: Clock,
    pub record: Record,
    /// The highest version of the disk that this process has made durable in its record.
    pub saved_disk_version: u64,
    pub versions: Versions,
    pub witnesses: Witnesses,
    /// The latest directive that this process has applied.
    pub directive: Option<RelayDirective>,
    pub files: Files,
    pub peers: Peers,
    pub sources: Sources,
    pub receipts: Receipts,
    pub denials: Denials,
    pub shared_commits: SharedCommits,
    pub failed_offers: FailedOffers,
    pub unconfirmed_copies: UnconfirmedCopies,
    pub disk: DiskHealth,
    pub lease: Option<ClusterLease>,
    /// Whether collectors and the disk worked at the last tick.
    pub can_deliver: bool,
    /// The result of [`Arbiter::is_forwarding`] at the last tick.
    pub is_forwarding: bool,
    pub calls: BTreeMap<u64, Call>,
    pub actions: VecDeque<Action>,
    pub instance_id: u64,
    pub rng: StdRng,
    last_action_id: u64,
}

/// A request to a peer that has not ended.
pub(crate) struct Call {
    pub peer_index: usize,
    pub sent_ms: i64,
    pub purpose: Purpose,
}

pub(crate) enum Purpose {
    Poll(FileStatuses),
    Release,
    Lookup,
    Recovery,
    Abort(AbortCall),
    /// The transfer of an unconfirmed copy, or the wait for the witnesses of that prefix.
    Transfer(Option<FilePrefix>),
    EnvelopeCount(FileId),
    Replication(ReplicationCall),
}

impl Context {
    pub fn new(settings: SpoolSettings, record: Record, seed: [u8; 32], now: Now) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let instance_id = rng.random();
        Self {
            shared_commits: SharedCommits::new(instance_id, &record, now),
            denials: Denials::default(),
            failed_offers: FailedOffers::default(),
            unconfirmed_copies: UnconfirmedCopies::default(),
            peers: Peers::new(&settings.name),
            settings,
            now,
            clock: Clock::new(now),
            record,
            saved_disk_version: 0,
            versions: Versions::default(),
            witnesses: Witnesses::default(),
            directive: None,
            files: Files::default(),
            receipts: Receipts::default(),
            sources: Sources::default(),
            disk: DiskHealth::default(),
            lease: None,
            can_deliver: false,
            is_forwarding: false,
            calls: BTreeMap::new(),
            actions: VecDeque::new(),
            instance_id,
            rng,
            last_action_id: 0,
        }
    }

    /// The monotonic time. It is signed, because a window may have started before the process.
    pub fn now_ms(&self) -> i64 {
        self.now.monotonic_ms as i64
    }

    /// Returns the disk with the version that peers may learn.
    pub fn get_published_disk(&self) -> DiskVersion {
        DiskVersion {
            disk_id: self.record.disk.disk_id,
            version: self.saved_disk_version,
        }
    }

    pub fn create_arbiter(&self) -> Arbiter<'_> {
        Arbiter::new(
            &self.settings,
            &self.peers,
            self.lease,
            self.can_deliver,
            self.now_ms(),
        )
    }

    /// Returns whether this relay still owns `ranges`, and no peer has forwarded any part of them.
    pub fn may_forward_ranges<'a>(&self, ranges: impl IntoIterator<Item = &'a FileRange>) -> bool {
        let arbiter = self.create_arbiter();
        ranges.into_iter().all(|range| {
            (self.files.get(range.id)).is_some_and(|file| {
                file.released_count == range.indexes.start && arbiter.may_forward(file)
            })
        })
    }

    pub fn check_admission(&self, epoch: Epoch, now: Now) -> Result<(), Refusal> {
        self.record
            .check_upload(&self.settings, epoch, now.unix_ms)?;
        self.check_capacity(now)?;
        let mut successors = self.peers.successors().iter();
        let has_peer = successors.any(|&index| {
            self.peers[index].accepts_new_files(epoch) && self.peers[index].is_witnessed()
        });
        has_peer.then_some(()).ok_or(Refusal::NoPeer)
    }

    pub fn check_capacity(&self, now: Now) -> Result<(), Refusal> {
        self.record.check_membership()?;
        if let Some(kind) = self.disk.find_failure(now.monotonic_ms as i64) {
            return Err(Refusal::Disk(kind));
        }
        if self.is_full() {
            return Err(Refusal::Full);
        }
        if !self.versions.is_witnessed(now.monotonic_ms as i64) {
            return Err(Refusal::NoWitness);
        }
        let successors = self
            .peers
            .successors()
            .iter()
            .map(|&index| &self.peers[index]);
        let usable_successors = successors.filter(|peer| {
            peer.is_reachable()
                && peer.is_witnessed()
                && peer.status.has_space
                && !peer.status.accepted_epochs.is_empty()
        });
        usable_successors.clone().next().ok_or(Refusal::NoPeer)?;
        // Two relays with fast disks can confirm uploads without this one.
        let fast_count = usable_successors
            .filter(|peer| !peer.status.is_disk_slow)
            .count();
        if self.disk.is_persistently_slow() && fast_count >= 2 {
            return Err(Refusal::SlowDisk);
        }
        Ok(())
    }

    /// Returns whether a job has hung for so long that the peers must not wait for its result.
    pub fn is_disk_hung(&self) -> bool {
        (self.disk).has_hung_job(self.settings.get_takeover_delay_ms(), self.now_ms())
    }

    /// No peer takes a copy of an epoch that is stopped or whose key is lost, and that epoch is
    /// already marked.
    pub fn needs_copy(&self, id: FileId, file: &File) -> bool {
        file.lacks_copy(&self.peers) && !self.record.get_epoch(id.epoch).is_undeliverable()
    }

    pub fn has_handed_over_files(&self) -> bool {
        self.record.get_role() == RelayRole::Leaving && self.files.iter().next().is_none()
    }

    pub fn is_full(&self) -> bool {
        self.files.size_bytes() >= self.settings.max_size_bytes
            || self.disk.available_bytes < self.settings.disk_reserve_bytes
    }

    /// Returns the name and the header of a new journal. `window` is in monotonic time.
    pub fn create_header(&mut self, pool: Pool, window: Window) -> (FileId, Header) {
        let id = FileId {
            epoch: pool.epoch,
            suffix: self.rng.random(),
        };
        let header = Header {
            pool,
            window: Some(window.shift_by(self.clock.get_median_offset_ms(self.now))),
            replicas: self.peers.list_replicas(),
            layout: Layout::Journal,
            departure_seed: [0; 32],
        };
        (id, header)
    }

    /// Adds a backup with `header` to the table.
    pub fn add_file(&mut self, id: FileId, header: Header, state: FileState) -> &mut File {
        let (now_ms, is_repeat) = (self.now_ms(), header.pool.is_repeat);
        let mut file = File {
            is_segment: matches!(header.layout, Layout::Segment { .. }),
            is_repeat,
            lacks_header: false,
            state,
            ownership: Ownership::Backup,
            is_locked: false,
            is_transferring: false,
            save_number: None,
            retry_ms: i64::MIN,
            window: Window::new(&self.settings, now_ms, is_repeat, false),
            stored_window: header.window,
            is_extended: false,
            departure_seed: header.departure_seed,
            stored_ms: now_ms,
            previous_age_ms: 0,
            envelope_count: header.count_envelopes().unwrap_or(0),
            released_count: 0,
            trimmed_count: 0,
            size_bytes: 0,
            is_fully_counted: false,
            replicas: Vec::from_iter(
                header
                    .replicas
                    .iter()
                    .map(|name| self.peers.intern_name(name)),
            ),
            inputs: match header.layout {
                Layout::Segment { inputs, .. } => inputs,
                _ => Vec::new(),
            },
            views: Vec::new(),
        };
        file.load_window(self.clock.get_median_offset_ms(self.now));
        self.record.pin_key(id.epoch);
        self.files.insert_file(id, file);
        &mut self.files[id]
    }

    /// Adds and locks a file that this process is about to write, and that no peer holds yet.
    pub fn add_own_file(&mut self, id: FileId, header: Header, state: FileState) {
        let now_ms = self.now_ms();
        let file = self.add_file(id, header, state);
        (file.ownership, file.is_locked) = (Ownership::Owner, true);
        for index in file.replicas.clone().into_iter().skip(1) {
            file.set_view(index, Some(FileStatus::default()), now_ms);
        }
    }

    pub fn handle_read_error(&mut self, id: FileId, error: &ReadError) {
        let (now_ms, delay_ms) = (self.now_ms(), self.settings.get_takeover_delay_ms());
        if let ReadError::Io(error) = error {
            return self.disk.record_error(error, now_ms);
        }
        let Some(since_ms) = self.files.mark_unreadable(id, now_ms, now_ms + delay_ms) else {
            return;
        };
        let timeout_factor = match error {
            ReadError::Unreadable(error) => {
                self.disk.record_error(error, now_ms);
                if !self.record.get_epoch(id.epoch).is_draining() {
                    return;
                }
                UNREADABLE_TIMEOUT_FACTOR
            }
            _ => DAMAGED_TIMEOUT_FACTOR,
        };
        if now_ms - since_ms >= timeout_factor * delay_ms {
            tracing::error!(file = %id, %error, "no peer has replaced a damaged spool file");
            self.files[id].state = FileState::Damaged;
            self.replace_disk_id();
        }
    }

    /// Compares the disk with the version that a peer or a collector has seen.
    pub fn check_disk_version(&mut self, known_disk: Option<DiskVersion>) {
        if known_disk.is_some_and(|disk| disk.is_after(self.record.disk)) {
            self.handle_old_copy();
        }
    }

    pub fn handle_old_copy(&mut self) {
        tracing::error!("the spool is an old copy; the peers' copies replace the missing files");
        self.replace_disk_id();
    }

    /// Handles every loss of data. The relay counts as missing until its peers have restored their
    /// copies, and the cluster marks the epochs as incomplete if one of them loses data meanwhile.
    pub fn replace_disk_id(&mut self) {
        (self.record.former_disk_ids).insert(0, self.record.disk.disk_id);
        (self.record.former_disk_ids).truncate(MAX_FORMER_DISK_COUNT);
        (self.record.disk.disk_id, self.instance_id) = self.rng.random();
        (self.record.is_synchronized, self.record.membership) = (false, None);
        let witnesses = &mut self.record.witnesses;
        (witnesses.replica_key, witnesses.copied_version) = (self.rng.random(), None);
        self.versions.discard_versions();
        self.witnesses.discard_verdicts();
    }

    pub fn fork_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.rng)
    }

    pub fn allocate_action_id(&mut self) -> u64 {
        self.last_action_id += 1;
        self.last_action_id
    }

    pub fn run_job<T: Into<Output>>(&mut self, work: impl FnOnce(&dyn Disk) -> T + Send + 'static) {
        let id = self.allocate_action_id();
        let work = Box::new(|disk: &dyn Disk| work(disk).into());
        self.disk.start_job(id, self.now_ms());
        self.actions.push_back(Action::RunJob(Job { id, work }));
    }

    /// Like [`Self::run_job`], for a small write whose duration shows the health of the disk.
    pub fn run_timed_job<T: Into<Output>>(
        &mut self,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
    ) {
        self.run_job(work);
        self.disk.mark_small_write(self.last_action_id);
    }

    pub fn call_peer(
        &mut self,
        peer_index: usize,
        purpose: impl Into<Purpose>,
        operation: Operation,
        payload: &[Bytes],
    ) {
        let (id, peer) = (
            self.allocate_action_id(),
            self.peers[peer_index].name.clone(),
        );
        let (sender, receiver) = (self.settings.name.clone(), peer.clone());
        let mut request = vec![encode_message(&Request {
            sender,
            receiver,
            is_forwarding: self.is_forwarding,
            operation,
        })];
        request.extend_from_slice(payload);
        self.calls.insert(
            id,
            Call {
                peer_index,
                sent_ms: self.now_ms(),
                purpose: purpose.into(),
            },
        );
        self.actions
            .push_back(Action::CallPeer { id, peer, request });
    }
}
