//! The report log's store, with its delays and outages.

use std::collections::BTreeSet;

use asterism_cluster::{Event, StoreCall};
use asterism_cluster_api::NodeId;
use asterism_report_log::{MemoryStore, ObjectId, StoreError, StoreRequest};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{ProcessId, Simulation};

/// The time after which the driver answers a request that hangs.
pub(crate) const REQUEST_TIMEOUT_MS: u64 = 10_000;

pub(crate) struct LogStore {
    pub memory: MemoryStore,
    /// The log of another cluster, to which `misconfigured_nodes` send their requests.
    pub foreign_memory: MemoryStore,
    pub misconfigured_nodes: BTreeSet<NodeId>,
    pub outage: Option<StoreOutage>,
    /// The upper bound on the delay of a request, and on that of its response.
    pub max_delay_ms: u64,
    /// Replaces the delay of the next write to a stream.
    pub next_object_delay_ms: Option<u64>,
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
}

impl LogStore {
    pub fn new(seed: u64) -> Self {
        Self {
            memory: MemoryStore::default(),
            foreign_memory: MemoryStore::default(),
            misconfigured_nodes: BTreeSet::new(),
            outage: None,
            max_delay_ms: 2,
            next_object_delay_ms: None,
            read_objects: None,
            rng: StdRng::seed_from_u64(seed),
        }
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
        let is_misconfigured = self.store.misconfigured_nodes.contains(&id.0);
        self.schedule_event(delay_ms, move |simulation| {
            let store = &mut simulation.store;
            let memory = match is_misconfigured {
                true => &mut store.foreign_memory,
                false => &mut store.memory,
            };
            let response = matches!(store.outage, None | Some(StoreOutage::ResponsesLost))
                .then(|| memory.execute_request(request));
            let delay_ms = match store.outage {
                None | Some(StoreOutage::Refused) => store.draw_delay_ms(),
                Some(_) => REQUEST_TIMEOUT_MS,
            };
            let result = (response.filter(|_| store.outage.is_none()))
                .ok_or_else(|| StoreError("simulated outage".into()));
            simulation.schedule_input(id, delay_ms, Event::StoreResult(call.call_id, result));
        });
    }
}
