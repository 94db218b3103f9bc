//! The attributes of the reference metrics, and the packed form of their values.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::LazyLock;

use asterism_protocol::{
    Attribute, DEFAULT_MAX_BYTES, DEFAULT_THRESHOLD, Metric, MetricError, Mode,
};

use super::catalog;

const INSTALL_AGES: &str = "0-1d 2-7d 8-30d 31-90d 91-180d 181-365d 1-2y 2y+";
const LANGUAGES: &str = "en es pt de fr ja ru it pl nl tr ko zh id vi ar hi sv cs uk";
const COUNTRIES: &str = "US MX BR DE FR JP IN GB CA ES IT PL NL TR KR ID VN AU AR CO PH SE CZ UA \
                         CH AT BE PT CL PE TH MY ZA NG EG RO HU GR DK FI NO NZ";

const DEPTH_SHIFT: u32 = 52;
const METRIC_SHIFT: u32 = 55;
/// An attribute with more values stays text in an enumerated schema.
const MAX_ENUMERATION_COUNT: u64 = 256;

/// The largest number of attributes in a schema.
pub(crate) const MAX_DEPTH: usize = 8;

/// Each array has the schema with text attributes, and then the one with enumerations.
pub(super) static GIRASOL_SCHEMAS: LazyLock<[Schema; 2]> =
    LazyLock::new(|| Schema::create_variants("girasol", 25, list_girasol_domains));
pub(super) static DEEP_SCHEMAS: LazyLock<[Schema; 2]> =
    LazyLock::new(|| Schema::create_variants("deep", 175, list_deep_domains));

pub(super) static CATALOG_SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let create_metric = |index, attributes: &[Attribute]| {
        let mut attributes = attributes[..catalog::get_depth(index)].to_vec();
        let schedule_name = catalog::get_schedule_name(index);
        // A cluster refuses equal attributes on two schedules.
        attributes[0].name = format!("{}_answer", schedule_name.unwrap_or("weekly"));
        let metric = Metric::new(
            format!("catalog.m{index:03}"),
            DEFAULT_THRESHOLD,
            attributes,
        )?;
        match schedule_name {
            Some(name) => metric.with_schedule(name),
            None => metric.with_mode(Mode::SingleValue),
        }
    };
    Schema::new(
        catalog::METRIC_COUNT,
        list_deep_domains(),
        true,
        create_metric,
    )
});

fn list_girasol_domains() -> Vec<(&'static str, Domain)> {
    let locales = COUNTRIES.split(' ').take(10).flat_map(|country| {
        LANGUAGES
            .split(' ')
            .map(move |language| format!("{language}-{country}"))
    });
    vec![
        ("install_age", Domain::from_words(INSTALL_AGES)),
        ("locale", Domain::Labels(locales.collect())),
        ("value", Domain::Ranks(1 << 41)),
    ]
}

fn list_deep_domains() -> Vec<(&'static str, Domain)> {
    vec![
        ("answer", Domain::Ranks(8)),
        (
            "version",
            Domain::Labels((0..24).map(|age| format!("v{}", 140 - age)).collect()),
        ),
        (
            "install_year",
            Domain::from_words("2026 2025 2024 2023 2022 2021 2020 2019"),
        ),
        ("channel", Domain::from_words("release beta nightly")),
        (
            "platform",
            Domain::from_words("windows android macos ios linux chromeos"),
        ),
        ("country", Domain::from_words(COUNTRIES)),
        ("install_week", Domain::Ranks(52)),
        ("locale", Domain::from_words(LANGUAGES)),
    ]
}

/// One value index per attribute, as bit fields with the first attribute in the lowest bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PackedValues(u64);

impl PackedValues {
    /// Returns a key in whose order the measurements with any common prefix are adjacent.
    pub fn to_sort_key(self, metric_index: usize) -> u64 {
        (self.0 << (u64::BITS - METRIC_SHIFT) | metric_index as u64).reverse_bits()
    }
}

/// A metric index, a depth minus 1, and the values down to that depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Prefix(pub u64);

impl Prefix {
    pub fn metric_index(self) -> usize {
        (self.0 >> METRIC_SHIFT) as usize
    }

    pub fn depth(self) -> usize {
        (self.0 >> DEPTH_SHIFT) as usize % MAX_DEPTH + 1
    }
}

