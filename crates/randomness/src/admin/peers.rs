//! Polling of the other replicas for their clocks and chains.

use std::sync::Arc;
use std::time::Duration;

use asterism_protocol::Schedule;
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};

use super::channel::Channel;
use super::{AdminRequest, AdminResponse, WatchedSecret};
use crate::replica::{PeerUpdate, Replica};
use crate::server::SharedReplica;
use crate::{RandomnessConfig, Result};

const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that answers 503 waits for a peer, so it asks more often.
const UNAVAILABLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Peers {
    pub(super) channel: Channel,
    /// Random. It exposes a `peer_urls` entry that leads back to this process, whose wall clock
    /// would otherwise confirm itself.
    pub(super) instance_id: u64,
    replica: Arc<SharedReplica>,
    schedules: Vec<Schedule>,
    peers: Vec<Peer>,
}

struct Peer {
    url: String,
    /// The outcome of the last poll.
    is_reachable: Mutex<Option<bool>>,
}

impl Peers {
    pub fn new(config: &RandomnessConfig, replica: Arc<SharedReplica>) -> Result<Self> {
        let peers = config.peer_urls.iter().map(|url| Peer {
            url: url.clone(),
            is_reachable: Mutex::new(None),
        });
        Ok(Self {
            channel: Channel::new(config, &config.peer_urls, PEER_TIMEOUT)?,
            instance_id: rand::random(),
            replica,
            schedules: config.schedules().iter().collect(),
            peers: peers.collect(),
        })
    }

    pub fn get_secret(&self) -> WatchedSecret {
        self.channel.secret.clone()
    }

    pub fn count_reachable(&self) -> usize {
        self.peers
            .iter()
            .filter(|peer| *peer.is_reachable.lock() == Some(true))
            .count()
    }

    pub async fn poll_all_schedules(&self) {
        join_all(
            self.schedules
                .iter()
                .map(|&schedule| self.poll_once(schedule)),
        )
        .await;
    }

    pub async fn poll_periodically(&self) {
        join_all(
            self.schedules
                .iter()
                .map(|&schedule| self.repeat_polls(schedule)),
        )
        .await;
    }

    fn lock_replica(&self, schedule: Schedule) -> MutexGuard<'_, Replica> {
        (self.replica.lock_schedule(schedule.id)).expect("the replica has each configured schedule")
    }

    async fn poll_once(&self, schedule: Schedule) {
        let updates =
            join_all((0..self.peers.len()).map(|index| self.poll_peer(schedule, index))).await;
        self.lock_replica(schedule).merge_updates(updates);
    }

    async fn repeat_polls(&self, schedule: Schedule) {
        loop {
            let is_available = self.lock_replica(schedule).get_keys_document().is_ok();
            tokio::time::sleep(if is_available {
                POLL_INTERVAL
            } else {
                UNAVAILABLE_POLL_INTERVAL
            })
            .await;
            self.poll_once(schedule).await;
        }
    }

    async fn poll_peer(&self, schedule: Schedule, index: usize) -> Option<PeerUpdate> {
        let peer = &self.peers[index];
        let known_ids = self.lock_replica(schedule).list_chain_ids();
        let request = AdminRequest::GetUpdate {
            instance_id: self.instance_id,
            known_ids,
        }
        .select_schedule(schedule);
        let result = self
            .channel
            .send_request(&peer.url, &request, |response| match response {
                AdminResponse::Update(update) => Some(update),
                _ => None,
            });
        let result = (result.await)
            .inspect(|update| self.lock_replica(schedule).observe_peer_time(index, update));
        let is_reachable = result.is_ok();
        if schedule.id.is_default()
            && peer.is_reachable.lock().replace(is_reachable) != Some(is_reachable)
        {
            match &result {
                Ok(_) => tracing::info!(url = peer.url, "peer is reachable"),
                Err(error) => tracing::warn!(%error, "peer is unreachable"),
            }
        }
        result.ok()
    }
}
