//! The registration, annotations, expiry and retirement of metrics.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use asterism_cluster_api::{
    AdminCommand, Cause, CauseCode, EpochVector, MetricAnnotations, MetricRecord,
};
use asterism_protocol::{Metric, MetricId};

use super::{Change, Metadata};

const MAX_METRIC_COUNT: usize = 16_384;
/// The hidden rows are part of every copy of the metadata.
const MAX_HIDDEN_BYTES: usize = 256 << 10;
const EXPIRY_NOTICE_DAYS: u64 = 30;
const MAX_NOTICE_NAME_COUNT: usize = 5;

/// The indexes in `Metadata::metrics`. With a linear search per metric, the registration of
/// [`MAX_METRIC_COUNT`] metrics would block the consensus thread for seconds.
#[derive(Default)]
pub(super) struct MetricLookup {
    /// A name is a file name in an archive, whose file system may ignore letter case.
    by_lowercase_name: HashMap<String, usize>,
    by_id: HashMap<MetricId, usize>,
    by_schedule: BTreeMap<Option<String>, Vec<usize>>,
}

impl MetricLookup {
    pub(super) fn new(metrics: &[Metric]) -> Self {
        let mut lookup = Self::default();
        (metrics.iter().enumerate()).for_each(|(index, metric)| lookup.insert(metric, index));
        lookup
    }

    fn insert(&mut self, metric: &Metric, index: usize) {
        let name = metric.name().to_ascii_lowercase();
        self.by_lowercase_name.entry(name).or_insert(index);
        self.by_id.entry(metric.id()).or_insert(index);
        let schedule = metric.schedule().map(String::from);
        self.by_schedule.entry(schedule).or_default().push(index);
    }

    /// Iterates over the indexes of the metrics whose schedule differs from that of `metric`.
    pub(super) fn iterate_other_schedules(&self, metric: &Metric) -> impl Iterator<Item = usize> {
        (self.by_schedule.iter())
            .filter(|(schedule, _)| schedule.as_deref() != metric.schedule())
            .flat_map(|(_, indexes)| indexes.iter().copied())
    }

    /// Returns the lowest index with the name or the ID of `metric`.
    fn find_index(&self, metric: &Metric) -> Option<usize> {
        let name = metric.name().to_ascii_lowercase();
        let indexes = [
            self.by_lowercase_name.get(&name),
            self.by_id.get(&metric.id()),
        ];
        indexes.into_iter().flatten().min().copied()
    }
}

impl Metadata {
    pub(super) fn register_metrics(&mut self, metrics: Vec<Metric>) -> Result<(), String> {
        let mut lookup = MetricLookup::new(&self.metrics);
        for metric in metrics {
            let first_epoch = self
                .check_schedule(&metric, &lookup)?
                .epoch_at(self.time_ms);
            let (metric_id, old_count) = (metric.id(), self.metrics.len());
            self.add_metric(metric, &mut lookup)?;
            // Only the number of lost metrics is known. Another in their place releases the relays' batches too.
            let is_replacement =
                old_count < self.metrics.len().min(self.expected_metric_count as usize);
            // After a recovery, which starts a new generation, the relays list no lost metric.
            let is_rolled_back = [CauseCode::OldDiskVoted, CauseCode::RelayEnvelopesLost]
                .into_iter()
                .any(|code| self.has_incident_code(code));
            if is_replacement && is_rolled_back && self.supports_v4() && !self.relays.is_empty() {
                self.mark_open_epochs(
                    "Relays may have confirmed reports of a metric that the cluster had lost",
                );
            }
            if self.metrics.len() > old_count && first_epoch.index() > 0 && self.supports_v3() {
                self.get_metric_record_mut(metric_id).first_epoch = first_epoch;
            }
        }
        Ok(())
    }

