//! Makes a claim hold on all relays together.
//!
//! A claim's key orders the relays by rendezvous hashing, and its *homes* are the first two that answer.
//! It is accepted if both record it. After the failure or the replacement of any one relay, a second
//! claim of that key still reaches one of the two, so nothing is replicated or handed over.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use asterism_protocol::Epoch;
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::ledger::{Claim, Ledger};

const HOME_COUNT: usize = 2;
/// The claims for one peer that arrive within this time share a request.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_BATCH_SIZE: usize = 4096;
/// A peer that misses it is asked last, until it answers a probe.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const CLAIM_TIMEOUT: Duration = Duration::from_secs(4);
const CLAIM_SIZE_BYTES: usize = 16;
/// Has the relays' names, for a start during an outage of the cluster.
const NAMES_FILE: &str = "relays.json";

/// The network of one relay.
#[async_trait::async_trait]
pub trait PeerTransport: Send + Sync + 'static {
    /// Passes `message` to [`Homes::answer_claims`] of the relay `name`. Returns `None` after any error.
    async fn send_claims(&self, name: &str, message: Bytes) -> Option<Bytes>;
}

/// One relay's view of all relays.
pub struct Homes {
    own_name: String,
    ledger: Arc<Ledger>,
    transport: Arc<dyn PeerTransport>,
    /// Sorted by name.
    relays: Mutex<Arc<[Arc<Relay>]>>,
}

struct Relay {
    name: String,
    name_hash: u64,
    /// `None` for this relay.
    queue: Option<mpsc::Sender<QueuedClaim>>,
    is_down: AtomicBool,
}

type QueuedClaim = (Claim, oneshot::Sender<bool>);

impl Homes {
    pub(crate) fn start(
        own_name: String,
        ledger: Arc<Ledger>,
        transport: Arc<dyn PeerTransport>,
    ) -> Self {
        let names = crate::read_json_file(&ledger.directory.join(NAMES_FILE));
        let homes = Self {
            own_name,
            ledger,
            transport,
            relays: Mutex::default(),
        };
        homes.replace_relays(&names.unwrap_or_default());
        homes
    }

    /// Adopts the cluster's list of all relays.
    pub fn set_relays(&self, names: &BTreeSet<String>) {
        if names.is_empty() || !self.replace_relays(names) {
            return;
        }
        let (path, text) = (
            self.ledger.directory.join(NAMES_FILE),
            serde_json::json!(names),
        );
        tokio::task::spawn_blocking(move || {
            if let Err(error) = std::fs::write(&path, text.to_string()) {
                tracing::warn!(%error, path = %path.display(), "cannot store the relays' names");
            }
        });
    }

    /// Records the claims of a peer's `message`, and returns one byte for each: 1 if it is accepted.
    pub async fn answer_claims(&self, message: &[u8]) -> Vec<u8> {
        let claims = (message.as_chunks::<CLAIM_SIZE_BYTES>().0.iter()).map(
            |&[a, b, c, d, key @ .., e, f, g, h]| Claim {
                epoch: Epoch::new(u32::from_be_bytes([a, b, c, d])),
                key,
                digest: [e, f, g, h],
            },
        );
        let answers = self.ledger.record_claims(Vec::from_iter(claims)).await;
        Vec::from_iter(answers.into_iter().map(u8::from))
    }

    /// Returns whether the homes accept `claim`, or `None` if too few relays answer.
    pub(crate) async fn submit_claim(&self, claim: Claim) -> Option<bool> {
        let relays = self.relays.lock().clone();
        let mut candidates = Vec::from_iter(relays.iter());
        candidates.sort_by_cached_key(|relay| {
            (relay.is_down.load(Relaxed), relay.compute_rank(claim.key))
        });
        let mut requests = candidates
            .into_iter()
            .map(|relay| self.ask_relay(relay, claim));
        let mut running = FuturesUnordered::from_iter(requests.by_ref().take(HOME_COUNT));
        let collect_answers = async {
            let mut accepted_count = 0;
            while accepted_count < HOME_COUNT {
                match running.next().await? {
                    Some(true) => accepted_count += 1,
                    Some(false) => return Some(false),
                    None => running.extend(requests.next()),
                }
            }
            Some(true)
        };
        timeout(CLAIM_TIMEOUT, collect_answers).await.ok()?
    }

