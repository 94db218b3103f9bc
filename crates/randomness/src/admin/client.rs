//! The operator's commands.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use asterism_http::ListenerConfig;
use asterism_protocol::{Epoch, Schedule};
use futures::future::{join_all, try_join_all};

use super::channel::Channel;
use super::{AdminRequest, AdminResponse, ReplicaStatus};
use crate::replica::{ChainId, KeyError};
use crate::{Clock, RandomnessConfig, RandomnessError, Result, SystemClock};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for which a reseed waits for one replica's write.
const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A reseed that skips a replica raises the generation by a random step up to this one. The skipped
/// replica may have a reseed of its own, and the cluster tells seeds apart only by their generation.
const MAX_FORCED_GENERATION_STEP: u32 = 1 << 16;

/// Sends commands to the replica that a configuration describes (the local one) and to its peers.
pub struct AdminClient {
    channel: Channel,
    /// The admin URL of each replica, the local one first.
    urls: Vec<String>,
    /// The schedule to whose keys the commands apply.
    schedule: Schedule,
}

impl AdminClient {
    /// Reads the replica secret. Connects to nothing yet.
    pub fn new(config: &RandomnessConfig) -> Result<Self> {
        Self::with_schedule(config, config.epochs.into())
    }

    /// Like [`Self::new`], for the keys of `schedule` instead of the default one.
    pub fn with_schedule(config: &RandomnessConfig, schedule: Schedule) -> Result<Self> {
        config.validate()?;
        let mut urls = vec![build_local_url(&config.admin_listener)];
        urls.extend_from_slice(&config.peer_urls);
        Ok(Self {
            channel: Channel::new(config, &urls, COMMAND_TIMEOUT)?,
            urls,
            schedule,
        })
    }

    /// Returns the admin URL and the status of each replica, the local one first.
    pub async fn get_statuses(&self) -> Vec<(String, Result<ReplicaStatus>)> {
        self.broadcast_request(&AdminRequest::GetStatus).await
    }

    /// Tells the local replica that `epoch` is current and that its wall clock is correct. It
    /// destroys all earlier keys, irreversibly. Its peers follow within a second.
    pub async fn confirm_epoch(&self, epoch: Epoch) -> Result<ReplicaStatus> {
        let operator_ms = SystemClock.read_time().wall_ms;
        self.send_request(
            self.local_url(),
            &AdminRequest::ConfirmEpoch { epoch, operator_ms },
        )
        .await
    }

    /// Replaces the keys from `first_epoch` (by default the next epoch) on, and returns that epoch
    /// once every replica has stored the new seed.
    ///
    /// A replica that misses the reseed would serve other keys, so an unreachable peer is an error
    /// unless `force` is set, which skips one. A stopped peer fetches the new seed when it starts.
    pub async fn reseed(&self, first_epoch: Option<Epoch>, force: bool) -> Result<Epoch> {
        let statuses = self.synchronize_replicas(force).await?;
        let local_status = self
            .send_request(self.local_url(), &AdminRequest::GetStatus)
            .await?;
        let key_epoch = local_status
            .public_keys
            .into_keys()
            .next()
            .unwrap_or_default();
        let first_epoch = first_epoch.unwrap_or(key_epoch.next());
        let generation_step = match statuses.len() < self.urls.len() {
            true => rand::random_range(2..=MAX_FORCED_GENERATION_STEP),
            false => 1,
        };
        let generation = statuses
            .iter()
            .map(|(_, status)| status.seed_generation)
            .max()
            .unwrap_or_default()
            .saturating_add(generation_step);
        let id = ChainId {
            generation,
            nonce: rand::random(),
        };
        let request = AdminRequest::Reseed { first_epoch, id };
        let expected = match self.send_request(self.local_url(), &request).await {
            Ok(status) => status,
            // Its write may still succeed. The request is idempotent, so a refusal repeats.
            Err(_) => {
                self.wait_for_stored_keys(self.local_url()).await?;
                self.send_request(self.local_url(), &request).await?
            }
        };
        try_join_all(
            statuses
                .iter()
                .map(|(url, _)| self.wait_for_stored_keys(url)),
        )
        .await?;

        // A replica that has answered before must not be skipped, because it is not stopped.
        let can_skip = statuses.len() < self.urls.len();
        for (url, status) in self.synchronize_replicas(can_skip).await? {
            if status.public_keys.get(&first_epoch) != expected.public_keys.get(&first_epoch) {
                let reason = format!(
                    "it has not stored the new seed; repair its disk or its connection to its peers, or \
                     stop it before epoch {first_epoch} starts"
                );
                return Err(RandomnessError::Replica { url, reason });
            }
        }
        Ok(first_epoch)
    }