    pub(super) fn annotate_metrics(
        &mut self,
        entries: BTreeMap<String, MetricAnnotations>,
    ) -> Result<(), String> {
        for (name, annotations) in entries {
            let metric = self.find_metric(&name)?;
            (annotations.validate_fields(metric))
                .and_then(|()| annotations.validate_references(metric, &self.metrics))
                .map_err(|error| format!("metric {name:?}: {error}"))?;
            let metric_id = metric.id();
            let is_retired = self.retired_metrics.contains_key(&metric_id);
            let record = self.get_metric_record_mut(metric_id);
            if is_retired && annotations.expires_ms > record.annotations.expires_ms {
                return Err(format!(
                    "metric {name:?} is retired, so a later expiry cannot resume it; register it \
                     under a new name, with `supersedes` to continue its trend"
                ));
            }
            record.annotations = annotations;
        }
        Ok(())
    }

    /// A retirement is irreversible like a close, so it also follows the confirmed time.
    pub(super) fn plan_retirements(&self, confirmed_ms: u64) -> impl Iterator<Item = Change> {
        self.iterate_expired_names(confirmed_ms)
            .map(|name| Change::Admin(AdminCommand::RetireMetric(name.into())))
    }

    pub(super) fn find_expiry_notice(&self, now_ms: u64) -> Option<Cause> {
        let horizon_ms = now_ms.saturating_add(EXPIRY_NOTICE_DAYS * 86_400_000);
        let mut names = self.iterate_expired_names(horizon_ms);
        let list = Vec::from_iter(names.by_ref().take(MAX_NOTICE_NAME_COUNT)).join(", ");
        let mut message = format!("These metrics expire within {EXPIRY_NOTICE_DAYS} days: {list}");
        if let other_count @ 1.. = names.count() {
            message += &format!(" and {other_count} more");
        }
        (!list.is_empty()).then(|| Cause::new(CauseCode::MetricExpiring, message))
    }

    /// Iterates over the metrics that expire by `unix_ms` and are not retired.
    fn iterate_expired_names(&self, unix_ms: u64) -> impl Iterator<Item = &str> {
        let records = self.metric_records.iter().filter(move |(id, record)| {
            record.annotations.is_expired_at(unix_ms) && !self.retired_metrics.contains_key(id)
        });
        let records = BTreeMap::from_iter(records);
        (self.metrics.iter())
            .filter(move |metric| records.contains_key(&metric.id()))
            .map(Metric::name)
    }

    /// `lookup` must cover `self.metrics`, and gains the added metric.
    pub(super) fn add_metric(
        &mut self,
        metric: Metric,
        lookup: &mut MetricLookup,
    ) -> Result<(), String> {
        let (name, threshold) = (metric.name(), metric.threshold());
        let minimum_threshold = self.settings.minimum_threshold;
        match lookup.find_index(&metric).map(|index| &self.metrics[index]) {
            Some(known) if *known == metric => Ok(()),
            Some(known) if known.name() != name && known.id() != metric.id() => Err(format!(
                "metric \"{name}\" differs from the registered metric \"{}\" only in letter case",
                known.name()
            )),
            Some(known) => Err(format!(
                "metric \"{}\" is registered with another definition; definitions are immutable, \
                 so a change needs a new name",
                known.name()
            )),
            None if threshold < minimum_threshold => Err(format!(
                "metric \"{name}\" has threshold {threshold}, below the cluster's \
                 minimum_threshold {minimum_threshold}"
            )),
            None if self.metrics.len() >= MAX_METRIC_COUNT => Err(format!(
                "metric \"{name}\" exceeds the limit of {MAX_METRIC_COUNT} metrics"
            )),
            None => {
                lookup.insert(&metric, self.metrics.len());
                self.metrics.push(metric);
                Ok(())
            }
        }
    }

    /// A mixing relay confirms reports that it cannot read, so every epoch that may have listed the
    /// metric still accepts it. A collector that lacks this change lists it in any epoch that has a key.
    pub(super) fn retire_metric(&mut self, name: &str) -> Result<(), String> {
        let metric = self.find_metric(name)?;
        let (metric_id, schedule) = (metric.id(), self.find_schedule(metric)?);
        let reserved_epochs = self.reserved_keys.keys().filter(|_| self.supports_v4());
        let keyed_epochs = self.epochs.keys().chain(reserved_epochs).copied();
        let last_epochs = EpochVector::from_iter(keyed_epochs);
        let mut last_epoch = last_epochs.get(schedule.id);
        if !schedule.id.is_default() {
            // The list is in the default schedule's document, which a relay may keep while the others advance.
            let close_ms = self.settings.schedule.close_ms(last_epochs.get_default());
            last_epoch = last_epoch.max(schedule.epoch_at(close_ms));
        }
        self.retired_metrics.entry(metric_id).or_insert(last_epoch);
        Ok(())
    }

