//! The requests in flight, in two queues, so that a service that hangs does not block the other.
//!
//! The *evaluation queue* has the requests that prepare measurements: one, and at most one hedge.
//! The *delivery queue* has one report or upload. The evaluation queue never waits for a delivery
//! that has overtaken it, and no delivery aborts one of its requests.
//!
//! A delivery waits for the evaluation queue, whose answers may make it unnecessary or let it carry
//! more reports. That wait has a random limit: a replica sees the client's address, so a report that
//! followed a request to it by a fixed time could be linked to that address.

use std::ops::RangeInclusive;

use rand::RngExt;

use super::{RequestId, Step};
use crate::Generator;
use crate::services::Destination;

/// The limit on a delivery's wait. It is above a healthy response time, and within a short session.
const MAX_DELIVERY_WAIT_MS: RangeInclusive<u64> = 2000..=5000;

pub(super) struct InFlight {
    pub id: RequestId,
    pub step: Step,
    pub destination: Destination,
    pub start_ms: u64,
}

#[derive(Default)]
pub(super) struct Queues {
    /// In the order of their start.
    evaluation: Vec<InFlight>,
    delivery: Option<InFlight>,
    /// When a delivery may overtake the requests of the evaluation queue.
    overtaking_ms: u64,
    /// The latest delivery started beside a request of the evaluation queue.
    has_overtaken: bool,
    /// The identifier of the latest request.
    request_id: u64,
}

impl Queues {
    pub fn push_request(
        &mut self,
        step: Step,
        destination: Destination,
        now_ms: u64,
        generator: &mut Generator,
    ) -> RequestId {
        self.request_id += 1;
        let request = InFlight {
            id: RequestId(self.request_id),
            step,
            destination,
            start_ms: now_ms,
        };
        if matches!(request.step, Step::Report(_) | Step::Upload(_)) {
            assert!(self.delivery.is_none(), "a delivery is already in flight");
            self.has_overtaken = !self.evaluation.is_empty();
            self.delivery = Some(request);
        } else {
            if self.evaluation.is_empty() {
                let wait_ms = generator.random_range(MAX_DELIVERY_WAIT_MS);
                self.overtaking_ms = now_ms.saturating_add(wait_ms);
            }
            self.evaluation.push(request);
        }
        RequestId(self.request_id)
    }

    pub fn take_request(&mut self, id: RequestId) -> Option<InFlight> {
        let index = self.evaluation.iter().position(|request| request.id == id);
        (index.map(|index| self.evaluation.remove(index)))
            .or_else(|| self.delivery.take_if(|request| request.id == id))
    }

    pub fn list_ids(&self) -> Vec<RequestId> {
        let requests = self.evaluation.iter().chain(&self.delivery);
        requests.map(|request| request.id).collect()
    }

    pub fn evaluation(&self) -> &[InFlight] {
        &self.evaluation
    }

    pub fn is_delivering(&self) -> bool {
        self.delivery.is_some()
    }

    /// Whether the evaluation queue may start its next step.
    pub fn can_start_evaluation(&self) -> bool {
        self.evaluation.is_empty() && (self.delivery.is_none() || self.has_overtaken)
    }

    /// Returns when a delivery may start, if only the evaluation queue has a request in flight.
    pub fn get_overtaking_ms(&self) -> Option<u64> {
        (!self.evaluation.is_empty() && self.delivery.is_none()).then_some(self.overtaking_ms)
    }

    pub fn clear_evaluation(&mut self) {
        self.evaluation.clear();
    }

    pub fn clear_all(&mut self) {
        self.evaluation.clear();
        self.delivery = None;
    }
}
