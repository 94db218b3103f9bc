//! The limits and faults of the links between relays.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;

#[derive(Default)]
pub struct Network {
    /// Each request takes up to this much longer, so later ones overtake it.
    pub jitter_ms: u64,
    /// The probability of each [`RequestFault`] for a request with file bytes.
    pub fault_probability: f64,
    /// The rate of all links from and to a relay. Each directed link has its own queue.
    pub bytes_per_ms: BTreeMap<usize, u64>,
    /// The size of the requests on each directed link.
    pub request_bytes: BTreeMap<(usize, usize), usize>,
    pub fault_count: usize,
    /// Whether the shuffle seed of each request to build a segment is changed.
    pub corrupts_recipes: bool,
    pub drops_recipes: bool,
    busy_until_ms: BTreeMap<(usize, usize), u64>,
}

#[derive(Clone, Copy)]
pub enum RequestFault {
    /// The caller gets an error, and the request does not arrive.
    Reset,
    /// The caller gets an error, and the request arrives.
    LostResponse,
    /// The request arrives a second time after this delay.
    Duplicate { delay_ms: u64 },
}

impl Network {
    /// Returns the time that a request spends in the link's queue.
    pub fn enqueue_request(
        &mut self,
        link: (usize, usize),
        size_bytes: usize,
        now_ms: u64,
        rng: &mut StdRng,
    ) -> u64 {
        *self.request_bytes.entry(link).or_default() += size_bytes;
        let jitter_ms = match self.jitter_ms {
            0 => 0,
            max_ms => rng.random_range(0..=max_ms),
        };
        let rates = [link.0, link.1].map(|index| self.bytes_per_ms.get(&index));
        let Some(bytes_per_ms) = rates.into_iter().flatten().min() else {
            return jitter_ms;
        };
        let busy_until_ms = self.busy_until_ms.entry(link).or_default();
        *busy_until_ms = now_ms.max(*busy_until_ms) + size_bytes as u64 / bytes_per_ms;
        *busy_until_ms - now_ms + jitter_ms
    }

    pub fn draw_fault(&mut self, rng: &mut StdRng) -> Option<RequestFault> {
        if self.fault_probability == 0.0 || !rng.random_bool(3.0 * self.fault_probability) {
            return None;
        }
        self.fault_count += 1;
        let delay_ms = 1 << rng.random_range(0..13);
        let faults = [
            RequestFault::Reset,
            RequestFault::LostResponse,
            RequestFault::Duplicate { delay_ms },
        ];
        Some(faults[rng.random_range(0..faults.len())])
    }

    pub fn count_request_bytes(&self) -> usize {
        self.request_bytes.values().sum()
    }
}
