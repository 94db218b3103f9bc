//! Sending each report in a request of its own, at a random time.
//!
//! Reports that arrive together can be linked, so each has its own due time. That time is persisted.
//! If the client was not running then, the report draws a new one from a window that is ten times
//! shorter. So the spread adapts to the length of the client's sessions, and short ones deliver.

use asterism_protocol::{Epoch, MetricId, ProblemType, ReportStatus};
use rand::RngExt;

use super::{ClientCore, Event, PlannedRequest, Step};
use crate::HttpRequest;
use crate::services::{Destination, RequestResult, parse_problem_type, read_problem_member};
use crate::state::Entry;

const REPORTS_PATH: &str = "/v1/reports";
/// A report that is overdue by more than this has missed its time.
const OVERDUE_TOLERANCE_MS: u64 = 1000;
const WINDOW_DIVISOR: u64 = 10;
/// Bounds the shrinking: the default window of 600 s ends at 6 s.
const MAX_MISSED_COUNT: u8 = 2;

pub(super) struct ReportStep {
    metric_index: usize,
    epoch: Epoch,
    report: Vec<u8>,
}

impl ClientCore {
    pub(super) fn plan_separate_request(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        if self
            .get_overtaking_ms(now_ms)
            .is_some_and(|start_ms| start_ms <= now_ms)
        {
            self.keep_waiting_report(now_ms);
            self.schedule_reports(now_ms);
            return self.plan_report(now_ms);
        }
        if !self.queues.can_start_evaluation() {
            return None;
        }
        self.schedule_reports(now_ms);
        if let Some(request) = self.plan_epoch_request(now_ms) {
            return Some(request);
        }
        let evaluation = self.plan_evaluation(None, now_ms);
        self.schedule_reports(now_ms);
        if !self.was_last_request_an_evaluation && evaluation.is_some() {
            return evaluation;
        }
        (self.plan_report(now_ms).or(evaluation)).or_else(|| self.plan_destruction_check(now_ms))
    }