    pub(super) fn set_row_hidden(
        &mut self,
        name: &str,
        values: Vec<String>,
        is_hidden: bool,
    ) -> Result<(), String> {
        let metric = self.find_metric(name)?;
        let (metric_id, attribute_count) = (metric.id(), metric.attributes().len());
        if !(1..=attribute_count).contains(&values.len()) {
            return Err(format!(
                "the row has {} values, expected 1 to {attribute_count} for metric {name:?}",
                values.len()
            ));
        }
        let rows = &mut self.get_metric_record_mut(metric_id).hidden_rows;
        if !is_hidden {
            rows.remove(&values);
            return Ok(());
        }
        rows.insert(values);
        let rows = self
            .metric_records
            .values()
            .flat_map(|record| &record.hidden_rows);
        match rows
            .flatten()
            .map(|value| value.len() + size_of::<u64>())
            .sum()
        {
            ..=MAX_HIDDEN_BYTES => Ok(()),
            size_bytes => Err(format!(
                "the hidden rows of all metrics would have {size_bytes} bytes, expected at most \
                 {MAX_HIDDEN_BYTES}; hide a common parent instead"
            )),
        }
    }

    fn find_metric(&self, name: &str) -> Result<&Metric, String> {
        let metric = self.metrics.iter().find(|metric| metric.name() == name);
        metric.ok_or_else(|| format!("metric {name:?} is not registered"))
    }

    fn get_metric_record_mut(&mut self, metric_id: MetricId) -> &mut MetricRecord {
        let records = Arc::make_mut(&mut self.metric_records);
        records.entry(metric_id).or_default()
    }
}

#[cfg(test)]
mod tests {
    use asterism_protocol::{Attribute, Epoch};

    use super::super::tests::create_metadata;
    use super::*;

