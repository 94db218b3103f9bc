//! Finds a peer whose certificate this node does not trust, as after a missed step in the rotation of
//! the CA. Established connections outlast that, so otherwise only a restart would show it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use asterism_cluster_api::{Cause, CauseCode, Cluster, Member};
use asterism_transport::{TransportOptions, is_peer_untrusted};
use rand::seq::SliceRandom;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Makes a new handshake with one more peer in each interval, and with each that has failed it.
pub async fn watch_peer_certificates(cluster: Arc<dyn Cluster>, options: TransportOptions) {
    let (mut unchecked_peers, mut untrusted_peers) = (VecDeque::new(), Vec::<Member>::new());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if unchecked_peers.is_empty()
            && let Ok(status) = cluster.fetch_status().await
        {
            let mut members = Vec::from_iter(status.nodes.into_iter().map(|node| node.member));
            members.retain(|member| member.id.0 != options.node_id);
            members.shuffle(&mut rand::rng());
            untrusted_peers.retain(|peer| members.contains(peer));
            unchecked_peers = members.into();
        }
        let next_peer = unchecked_peers.pop_front();
        let next_peer = next_peer.filter(|peer| !untrusted_peers.contains(peer));
        for peer in std::mem::take(&mut untrusted_peers)
            .into_iter()
            .chain(next_peer)
        {
            if is_peer_untrusted(&options, peer.id.0, &peer.peer_address).await {
                untrusted_peers.push(peer);
            }
        }
        let ids = BTreeSet::from_iter(untrusted_peers.iter().map(|peer| peer.id));
        let causes = ids.into_iter().map(|id| {
            let message = format!("A node cannot verify the certificate of its peer {id}");
            Cause::new(CauseCode::CertificateUntrusted, message)
        });
        cluster.report_causes("peer certificates", causes.collect());
    }
}
