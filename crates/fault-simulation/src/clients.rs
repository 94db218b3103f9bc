//! Clients and their collectors: sending, retrying, replaying, and racing the close.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use asterism_cluster::Event;
use asterism_cluster_api::{EpochView, IntakeOutcome, REQUEST_TIMEOUT, Submission, Unavailable};
use asterism_protocol::{
    Epoch, Header, Schedule, append_to_batch, parse_batch, read_tag, split_report,
};
use asterism_shard::{IntakeBuilder, ReportIdHasher};
use bytes::Bytes;
use rand::RngExt;

use crate::scenario::Profile;
use crate::simulation::{ProcessId, Simulation};
use crate::workload::DEEPEST_METRIC_INDEX;

const REQUEST_TIMEOUT_MS: u64 = 2000;
/// With a majority and the store up, a client that keeps retrying is acknowledged within this time.
const ACKNOWLEDGEMENT_DEADLINE_MS: u64 = 40_000;

impl Simulation {
    pub fn start_clients(&mut self) {
        self.send_new_reports();
        self.prepare_late_reveals();
    }

    pub fn send_new_reports(&mut self) {
        if self.faults.has_stopped {
            return;
        }
        let epoch = self.draw_schedule(1).epoch_at(self.now_ms);
        let first_index = self.model.reports.len();
        for _ in 0..self.rng.random_range(1..=5) {
            self.model
                .add_report(self.workload.generate_report(epoch, &mut self.rng));
        }
        let indexes = first_index..self.model.reports.len();
        if self.rng.random_ratio(1, 8) {
            let delay_ms = self.rng.random_range(0..15_000);
            self.schedule_attempt(delay_ms, indexes.clone());
        }
        let delay_ms = if self.rng.random_ratio(1, 5) {
            self.draw_delay_until_close(epoch)
        } else {
            0
        };
        self.schedule_attempt(delay_ms, indexes);
        let interval_ms = self.rng.random_range(0..200);
        self.schedule_event(interval_ms, Self::send_new_reports);
    }

    /// Returns one of the schedules from `first_index` on, or the default one if there is no other.
    pub fn draw_schedule(&mut self, first_index: usize) -> Schedule {
        let index = match self.scenario.named_schedules.len() {
            0 => 0,
            last_index => self.rng.random_range(first_index..=last_index),
        };
        (self.scenario.schedules().iter().nth(index)).expect("the index is in the range")
    }

    fn draw_delay_until_close(&mut self, epoch: Epoch) -> u64 {
        (self.scenario.schedules().close_ms(epoch) + self.rng.random_range(0..400))
            .saturating_sub(self.now_ms + 50)
    }

    /// Makes values whose last missing share arrives just at the close. One kind then opens from
    /// the outer layer through all 16, and the other lacks only its innermost layer.
    fn prepare_late_reveals(&mut self) {
        if self.faults.has_stopped {
            return;
        }
        let epoch = self.scenario.schedule.epoch_at(self.now_ms);
        let measurements = [
            ("a", "a", false),
            ("a", "a", true),
            ("b", "b", false),
            ("b", "c", false),
            ("b", "c", true),
        ];
        for (client, (outer, innermost, is_late)) in (0..).zip(measurements) {
            let values = [outer; 15]
                .into_iter()
                .chain([innermost])
                .map(String::from)
                .collect();
            let report = self.workload.seal_measurement(
                epoch,
                client,
                (DEEPEST_METRIC_INDEX, values),
                &mut self.rng,
            );
            let index = self.model.add_report(report);
            let delay_ms = if is_late {
                self.draw_delay_until_close(epoch)
            } else {
                0
            };
            self.schedule_attempt(delay_ms, index..index + 1);
        }
        self.schedule_event(
            self.scenario.schedule.end_ms(epoch) - self.now_ms,
            Self::prepare_late_reveals,
        );
    }

    pub fn schedule_attempt(&mut self, delay_ms: u64, indexes: Range<usize>) {
        self.schedule_event(delay_ms, |simulation| simulation.send_attempt(indexes));
    }

