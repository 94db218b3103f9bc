//! The report log's store, with its delays and outages.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster::{Event, StoreCall, StoreResult};
use asterism_cluster_api::NodeId;
use asterism_report_log::{MemoryStore, ObjectId, StoreError, StoreRequest, StoreResponse};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{ProcessId, Simulation};

/// The time after which the driver answers a request that hangs.
pub(crate) const REQUEST_TIMEOUT_MS: u64 = 10_000;

const THROTTLED_INTERVAL_MS: u64 = 10;
const THROTTLED_BURST_MS: u64 = 200;

pub(crate) struct LogStore {
    pub memory: MemoryStore,
    /// The log of another cluster, to which `misconfigured_nodes` send their requests.
    pub foreign_memory: MemoryStore,
    pub misconfigured_nodes: BTreeSet<NodeId>,
    pub outage: Option<StoreOutage>,
    /// The outages that only one node has.
    pub node_outages: BTreeMap<NodeId, StoreOutage>,
    /// Each read of these objects fails, as after a checksum error in the store.
    pub unreadable_keys: BTreeSet<String>,
    /// A write fails if the objects would then exceed this size.
    pub capacity_bytes: Option<usize>,
    /// The earliest time at which a throttled store serves another request.
    next_admission_ms: u64,
    /// The upper bound on the delay of a request, and on that of its response.
    pub max_delay_ms: u64,
    /// Replaces the delay of the next write to a stream.
    pub next_object_delay_ms: Option<u64>,
    /// Is added to the delay of each read of a stream's object.
    pub read_delay_ms: u64,
    /// Records the objects that are read, unless it is `None`.
    pub read_objects: Option<BTreeSet<ObjectId>>,
    /// Separate, so that the number of requests does not change the faults of a seed.
    rng: StdRng,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoreOutage {
    /// Each request fails at once.
    Refused,
    /// Each request times out without an effect.
    Hung,
    /// Each request takes effect, and times out.
    ResponsesLost,
    /// A proxy answers each request with status 404.
    NotFound,
    /// Each read of a stream's object times out, as if the link dropped large packets.
    HungReads,
    /// Each write fails at once, and the other requests succeed.
    ReadOnly,
    /// Serves one request per [`THROTTLED_INTERVAL_MS`] on average, and refuses the others.
    Throttled,
}

impl LogStore {
    pub fn new(seed: u64) -> Self {
        Self {
            memory: MemoryStore::default(),
            foreign_memory: MemoryStore::default(),
            misconfigured_nodes: BTreeSet::new(),
            outage: None,
            node_outages: BTreeMap::new(),
            unreadable_keys: BTreeSet::new(),
            capacity_bytes: None,
            next_admission_ms: 0,
            max_delay_ms: 2,
            next_object_delay_ms: None,
            read_delay_ms: 0,
            read_objects: None,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Returns the result of a request of `node`, and its delay.
    fn execute_request(
        &mut self,
        node: NodeId,
        request: StoreRequest,
        now_ms: u64,
    ) -> (StoreResult, u64) {
        let mut outage = self.outage.or(self.node_outages.get(&node).copied());
        if outage == Some(StoreOutage::Throttled) && now_ms >= self.next_admission_ms {
            outage = None;
            self.next_admission_ms =
                self.next_admission_ms.max(now_ms - THROTTLED_BURST_MS) + THROTTLED_INTERVAL_MS;
        }
        if outage == Some(StoreOutage::ReadOnly) && !matches!(request, StoreRequest::Create { .. })
        {
            outage = None;
        }
        if outage == Some(StoreOutage::HungReads) {
            let is_object = matches!(&request, StoreRequest::Read { key } if ObjectId::parse_key(key).is_some());
            outage = is_object.then_some(StoreOutage::Hung);
        }
        let memory = match self.misconfigured_nodes.contains(&node) {
            true => &mut self.foreign_memory,
            false => &mut self.memory,
        };
        let response = match (outage, request) {
            (Some(StoreOutage::NotFound), StoreRequest::Read { .. }) => {
                Some(StoreResponse::NotFound)
            }
            (_, StoreRequest::Read { key }) if self.unreadable_keys.contains(&key) => None,
            (_, StoreRequest::Create { content, .. })
                if self.capacity_bytes.is_some_and(|capacity_bytes| {
                    let objects = memory.objects.values().chain([&content]);
                    objects.map(|own| own.len()).sum::<usize>() > capacity_bytes
                }) =>
            {
                None
            }
            (None | Some(StoreOutage::ResponsesLost), request) => {
                Some(memory.execute_request(request)).filter(|_| outage.is_none())
            }
            _ => None,
        };
        let delay_ms = match outage {
            Some(StoreOutage::Hung | StoreOutage::ResponsesLost) => REQUEST_TIMEOUT_MS,
            _ => self.draw_delay_ms(),
        };
        let result = response.ok_or_else(|| StoreError("simulated outage".into()));
        (result, delay_ms)
    }

    fn draw_delay_ms(&mut self) -> u64 {
        self.rng.random_range(0..=self.max_delay_ms)
    }
}

impl Simulation {
    /// The request takes effect even if its process has ended meanwhile.
    pub(super) fn start_store_call(&mut self, id: ProcessId, call: StoreCall) {
        let request = (call.create_request)();
        let is_object = matches!(&request, StoreRequest::Create { key, .. } if ObjectId::parse_key(key).is_some());
        if let (StoreRequest::Read { key }, Some(ids)) = (&request, &mut self.store.read_objects) {
            ids.extend(ObjectId::parse_key(key));
        }
        let delay_ms = (self.store.next_object_delay_ms.take_if(|_| is_object))
            .unwrap_or_else(|| self.store.draw_delay_ms());
        let is_read =
            matches!(&request, StoreRequest::Read { key } if ObjectId::parse_key(key).is_some());
        let delay_ms = delay_ms + self.store.read_delay_ms * u64::from(is_read);
        self.schedule_event(delay_ms, move |simulation| {
            let now_ms = simulation.now_ms;
            let (result, delay_ms) = simulation.store.execute_request(id.0, request, now_ms);
            simulation.schedule_input(id, delay_ms, Event::StoreResult(call.call_id, result));
        });
    }
}