/// A family of metrics whose attributes are the leading ones of one list.
#[derive(Debug)]
pub(crate) struct Schema {
    pub metrics: Vec<Metric>,
    /// The schedules of the metrics. The first is `None`, the default one.
    pub schedule_names: Vec<Option<String>>,
    domains: Vec<Domain>,
    /// The start of each attribute's bit field, followed by the end of the last.
    bit_offsets: Vec<u32>,
}

impl Schema {
    fn create_variants(
        name: &str,
        metric_count: usize,
        list_domains: fn() -> Vec<(&'static str, Domain)>,
    ) -> [Self; 2] {
        let digit_count = metric_count.ilog10() as usize + 1;
        [("", false), ("_enumerated", true)].map(|(suffix, is_enumerated)| {
            Self::new(
                metric_count,
                list_domains(),
                is_enumerated,
                |index, attributes| {
                    let name = format!("{name}{suffix}.m{index:0digit_count$}");
                    Metric::new(name, DEFAULT_THRESHOLD, attributes.to_vec())
                },
            )
        })
    }

    fn new(
        metric_count: usize,
        domains: Vec<(&str, Domain)>,
        is_enumerated: bool,
        create_metric: impl Fn(usize, &[Attribute]) -> Result<Metric, MetricError>,
    ) -> Self {
        let (attributes, domains): (Vec<_>, Vec<_>) = domains
            .into_iter()
            .map(|(name, domain)| (domain.create_attribute(name, is_enumerated), domain))
            .unzip();
        let metrics: Vec<_> = (0..metric_count)
            .map(|index| create_metric(index, &attributes))
            .collect::<Result<_, _>>()
            .expect("the reference metrics are within the protocol's limits");
        let mut bit_offsets = vec![0];
        for (index, domain) in domains.iter().enumerate() {
            bit_offsets.push(bit_offsets[index] + domain.value_count().next_power_of_two().ilog2());
        }
        assert!(domains.len() <= MAX_DEPTH && bit_offsets[domains.len()] <= DEPTH_SHIFT);
        let names = metrics
            .iter()
            .map(|metric| metric.schedule().map(str::to_owned));
        Self {
            schedule_names: Vec::from_iter(BTreeSet::from_iter(names)),
            metrics,
            domains,
            bit_offsets,
        }
    }

    /// Returns the attribute count of the first metric, which no other exceeds.
    pub fn max_depth(&self) -> usize {
        self.domains.len()
    }

    #[inline]
    pub fn get_depth(&self, metric_index: usize) -> usize {
        self.metrics[metric_index].attributes().len()
    }

    /// Returns the index in `schedule_names` of the metric's schedule.
    pub fn get_schedule_index(&self, metric_index: usize) -> usize {
        let name = self.metrics[metric_index].schedule();
        (self
            .schedule_names
            .iter()
            .position(|other| other.as_deref() == name))
        .expect("schedule_names has the schedule of each metric")
    }

    /// Returns the report size of the first metric, which no other exceeds.
    pub fn max_report_size_bytes(&self) -> usize {
        self.metrics[0].report_size_bytes()
    }

    #[inline]
    pub fn pack_values(&self, indexes: impl IntoIterator<Item = u64>) -> PackedValues {
        let fields = indexes.into_iter().zip(&self.bit_offsets);
        PackedValues(fields.map(|(index, offset)| index << offset).sum())
    }

    #[inline]
    pub fn get_prefix(&self, metric_index: usize, values: PackedValues, depth: usize) -> Prefix {
        let fields = values.0 & ((1 << self.bit_offsets[depth]) - 1);
        Prefix((metric_index as u64) << METRIC_SHIFT | (depth as u64 - 1) << DEPTH_SHIFT | fields)
    }

    /// Returns `prefix` without its last value, or `None` at depth 1.
    pub fn get_parent(&self, prefix: Prefix) -> Option<Prefix> {
        (prefix.depth() > 1).then(|| {
            self.get_prefix(
                prefix.metric_index(),
                PackedValues(prefix.0),
                prefix.depth() - 1,
            )
        })
    }

    /// Returns the strings that clients report for `prefix`.
    pub fn format_prefix(&self, prefix: Prefix) -> Vec<Cow<'_, str>> {
        (0..prefix.depth())
            .map(|layer_index| self.format_value(prefix, layer_index))
            .collect()
    }

