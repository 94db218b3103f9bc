//! Connects the spool to the peers, the collectors and the witnesses.

use std::sync::Arc;

use asterism_envelope::{BatchQuery, DeliveryResult, ENVELOPES_PATH, VERDICT_HEADER};
use asterism_spool::{Environment, WitnessId};
use asterism_witness::{Verdict, VersionReport};
use bytes::Bytes;

use super::peers::Peers;
use super::witnesses::Witnesses;
use crate::failures::{Failure, check_status};
use crate::gateways::Gateways;

pub(crate) struct RelayEnvironment {
    pub peers: Peers,
    pub gateways: Arc<Gateways>,
    pub witnesses: Witnesses,
}

#[async_trait::async_trait]
impl Environment for RelayEnvironment {
    async fn call_peer(&self, peer: &str, request: Vec<Bytes>) -> Option<Bytes> {
        self.peers.call_peer(peer, request).await
    }

    async fn call_witness(
        &self,
        witness: WitnessId,
        ca_certificate: Option<String>,
        report: VersionReport,
    ) -> Option<Verdict> {
        (self.witnesses)
            .post_report(witness, ca_certificate, report)
            .await
    }

    async fn deliver_envelopes(&self, query: BatchQuery, batch: Bytes) -> Option<DeliveryResult> {
        let path = format!("{ENVELOPES_PATH}?{query}");
        let (upstream, path, batch) = (&self.gateways.upstream, &path, &batch);
        let result = (self.gateways).post_request(|url| async move {
            upstream.post_batch(&url, path, batch.clone()).await
        });
        let failure: Failure = match result.await {
            Ok(response) => match response.headers().get(VERDICT_HEADER) {
                Some(header) => return DeliveryResult::from_header(header.as_bytes()),
                None => check_status(response).await.err()?,
            },
            Err(error) => error.into(),
        };
        tracing::warn!(cause = failure.cause, "a collector did not commit a batch");
        None
    }
}
