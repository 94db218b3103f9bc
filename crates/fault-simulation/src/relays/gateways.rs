//! A relay's requests to the collectors.

use std::collections::{BTreeMap, BTreeSet};

use asterism_cluster_api::NodeId;
use asterism_envelope::{
    BatchQuery, DeliveryResult, EpochConfiguration, RelayDirective, RelayReport, RelaySync,
};
use asterism_relay::StallBackoffs;
use asterism_spool::Event;
use bytes::Bytes;
use rand::seq::IndexedRandom;

use super::{Address, RelayId};
use crate::simulation::Simulation;

const POLL_INTERVAL_MS: u64 = 1000;
const POLL_TIMEOUT_MS: u64 = 2000;
pub(super) const DELIVERY_TIMEOUT_MS: u64 = 15_000;

#[derive(Default)]
pub(super) struct Gateways {
    /// The collectors that answered their last poll.
    healthy_nodes: BTreeSet<NodeId>,
    backoffs: StallBackoffs<NodeId>,
    /// The collector of each batch in flight.
    deliveries: BTreeMap<u64, NodeId>,
    /// `version` and `is_synchronized` of the latest directive.
    pub committed_state: (u64, bool),
}

impl Simulation {
    pub(super) fn poll_gateways(&mut self, id: RelayId) {
        // The relay's own health check pins the current document, as a client's request does.
        self.serve_relay_configuration(id);
        let zone = self.relays.hosts[&id].zone.clone();
        let (process, now) = self.get_relay(id);
        let status = process.spool.get_status(now);
        let sync = RelaySync {
            report: RelayReport {
                name: id.to_string(),
                has_single_copy: status.single_copy_count > 0,
                has_backlog: status.overdue_envelope_count > 0 || !status.can_deliver,
                ..RelayReport::default()
            },
            zone,
            unix_ms: (process.configurations.read_agreed_time_ms(now)).unwrap_or(0),
            ..process.spool.create_sync(now)
        };
        tracing::debug!(time_ms = self.get_log_time_ms(), %id, ?sync.spool, ?status);
        self.check_disk_id(id, &sync.spool);
        for node in Vec::from_iter(self.hosts.keys().copied()) {
            let (sync, requested_ms) = (sync.clone(), now.monotonic_ms);
            self.send_request(
                (Address::Relay(id), Address::Node(node)),
                POLL_TIMEOUT_MS,
                move |simulation, respond| simulation.serve_relay_sync(node, sync, respond),
                move |simulation, directive: Option<RelayDirective>| {
                    let Some(directive) = directive else {
                        return simulation.record_gateway_failure(id, node);
                    };
                    let process = simulation.get_relay(id).0;
                    (process.configurations).observe_epochs(directive.epochs.keys().copied());
                    let gateways = &mut process.gateways;
                    gateways.healthy_nodes.insert(node);
                    gateways.committed_state = (directive.version, directive.is_synchronized)
                        .max(gateways.committed_state);
                    let event = Event::Directive {
                        directive: Box::new(directive),
                        requested_ms,
                    };
                    simulation.drive_spool(id, event);
                    simulation.fetch_configurations(id, node);
                },
            );
        }
        let poll_again = Box::new(move |simulation: &mut Self| simulation.poll_gateways(id));
        self.schedule_at(Address::Relay(id), POLL_INTERVAL_MS, poll_again);
    }

    pub(super) fn deliver_batch(
        &mut self,
        relay: RelayId,
        id: u64,
        query: BatchQuery,
        batch: Bytes,
    ) {
        let (sent_ms, all_nodes) = (self.now_ms, Vec::from_iter(self.hosts.keys().copied()));
        let gateways = &self.get_relay(relay).0.gateways;
        let mut nodes = match gateways.healthy_nodes.is_empty() {
            true => all_nodes,
            false => Vec::from_iter(gateways.healthy_nodes.iter().copied()),
        };
        gateways.backoffs.filter_collectors(&mut nodes, sent_ms);
        let node = *nodes.choose(&mut self.rng).expect("there is a node");
        (self.get_relay(relay).0.gateways.deliveries).insert(id, node);
        self.send_request(
            (Address::Relay(relay), Address::Node(node)),
            DELIVERY_TIMEOUT_MS,
            move |simulation, respond| {
                let _span = tracing::debug_span!("batch", %relay, %node).entered();
                simulation.serve_envelopes(node, query, &batch, respond)
            },
            move |simulation, result| {
                let now_ms = simulation.now_ms;
                let gateways = &mut simulation.get_relay(relay).0.gateways;
                if result.is_none() && gateways.deliveries.contains_key(&id) {
                    gateways.backoffs.record_failure(&node, sent_ms, now_ms);
                }
                simulation.finish_delivery(relay, id, result)
            },
        );
    }

    fn finish_delivery(&mut self, relay: RelayId, id: u64, result: Option<DeliveryResult>) {
        let deliveries = &mut self.get_relay(relay).0.gateways.deliveries;
        if deliveries.remove(&id).is_some() {
            self.drive_spool(relay, Event::DeliveryResponse { id, result });
        }
    }

    /// Abandons the batches at `node` if another collector is healthy.
    fn record_gateway_failure(&mut self, relay: RelayId, node: NodeId) {
        let gateways = &mut self.get_relay(relay).0.gateways;
        gateways.healthy_nodes.remove(&node);
        let mut deliveries = gateways.deliveries.clone();
        deliveries.retain(|_, other| *other == node && !gateways.healthy_nodes.is_empty());
        for id in deliveries.into_keys() {
            self.finish_delivery(relay, id, None);
        }
    }

    fn fetch_configurations(&mut self, id: RelayId, node: NodeId) {
        let (process, now) = self.get_relay(id);
        for query in process.configurations.list_queries(now) {
            self.send_request(
                (Address::Relay(id), Address::Node(node)),
                POLL_TIMEOUT_MS,
                move |simulation, respond| simulation.serve_configuration(node, query, respond),
                move |simulation, response| {
                    if let Some((unix_ms, document)) = response {
                        simulation.drive_spool(id, Event::CollectorTime { unix_ms });
                        simulation.offer_document(id, unix_ms, document);
                    }
                },
            );
        }
    }

    fn offer_document(&mut self, id: RelayId, unix_ms: u64, document: Bytes) {
        let configuration =
            EpochConfiguration::parse_unverified(&document).expect("a collector has signed it");
        let (process, now) = self.get_relay(id);
        let cache = &mut process.configurations;
        cache.observe_collector_time(unix_ms, now);
        if cache.offer_document(configuration, document, now) == Ok(true) {
            self.get_relay_host(id).documents = cache.list_documents();
        }
    }
}