    pub(super) fn get_separate_due_ms(&mut self, now_ms: u64) -> Option<u64> {
        let report_ms = self.find_next_report().map(|(due_ms, _)| due_ms);
        if let Some(start_ms) = self.get_overtaking_ms(now_ms) {
            return report_ms.map(|due_ms| due_ms.max(start_ms));
        }
        if !self.queues.can_start_evaluation() {
            return None;
        }
        let preparation_ms = Some(self.timers.get_preparation_due_ms()).filter(|&ms| ms > now_ms);
        [report_ms, preparation_ms, self.get_destruction_check_ms()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Sealing a measurement for an epoch that has closed would lose it. The announcement moves it.
    fn get_overtaking_ms(&self, now_ms: u64) -> Option<u64> {
        let start_ms = self.queues.get_overtaking_ms()?;
        (!self.state.active.has_outdated_assignment(now_ms)).then_some(start_ms)
    }

    /// The report that has waited longest for the evaluation queue leaves now, which is a random
    /// time. The other overdue ones draw again, or they would follow it at once.
    fn keep_waiting_report(&mut self, now_ms: u64) {
        let Some(start_ms) = self.queues.get_overtaking_ms() else {
            return;
        };
        if self.timers.overtaking_ms.replace(start_ms) == Some(start_ms) {
            return;
        }
        let Some((_, metric_index)) = self.find_next_report().filter(|&(ms, _)| ms <= now_ms)
        else {
            return;
        };
        for metric in &self.config.metrics {
            for entry in self.state.active.list_sendable(metric, None) {
                entry.due_ms.take_if(|due_ms| *due_ms <= now_ms);
            }
        }
        self.set_due_time(metric_index, now_ms);
    }

    /// Gives each sendable measurement a due time that is neither overdue nor within a pause.
    fn schedule_reports(&mut self, now_ms: u64) {
        if self.queues.is_delivering() {
            return;
        }
        let held_epoch = self.get_first_held_epoch();
        let timers = &mut self.timers;
        // A server must not be able to shrink the window by delaying its responses.
        let was_running = std::mem::take(&mut timers.was_busy);
        let (resume_ms, max_delay_ms) = (timers.collector_resume_ms, timers.max_send_delay_ms);
        // A later due time than a pause, a backoff and a delay means that the clock jumped back.
        let horizon_ms = now_ms + 2 * timers.max_interval.as_millis() as u64 + max_delay_ms;
        let earliest_ms = if resume_ms > now_ms {
            resume_ms
        } else {
            now_ms.saturating_sub(OVERDUE_TOLERANCE_MS)
        };
        // One overdue report is sent at once, so an application that polls rarely makes progress.
        let mut may_send_overdue = !was_running && resume_ms <= now_ms;
        for metric in &self.config.metrics {
            let mut has_missed = false;
            for (index, entry) in self
                .state
                .active
                .list_sendable(metric, held_epoch)
                .enumerate()
            {
                let is_overdue = entry.due_ms.is_some_and(|due_ms| due_ms < earliest_ms);
                has_missed |= index == 0 && is_overdue && !was_running && resume_ms <= now_ms;
                if has_missed && is_overdue {
                    entry.missed_count = entry.missed_count.saturating_add(1);
                }
                if has_missed && std::mem::take(&mut may_send_overdue) {
                    entry.due_ms = Some(now_ms);
                } else if entry.due_ms.is_none_or(|due_ms| due_ms > horizon_ms)
                    || (is_overdue && (index == 0 || has_missed))
                {
                    let divisor =
                        WINDOW_DIVISOR.pow(entry.missed_count.min(MAX_MISSED_COUNT).into());
                    let delay_ms = self.generator.random_range(0..=max_delay_ms / divisor);
                    entry.due_ms = Some(now_ms.max(resume_ms) + delay_ms);
                }
            }
            sort_due_times(self.state.active.list_sendable(metric, held_epoch));
        }
    }

    /// Returns the earliest due time, and the index of its metric, unless a report is in flight.
    fn find_next_report(&mut self) -> Option<(u64, usize)> {
        if self.queues.is_delivering() {
            return None;
        }
        let held_epoch = self.get_first_held_epoch();
        let metrics = self.config.metrics.iter().enumerate();
        let due_times = metrics.filter_map(|(index, metric)| {
            let entry = self.state.active.list_sendable(metric, held_epoch).next()?;
            Some((entry.due_ms?, index))
        });
        due_times.min()
    }

    fn plan_report(&mut self, now_ms: u64) -> Option<PlannedRequest> {
        let (_, metric_index) = self.find_next_report().filter(|&(ms, _)| ms <= now_ms)?;
        let metric = &self.config.metrics[metric_index];
        let slot = self.state.active.select_local_slot(metric, now_ms)?;
        let (epoch, report) =
            (self.state.active).seal_measurement(metric, 0, slot, &mut *self.generator)?;
        if report.is_empty() {
            // The measurement is outside its private metric's sample.
            let id = metric.id();
            self.acknowledge_report(id);
            self.start_next_report(metric_index, id, now_ms);
            return None;
        }
        let step = ReportStep {
            metric_index,
            epoch,
            report,
        };
        Some(PlannedRequest::Report(step))
    }

    pub(super) fn start_report(&self, step: ReportStep) -> (Step, (HttpRequest, Destination)) {
        let request = self
            .collector
            .build_request(REPORTS_PATH, Some(step.report.clone()));
        (Step::Report(step), request)
    }

    pub(super) fn finish_report(
        &mut self,
        step: ReportStep,
        destination: Destination,
        result: RequestResult,
        now_ms: u64,
    ) {
        let (id, epoch) = (self.config.metrics[step.metric_index].id(), step.epoch);
        let body = result.as_ref().map_or(&[][..], |response| &response.body);
        let refusal = parse_problem_type(body).filter(|&problem_type| {
            problem_type != ProblemType::EpochClosed
                || read_problem_member(body, "epoch") == Some(epoch)
        });
        let accepted_status = ReportStatus::Accepted.code();
        let result = (self.collector).decode_response(destination, result, accepted_status, Ok);
        let partition = &mut self.state.active;
        if !partition.is_first_report(id, &step.report) {
            // An announcement has closed its epoch or retired its metric meanwhile.
            return;
        }
        let appears_closed =
            partition.has_ended(epoch) && self.config.schedule.close_ms(epoch) <= now_ms;
        if let Some(ProblemType::EpochClosed | ProblemType::UnknownMetric) = refusal {
            self.timers.invalidate_epoch();
        }
        match (result, refusal) {
            (Ok(_), _) => self.acknowledge_report(id),
            (_, Some(ProblemType::EpochClosed)) => partition.close_epoch(epoch, &mut self.drops),
            (_, Some(ProblemType::MalformedReport)) => partition.drop_report(id, &mut self.drops),
            (_, Some(ProblemType::UnknownMetric)) if appears_closed => {
                partition.drop_report(id, &mut self.drops)
            }
            (Err(error), _) => {
                self.timers.pause_collector(&error, now_ms);
                self.events.push_back(Event::Failed(error));
                let due_ms = self.timers.delay_report(id, now_ms, &mut *self.generator);
                return self.set_due_time(step.metric_index, due_ms);
            }
        }
        self.start_next_report(step.metric_index, id, now_ms);
    }

    fn acknowledge_report(&mut self, id: MetricId) {
        self.state.active.acknowledge_report(id);
        self.events.push_back(Event::Acknowledged(1));
    }

    /// A successor that is already due draws a new time, or it would arrive right after this report.
    fn start_next_report(&mut self, metric_index: usize, id: MetricId, now_ms: u64) {
        self.timers.reset_report(id);
        let metric = &self.config.metrics[metric_index];
        for entry in self.state.active.list_sendable(metric, None) {
            entry.due_ms.take_if(|due_ms| *due_ms <= now_ms);
        }
    }

    fn set_due_time(&mut self, metric_index: usize, due_ms: u64) {
        let metric = &self.config.metrics[metric_index];
        if let Some(entry) = self.state.active.list_sendable(metric, None).next() {
            entry.due_ms = Some(due_ms);
        }
    }
}

/// The reports of a metric leave in order, so the earliest time goes to the first. Otherwise each
/// would wait for its predecessor and draw again. A sealed report keeps the time of its backoff.
fn sort_due_times<'a>(entries: impl Iterator<Item = &'a mut Entry>) {
    let entries = Vec::from_iter(entries.filter(|entry| !entry.is_sealed()));
    let mut due_times = Vec::from_iter(entries.iter().map(|entry| entry.due_ms));
    due_times.sort_unstable();
    for (entry, due_ms) in entries.into_iter().zip(due_times) {
        entry.due_ms = due_ms;
    }
}