    async fn ask_relay(&self, relay: &Relay, claim: Claim) -> Option<bool> {
        let Some(queue) = &relay.queue else {
            return Some(self.ledger.record_claim(claim).await);
        };
        let (sender, receiver) = oneshot::channel();
        queue.send((claim, sender)).await.ok()?;
        receiver.await.ok()
    }

    /// Returns whether `names` differs from the current list.
    fn replace_relays(&self, names: &BTreeSet<String>) -> bool {
        let mut relays = self.relays.lock();
        if relays.iter().map(|relay| &relay.name).eq(names) {
            return false;
        }
        let get_relay = |name: &String| {
            let known = relays.iter().find(|relay| relay.name == *name);
            known.cloned().unwrap_or_else(|| self.start_relay(name))
        };
        *relays = names.iter().map(get_relay).collect();
        true
    }

    fn start_relay(&self, name: &str) -> Arc<Relay> {
        let hash = digest(&SHA256, name.as_bytes());
        let (sender, receiver) = mpsc::channel(MAX_BATCH_SIZE);
        let relay = Arc::new(Relay {
            name: name.into(),
            name_hash: u64::from_be_bytes(
                *hash.as_ref().first_chunk().expect("a hash has 32 bytes"),
            ),
            queue: (name != self.own_name).then_some(sender),
            is_down: AtomicBool::new(false),
        });
        tokio::spawn(send_batches(
            Arc::downgrade(&relay),
            receiver,
            self.transport.clone(),
        ));
        relay
    }
}

impl Relay {
    /// The finalizer of SplitMix64 suffices, because the key is already a secret hash.
    fn compute_rank(&self, key: [u8; 8]) -> u64 {
        let value = u64::from_be_bytes(key) ^ self.name_hash;
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }
}

/// Runs until the relay is removed. It does not wait for a batch's answer, because the peer may be far.
async fn send_batches(
    relay: Weak<Relay>,
    mut queue: mpsc::Receiver<QueuedClaim>,
    transport: Arc<dyn PeerTransport>,
) {
    loop {
        let mut batch = Vec::new();
        let result = timeout(PROBE_INTERVAL, queue.recv_many(&mut batch, MAX_BATCH_SIZE)).await;
        let Some(relay) = relay.upgrade().filter(|_| result != Ok(0)) else {
            return;
        };
        if !batch.is_empty() || relay.is_down.load(Relaxed) {
            tokio::spawn(send_batch(relay, batch, transport.clone()));
            sleep(BATCH_INTERVAL).await;
        }
    }
}

async fn send_batch(relay: Arc<Relay>, batch: Vec<QueuedClaim>, transport: Arc<dyn PeerTransport>) {
    let mut message = Vec::with_capacity(batch.len() * CLAIM_SIZE_BYTES);
    for (claim, _) in &batch {
        message.extend(claim.epoch.number().to_be_bytes());
        message.extend(claim.key.iter().chain(&claim.digest));
    }
    let answers = timeout(
        PEER_TIMEOUT,
        transport.send_claims(&relay.name, message.into()),
    )
    .await;
    let answers = answers
        .ok()
        .flatten()
        .filter(|answers| answers.len() == batch.len());
    relay.is_down.store(answers.is_none(), Relaxed);
    for ((_, sender), answer) in batch.into_iter().zip(answers.unwrap_or_default()) {
        // The request may have been cancelled.
        _ = sender.send(answer == 1);
    }
}