    #[test]
    fn hidden_rows_are_validated_and_can_be_shown_again() {
        let metric = Metric::new("theme", 50, vec![Attribute::new("a", 1)]).unwrap();
        let mut metadata = create_metadata(3, None).unwrap();
        metadata.register_metrics(vec![metric.clone()]).unwrap();
        for (is_hidden, expected_count) in [(true, 1), (true, 1), (false, 0), (false, 0)] {
            metadata
                .set_row_hidden("theme", vec!["x".into()], is_hidden)
                .unwrap();
            assert_eq!(
                metadata.metric_records[&metric.id()].hidden_rows.len(),
                expected_count
            );
        }
        for (name, values, expected) in [
            ("other", vec!["x".into()], "is not registered"),
            ("theme", vec![], "has 0 values"),
            ("theme", vec!["x".into(); 2], "has 2 values"),
            (
                "theme",
                vec!["x".repeat(MAX_HIDDEN_BYTES)],
                "expected at most 262144",
            ),
        ] {
            let message = metadata.set_row_hidden(name, values, true).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn declarations_are_encoded_from_version_5_and_need_it() {
        use asterism_storage::FormatVersion;

        use crate::version::Versioned;

        let declared = MetricAnnotations {
            constant_attributes: ["a".into()].into(),
            supersedes: Some("earlier".into()),
            ..Default::default()
        };
        for (version, expected) in [
            (FormatVersion::V4, &Default::default()),
            (FormatVersion::V5, &declared),
        ] {
            let bytes = version
                .run_codec(|| postcard::to_stdvec(&(&declared, 7u8)))
                .unwrap();
            let decoded: (MetricAnnotations, u8) =
                version.run_codec(|| postcard::from_bytes(&bytes)).unwrap();
            assert_eq!(decoded, (expected.clone(), 7));
            let entries = [("theme".into(), expected.clone())].into();
            let command = AdminCommand::ApplyAnnotatedMetrics(vec![], entries);
            assert_eq!(command.get_required_version(), version);
        }
    }

    #[test]
    fn metric_supersedes_only_an_earlier_one_that_is_not_private() {
        let create_metric = |name| Metric::new(name, 50, vec![Attribute::new("a", 1)]).unwrap();
        let private = (create_metric("private")
            .with_mode(asterism_protocol::Mode::DifferentiallyPrivate))
        .unwrap();
        let mut metadata = create_metadata(3, None).unwrap();
        let metrics = vec![private, create_metric("v1"), create_metric("v2")];
        metadata.register_metrics(metrics).unwrap();
        for (name, predecessor, expected) in [
            ("v2", "v1", "accepted"),
            ("v1", "v2", "registered before"),
            ("v2", "v2", "registered before"),
            ("v2", "v0", "registered before"),
            ("v2", "private", "differentially_private"),
        ] {
            let annotations = MetricAnnotations {
                supersedes: Some(predecessor.into()),
                ..Default::default()
            };
            let result = metadata.annotate_metrics([(name.into(), annotations)].into());
            let message = result.err().unwrap_or("accepted".into());
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn retired_metric_of_a_named_schedule_is_accepted_while_a_default_epoch_may_list_it() {
        let mut metadata = create_metadata(3, None).unwrap();
        let default_epoch = metadata.settings.schedule.epoch_at(1_800_000_000_000);
        metadata.time_ms = metadata.settings.schedule.start_ms(default_epoch);
        let named = metadata
            .settings
            .schedules()
            .create_named("fast", 1, 0)
            .unwrap();
        metadata.add_schedule(named.clone()).unwrap();
        let metric = Metric::new("theme", 50, vec![Attribute::new("a", 1)]).unwrap();
        let metric = metric.with_schedule("fast").unwrap();
        metadata.register_metrics(vec![metric.clone()]).unwrap();
        metadata
            .reserved_keys
            .insert(default_epoch, Default::default());
        metadata.retire_metric("theme").unwrap();
        let close_ms = metadata.settings.schedule.close_ms(default_epoch);
        assert_eq!(
            metadata.retired_metrics[&metric.id()],
            asterism_protocol::Schedule::from(&named).epoch_at(close_ms)
        );
    }

    #[test]
    fn metrics_of_two_schedules_must_not_start_with_the_same_attributes() {
        let create_metric = |name, attribute_names: &str, max_bytes| {
            let attributes =
                (attribute_names.chars()).map(|name| Attribute::new(name.to_string(), max_bytes));
            Metric::new(name, 50, attributes.collect()).unwrap()
        };
        for (attribute_names, max_bytes, expected) in [
            ("xy", 8, "same attributes"),
            ("xy", 9, "same attributes"),
            ("x", 8, "same attributes"),
            ("xyz", 8, "same attributes"),
            ("xz", 8, "same attributes"),
            ("yx", 8, "same attributes"),
            ("zy", 8, "accepted"),
            ("y", 8, "accepted"),
        ] {
            let mut metadata = create_metadata(3, None).unwrap();
            let named = metadata.settings.schedules().create_named("fast", 1, 0);
            metadata.add_schedule(named.unwrap()).unwrap();
            let metrics = ["first", "second"].map(|name| create_metric(name, "xy", 8));
            metadata.register_metrics(metrics.into()).unwrap();
            let metric = create_metric("other", attribute_names, max_bytes).with_schedule("fast");
            let result = metadata.register_metrics(vec![metric.unwrap()]);
            let message = result.err().unwrap_or("accepted".into());
            assert!(message.contains(expected), "{attribute_names}: {message}");
        }
    }

    #[test]
    fn first_epoch_is_that_of_the_first_registration() {
        let metric = Metric::new("theme", 50, vec![Attribute::new("a", 1)]).unwrap();
        let mut metadata = create_metadata(3, None).unwrap();
        for epoch in [Epoch::new(4), Epoch::new(6)] {
            metadata.time_ms = metadata.settings.schedule.start_ms(epoch);
            metadata.register_metrics(vec![metric.clone()]).unwrap();
            assert_eq!(
                metadata.metric_records[&metric.id()].first_epoch,
                Epoch::new(4)
            );
        }
    }
}