    fn send_attempt(&mut self, indexes: Range<usize>) {
        self.record_store_outage();
        let tracked = &self.model.reports[indexes.start];
        let epoch = tracked.report.epoch;
        if self.now_ms > self.scenario.schedules().close_ms(epoch) + 3000 {
            return;
        }
        let start_ms = tracked.first_attempt_ms.unwrap_or(self.now_ms);
        let waited_ms = self.now_ms - start_ms.max(self.model.last_store_outage_ms);
        assert!(
            waited_ms < ACKNOWLEDGEMENT_DEADLINE_MS
                || tracked.acknowledged_ms.is_some()
                || self.scenario.profile == Profile::Overlapping,
            "a report is not acknowledged after {waited_ms} ms, although a majority is up"
        );
        let target = self.select_ready_process().filter(|&id| {
            (self.get_process_mut(id))
                .is_some_and(|process| process.view.epochs.contains_key(&epoch))
        });
        let Some(process) = target else {
            return self.schedule_attempt(500, indexes);
        };
        let submission = self.build_submission(process, epoch, indexes.clone());
        indexes
            .clone()
            .for_each(|index| self.model.record_attempt(index, self.now_ms));

        // The client retries once per attempt: after a refusal or after its timeout.
        let retry = Rc::new(Cell::new(Some(indexes.clone())));
        let pending_retry = retry.clone();
        self.schedule_event(REQUEST_TIMEOUT_MS, move |simulation| {
            pending_retry
                .take()
                .into_iter()
                .for_each(|indexes| simulation.send_attempt(indexes));
        });
        let reply = self.create_reply(move |simulation, outcome| {
            simulation.record_outcome(indexes, outcome);
            if let (Some(indexes), IntakeOutcome::NotStarted | IntakeOutcome::Unavailable(_)) =
                (retry.take(), outcome)
            {
                simulation.schedule_attempt(300, indexes);
            }
        });
        self.schedule_input(process, 0, Event::SubmitIntake(submission, Box::new(reply)));
    }

    pub fn record_outcome(&mut self, indexes: Range<usize>, outcome: IntakeOutcome) {
        for tracked in &mut self.model.reports[indexes] {
            match outcome {
                IntakeOutcome::Accepted => {
                    tracked.acknowledged_ms.get_or_insert(self.now_ms);
                    tracked.committed_ms.get_or_insert(self.now_ms);
                }
                IntakeOutcome::Unavailable(Unavailable::Timeout) => {}
                _ => tracked.unrefused_attempt_count -= 1,
            }
        }
    }

    /// Returns what the collector of `process`, which knows `epoch`, submits for direct reports.
    pub fn build_submission(
        &mut self,
        process: ProcessId,
        epoch: Epoch,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Submission {
        let process = self.get_process_mut(process).expect("the process runs");
        let view = process.view.epochs[&epoch].clone();
        // A collector joins the batches of several requests.
        let reports = Vec::from_iter(indexes.into_iter().map(|index| {
            let mut batch = Vec::new();
            append_to_batch(&mut batch, &self.model.reports[index].report.bytes);
            bytes::Bytes::from(batch)
        }));
        Submission {
            epoch,
            generation: view.generation,
            metric_count: self.workload.metrics.len() as u32,
            intake: self.build_intake(&reports.concat(), &view),
            reports,
            timeout: REQUEST_TIMEOUT,
        }
    }

    /// Encodes reports like a collector whose key cache misses at random.
    pub fn build_intake(&mut self, batch: &[u8], view: &EpochView) -> Bytes {
        let hasher = ReportIdHasher::new(&view.hash_key);
        let mut builder = IntakeBuilder::new();
        'reports: for report in parse_batch(batch).expect("the reports are framed") {
            let (mut bytes, header) = (
                report.to_vec(),
                Header::parse(report).expect("the report is valid"),
            );
            let mut metrics = self.workload.metrics.iter();
            let metric_index = (metrics.position(|metric| metric.id() == header.metric_id))
                .expect("the workload has the metric");
            let mut encoder = builder.begin_report(hasher.hash_report(&bytes), header.slot);
            let (mut context, mut layer) =
                split_report(&mut bytes).expect("the workload seals whole reports");
            let mut formats = self.workload.metrics[metric_index].layer_formats().iter();
            while let Some((tag, format)) = read_tag(layer).zip(formats.next()) {
                let Some(key) = self
                    .workload
                    .revealed_keys
                    .get(&(view.generation, tag))
                    .filter(|_| self.rng.random_ratio(3, 4))
                else {
                    encoder.finish_sealed(metric_index as u32, format.layout(), &context, layer);
                    continue 'reports;
                };
                encoder.push_opened_layer(key.row, format.layout().has_share(layer), &key.value);
                layer = key
                    .cipher
                    .open_layer(&mut context, layer, &key.value, format)
                    .expect("the key feed returned a wrong key");
            }
            encoder.finish_opened();
        }
        builder.take_payload()
    }
}
