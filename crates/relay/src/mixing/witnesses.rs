//! Posts the versions of the spool's disk to the collectors and the randomness replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use asterism_http::connection_pool::ConnectionPool;
use asterism_spool::WitnessId;
use asterism_witness::{Verdict, VersionReport, WITNESS_PATH};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::Response;

use crate::failures::{Failure, FailureTable, check_status};
use crate::gateways::{Gateways, POLL_TIMEOUT};
use crate::upstream::parse_base_url;

const MAX_RESPONSE_BYTES: usize = 4 << 10;
/// The collector chooses the replicas' URLs and CA, and must not fill the relay's memory with them.
const MAX_POOL_COUNT: usize = 32;

/// A replica's URL and its CA.
type PoolKey = (String, Option<String>);

pub(crate) struct Witnesses {
    gateways: Arc<Gateways>,
    /// The node behind each collector's URL, by its last directive.
    node_ids: Mutex<BTreeMap<String, u16>>,
    replica_pools: Mutex<BTreeMap<PoolKey, Arc<ConnectionPool>>>,
    pub health: FailureTable,
}

impl Witnesses {
    pub fn new(gateways: Arc<Gateways>) -> Self {
        Self {
            gateways,
            node_ids: Mutex::default(),
            replica_pools: Mutex::default(),
            health: FailureTable::new("witness", &[]),
        }
    }

    /// Records a directive from `url`. A collector of another cluster would vouch for any disk.
    pub fn record_collector(&self, url: &str, node_id: Option<u16>, is_foreign: bool) {
        let mut node_ids = self.node_ids.lock();
        match node_id.filter(|_| !is_foreign) {
            Some(node_id) => {
                node_ids.retain(|_, other_id| *other_id != node_id);
                node_ids.insert(url.into(), node_id);
            }
            None => {
                node_ids.remove(url);
                let cause = match is_foreign {
                    true => "the collector is of another cluster",
                    false => {
                        "the collector runs an earlier release; upgrade the nodes before the relays"
                    }
                };
                (self.health).record_result::<()>(url, Err(io::Error::other(cause).into()));
            }
        }
    }

    pub async fn post_report(
        &self,
        witness: WitnessId,
        ca_certificate: Option<String>,
        report: VersionReport,
    ) -> Option<Verdict> {
        let body = Bytes::from(report.encode());
        let (url, response) = match witness {
            WitnessId::Node(node_id) => {
                let url = self.find_collector(node_id)?;
                let response = self.gateways.upstream.post_report(&url, body).await;
                (url, response.map_err(Failure::from))
            }
            WitnessId::Replica(url) => {
                let response = self.post_to_replica(&url, ca_certificate, body).await;
                (url, response)
            }
        };
        let result = async {
            let body = check_status(response?).await?.bytes().await?;
            Ok(Verdict::decode(&body)
                .ok_or_else(|| io::Error::other("the server is no witness"))?)
        };
        self.health.record_result(&url, result.await)
    }

    fn find_collector(&self, node_id: u16) -> Option<String> {
        let (node_ids, urls) = (self.node_ids.lock(), self.gateways.get_urls());
        (urls.iter().find(|&url| node_ids.get(url) == Some(&node_id))).cloned()
    }

    async fn post_to_replica(
        &self,
        url: &str,
        ca_certificate: Option<String>,
        body: Bytes,
    ) -> Result<Response, Failure> {
        let url = parse_base_url(url)?;
        let pool = self.get_replica_pool((url.clone(), ca_certificate))?;
        let response = pool.post_request(&url, WITNESS_PATH, Default::default(), vec![body]);
        Ok(response.await?.into())
    }

    fn get_replica_pool(&self, key: PoolKey) -> Result<Arc<ConnectionPool>, Failure> {
        let mut pools = self.replica_pools.lock();
        if let Some(pool) = pools.get(&key) {
            return Ok(pool.clone());
        }
        let urls = Vec::from_iter(key.0.parse());
        let pool = ConnectionPool::from_pem(&urls, key.1.as_deref(), POLL_TIMEOUT)?;
        let pool = Arc::new(
            pool.with_response_limit(MAX_RESPONSE_BYTES)
                .without_rotation(),
        );
        if pools.len() >= MAX_POOL_COUNT {
            pools.clear();
        }
        pools.insert(key, pool.clone());
        Ok(pool)
    }
}
