//! The private path: production clients, the relays' spools and the collectors' decisions.
//!
//! Only the HTTP handlers that connect these parts are models.

mod browsers;
mod checks;
mod collector;
mod faults;
mod gateways;
mod host;
mod ledger;
mod network;
mod witnesses;

use std::collections::BTreeMap;
use std::fmt;

use asterism_protocol::Epoch;
use asterism_spool::JournalObserver;

use self::browsers::Browsers;
use self::faults::RelayFaults;
use self::host::RelayHost;
use self::ledger::Ledger;
pub(crate) use self::network::Address;
use self::network::Links;
use self::witnesses::Witnesses;
use crate::scenario::RelayScenario;
use crate::simulation::Simulation;

/// Its text form is the relay's name, which determines its position in the ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RelayId(pub u8);

impl RelayId {
    /// The number of identifiers that a run draws from.
    const COUNT: u8 = 100;
}

impl fmt::Display for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "relay-{:02}", self.0)
    }
}

#[derive(Default)]
pub(crate) struct Relays {
    pub hosts: BTreeMap<RelayId, RelayHost>,
    pub links: Links,
    pub browsers: Browsers,
    pub ledger: Ledger,
    journals: JournalObserver,
    pub witnesses: Witnesses,
    /// An epoch whose batches every collector answers with 503.
    pub unavailable_epoch: Option<Epoch>,
    pub faults: RelayFaults,
    /// Whether the last status had no `relay_zone_dependency`.
    is_zone_tolerant: bool,
    /// The sampled times at which the faults exceeded those under which a delivery must be on time.
    overlap_times_ms: Vec<u64>,
    /// The last sampled time at which any relay was faulty or unhealthy.
    unhealthy_ms: u64,
}

impl Simulation {
    /// Returns once every relay of the scenario is healthy.
    pub fn start_relays(&mut self) {
        let scenario = self.get_relay_scenario();
        for index in 1..=scenario.relay_count {
            let zone = scenario.zones.chars().nth(usize::from(index) - 1);
            self.add_relay(RelayId(10 * index), String::from_iter(zone));
        }
        self.wait_for_healthy_relays();
        self.poll_relay_status();
    }

    fn get_relay_scenario(&self) -> RelayScenario {
        self.scenario.relays.expect("the scenario has relays")
    }
}
