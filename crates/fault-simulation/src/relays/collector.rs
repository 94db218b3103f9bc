//! A collector's answers to a relay. The node's view makes every decision.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use asterism_cluster::Event;
use asterism_cluster_api::{BATCH_REVISION_TIMEOUT, IntakeOutcome, NodeId, TimeReading};
use asterism_envelope::{BatchQuery, DeliveryResult, RelayDirective, RelaySync, SigningKey};
use asterism_protocol::{Epoch, PublicKeyBytes, Slot};
use bytes::Bytes;

use super::Address;
use super::network::Responder;
use super::witnesses::REPLICA_URLS;
use crate::simulation::{Process, Simulation};

pub(super) fn create_signing_key() -> SigningKey {
    SigningKey::from_seed(&[1; 32])
}

impl Simulation {
    pub(super) fn serve_relay_sync(
        &mut self,
        node: NodeId,
        sync: RelaySync,
        respond: Responder<RelayDirective>,
    ) {
        let respond = |simulation: &mut Self, mut directive: Option<RelayDirective>| {
            if let Some(witnesses) = directive.as_mut().and_then(|each| each.witnesses.as_mut()) {
                witnesses.replica_urls = REPLICA_URLS.map(String::from).into();
            }
            respond(simulation, directive)
        };
        let event = Event::SyncRelay(Box::new(sync), Box::new(self.create_reply(respond)));
        self.schedule_input(self.get_collector(node).id, 0, event);
    }

    /// Responds with the collector's time and the signed document.
    pub(super) fn serve_configuration(
        &mut self,
        node: NodeId,
        query: (Option<Epoch>, Option<Slot>),
        respond: Responder<(u64, Bytes)>,
    ) {
        let reply = self.create_reply(move |simulation: &mut Self, time: TimeReading| {
            let document = simulation.sign_configuration(node, time, query);
            respond(
                simulation,
                document.map(|document| (time.wall_ms, document)),
            );
        });
        let event = Event::FetchTime(Box::new(reply));
        self.schedule_input(self.get_collector(node).id, 0, event);
    }

    fn sign_configuration(
        &mut self,
        node: NodeId,
        time: TimeReading,
        (epoch, max_slot): (Option<Epoch>, Option<Slot>),
    ) -> Option<Bytes> {
        let view = self.get_collector(node).view.clone();
        let mut configuration = view.build_configuration(time, epoch, max_slot).ok()?;
        let ledger = &mut self.relays.ledger;
        let key = ledger.get_randomness_key(configuration.randomness_key);
        configuration.randomness_key = PublicKeyBytes(*key.public_key().as_bytes());
        let epoch_view = view.get_keyed_epoch(configuration.epoch)?;
        (ledger.envelope_secrets)
            .entry((configuration.epoch, configuration.envelope_key.0))
            .or_insert_with(|| epoch_view.derive_envelope_secret());
        Some(configuration.sign(&[create_signing_key()]).into())
    }

    pub(super) fn serve_envelopes(
        &mut self,
        node: NodeId,
        query: BatchQuery,
        batch: &[u8],
        respond: Responder<DeliveryResult>,
    ) {
        let (process, batch) = (self.get_collector(node).id, batch.to_vec());
        // The revision or its timeout, whichever comes first, takes the request.
        let request = Rc::new(Cell::new(Some((batch, respond))));
        let handle_revision = move |simulation: &mut Self, revision| {
            if let Some((batch, respond)) = request.take() {
                simulation.commit_envelopes(node, query, revision, &batch, respond)
            }
        };
        let reply = self.create_reply(handle_revision.clone());
        let expire_read = Box::new(move |simulation: &mut Self| handle_revision(simulation, None));
        let timeout_ms = BATCH_REVISION_TIMEOUT.as_millis() as u64;
        self.schedule_at(Address::Node(node), timeout_ms, expire_read);
        self.schedule_input(process, 0, Event::FetchRevision(Box::new(reply)));
    }

    fn commit_envelopes(
        &mut self,
        node: NodeId,
        query: BatchQuery,
        current_revision: Option<u32>,
        batch: &[u8],
        respond: Responder<DeliveryResult>,
    ) {
        let process = self.get_collector(node);
        let (process, view) = (process.id, process.view.clone());
        let epoch_view = match view.check_batch(&query, current_revision.unwrap_or(0)) {
            Ok(_) if self.relays.unavailable_epoch == Some(query.epoch) => {
                return respond(self, None);
            }
            Ok(epoch_view) => epoch_view,
            Err(refusal) => return respond(self, refusal.to_delivery_result(current_revision)),
        };
        let key = epoch_view.derive_envelope_secret().to_public_key();
        let envelope_indexes = self.find_envelopes(query.epoch, key, batch);
        let (mut padding_indexes, mut parts) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let carried_epochs = view.list_carried_epochs(query.epoch);
        for index in envelope_indexes {
            let report_index = self.relays.ledger.envelopes[index].report_index;
            match report_index.map(|index| (index, self.model.reports[index].report.epoch)) {
                Some((report_index, epoch)) if carried_epochs.contains(&epoch) => {
                    parts.entry(epoch).or_default().push((index, report_index))
                }
                // The collector drops it. The checks fail unless its epoch has it already, or is marked.
                Some(_) => {}
                None => padding_indexes.push(index),
            }
        }
        let verdict = view.select_verdict(&query, current_revision);
        if parts.is_empty() {
            self.record_commit(&padding_indexes);
            return respond(self, Some(verdict));
        }
        let has_one_epoch = carried_epochs.len() == 1;
        let result = Rc::new(Cell::new(Some(verdict)));
        // The reply that drops the last reference answers.
        let answer = Rc::new((respond, padding_indexes));
        let answers = std::iter::repeat_n(answer, parts.len());
        for ((epoch, part), answer) in parts.into_iter().zip(answers) {
            let (envelope_indexes, report_indexes): (Vec<_>, Vec<_>) = part.into_iter().unzip();
            let result = result.clone();
            let finish_part = move |simulation: &mut Self, outcome| {
                match outcome {
                    IntakeOutcome::Accepted => simulation.record_commit(&envelope_indexes),
                    IntakeOutcome::Closed if has_one_epoch => {
                        result.set(current_revision.and(Some(DeliveryResult::Closed)))
                    }
                    _ => result.set(None),
                }
                if let Some((respond, padding_indexes)) = Rc::into_inner(answer) {
                    if result.get() == Some(verdict) {
                        simulation.record_commit(&padding_indexes);
                    }
                    respond(simulation, result.get());
                }
            };
            let submission = asterism_cluster_api::Submission {
                timeout: asterism_cluster_api::RELAY_COMMIT_TIMEOUT,
                metric_count: view.metrics.len() as u32,
                ..self.build_submission(process, epoch, report_indexes)
            };
            let event = Event::SubmitIntake(submission, Box::new(self.create_reply(finish_part)));
            self.schedule_input(process, 0, event);
        }
    }

    fn get_collector(&self, node: NodeId) -> &Process {
        let process = self.hosts[&node].process.as_ref();
        process.expect("only a running process gets requests")
    }
}