    pub fn format_value(&self, prefix: Prefix, layer_index: usize) -> Cow<'_, str> {
        let fields = prefix.0 & ((1 << self.bit_offsets[layer_index + 1]) - 1);
        self.domains[layer_index].format_value(fields >> self.bit_offsets[layer_index])
    }

    /// Inverts `format_prefix`. Returns `None` for values that no workload generates.
    pub fn parse_prefix(&self, metric_index: usize, values: &[impl AsRef<str>]) -> Option<Prefix> {
        if !(1..=self.get_depth(metric_index)).contains(&values.len()) {
            return None;
        }
        let indexes = self.domains.iter().zip(values);
        let indexes: Option<Vec<_>> = indexes
            .map(|(domain, value)| domain.parse_value(value.as_ref()))
            .collect();
        Some(self.get_prefix(metric_index, self.pack_values(indexes?), values.len()))
    }
}

/// The values of one attribute, in rank order.
#[derive(Debug)]
enum Domain {
    Labels(Vec<String>),
    /// The decimal numbers from 1 to the given count.
    Ranks(u64),
}

impl Domain {
    fn from_words(words: &str) -> Self {
        Self::Labels(words.split(' ').map(str::to_owned).collect())
    }

    fn create_attribute(&self, name: &str, is_enumerated: bool) -> Attribute {
        if is_enumerated && self.value_count() <= MAX_ENUMERATION_COUNT {
            let labels = (0..self.value_count()).map(|index| self.format_value(index));
            return Attribute::from_values(name, labels);
        }
        Attribute::new(name, DEFAULT_MAX_BYTES)
    }

    fn value_count(&self) -> u64 {
        match self {
            Self::Labels(labels) => labels.len() as u64,
            Self::Ranks(count) => *count,
        }
    }

    fn format_value(&self, index: u64) -> Cow<'_, str> {
        match self {
            Self::Labels(labels) => Cow::Borrowed(&labels[index as usize]),
            Self::Ranks(_) => Cow::Owned((index + 1).to_string()),
        }
    }

    fn parse_value(&self, value: &str) -> Option<u64> {
        match self {
            Self::Labels(labels) => Some(labels.iter().position(|label| label == value)? as u64),
            Self::Ranks(count) => {
                let index = value.parse::<u64>().ok()?.checked_sub(1)?;
                (index < *count && self.format_value(index) == value).then_some(index)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn domains_have_the_documented_sizes() {
        let list_sizes = |schema: &Schema| {
            schema
                .domains
                .iter()
                .map(Domain::value_count)
                .collect::<Vec<_>>()
        };
        assert_eq!(list_sizes(&GIRASOL_SCHEMAS[0])[..2], [8, 200]);
        assert_eq!(list_sizes(&DEEP_SCHEMAS[0]), [8, 24, 8, 3, 6, 42, 52, 20]);
    }

    #[test]
    fn text_definitions_keep_their_names_and_enumerations_shrink_the_reports() {
        let describe =
            |schema: &'static Schema| (schema.metrics[7].name(), schema.max_report_size_bytes());
        assert_eq!(
            GIRASOL_SCHEMAS.each_ref().map(describe),
            [("girasol.m07", 315), ("girasol_enumerated.m07", 222)]
        );
        assert_eq!(
            DEEP_SCHEMAS.each_ref().map(describe),
            [("deep.m007", 795), ("deep_enumerated.m007", 467)]
        );
    }

    #[test]
    fn only_canonical_values_parse() {
        let schema = &GIRASOL_SCHEMAS[0];
        let values = ["8-30d", "es-MX", "1099511627776"];
        let prefix = schema.parse_prefix(24, &values).unwrap();
        assert_eq!((prefix.metric_index(), prefix.depth()), (24, 3));
        assert_eq!(schema.format_prefix(prefix), values);
        for rank in ["0", "01", "+1", "", "99999999999999"] {
            assert_eq!(schema.parse_prefix(0, &["8-30d", "es-MX", rank]), None);
        }
        assert_eq!(schema.parse_prefix(0, &["8-30d", "es-MX", "1", "1"]), None);
    }
}