    fn local_url(&self) -> &str {
        &self.urls[0]
    }

    /// Waits until the replica at `url` has polled its peers and has no unwritten seed.
    async fn wait_for_stored_keys(&self, url: &str) -> Result<()> {
        let unsaved_reason = Some(KeyError::Unsaved.to_string());
        let is_stored = |status: ReplicaStatus| status.unavailable_reason != unsaved_reason;
        let poll = async {
            while !(self.send_request(url, &AdminRequest::PollPeers).await).is_ok_and(is_stored) {
                tokio::time::sleep(STORE_POLL_INTERVAL).await;
            }
        };
        (tokio::time::timeout(STORE_TIMEOUT, poll).await).map_err(|_| RandomnessError::Replica {
            url: url.into(),
            reason: format!(
                "it has not stored the new seed within {STORE_TIMEOUT:?}, but the reseed may still \
                 take effect; repair or stop that replica, and repeat the command"
            ),
        })
    }

    /// Makes each replica poll its peers, and returns the resulting statuses.
    async fn synchronize_replicas(
        &self,
        can_skip_one: bool,
    ) -> Result<Vec<(String, ReplicaStatus)>> {
        let mut results = self.broadcast_request(&AdminRequest::PollPeers).await;
        let failure_index = results.iter().position(|(_, result)| result.is_err());
        let skipped_url =
            (failure_index.filter(|_| can_skip_one)).map(|index| results.remove(index).0);
        let statuses = results
            .into_iter()
            .map(|(url, result)| match (result, &skipped_url) {
                // Two skipped replicas would verify each other's outdated state.
                (Err(_), Some(skipped_url)) => Err(RandomnessError::Replica {
                    url,
                    reason: format!(
                        "it is unreachable as well as {skipped_url}, and --force skips only one \
                     replica; start one of them, or run `asterism randomness remove`"
                    ),
                }),
                (result, _) => Ok((url, result?)),
            });
        statuses.collect()
    }

    async fn broadcast_request(
        &self,
        request: &AdminRequest,
    ) -> Vec<(String, Result<ReplicaStatus>)> {
        let urls = self.urls.iter();
        let results = join_all(urls.clone().map(|url| self.send_request(url, request))).await;
        urls.cloned().zip(results).collect()
    }

    async fn send_request(&self, url: &str, request: &AdminRequest) -> Result<ReplicaStatus> {
        let extract_status = |response| match response {
            AdminResponse::Status(status) => Some(status),
            _ => None,
        };
        let request = request.clone().select_schedule(self.schedule);
        self.channel
            .send_request(url, &request, extract_status)
            .await
    }
}

fn build_local_url(listener: &ListenerConfig) -> String {
    let scheme = if listener.tls.is_some() {
        "https"
    } else {
        "http"
    };
    match listener.address.parse::<SocketAddr>() {
        Ok(mut address) if address.ip().is_unspecified() => {
            // `[::]` accepts both families, and the machine may lack `::1`.
            address.set_ip(Ipv4Addr::LOCALHOST.into());
            format!("{scheme}://{address}")
        }
        _ => format!("{scheme}://{}", listener.address),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_url_of_a_wildcard_listener_needs_no_ipv6() {
        for (address, expected) in [
            ("[::]:1", "http://127.0.0.1:1"),
            ("0.0.0.0:1", "http://127.0.0.1:1"),
            ("[::1]:1", "http://[::1]:1"),
        ] {
            assert_eq!(build_local_url(&ListenerConfig::new(address)), expected);
        }
    }
}
