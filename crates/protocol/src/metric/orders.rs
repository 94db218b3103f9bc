//! Further attribute orders of a metric.
//!
//! An order is an ordinary metric with some of another metric's attributes, and the name
//! `METRIC.by.ATTRIBUTE.ATTRIBUTE`. The two definitions alone establish the relation, so no message or
//! stored format has it, and whatever lacks the concept treats an order like any other metric.

use super::{Definition, Metric, MetricError};
use crate::Mode;

const ORDER_INFIX: &str = ".by.";

/// A further attribute order of a metric.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttributeOrder<'a> {
    /// The metric that has the order's reports.
    pub metric: &'a Metric,
    /// For each of its attributes, the index in the first order.
    pub attribute_indexes: Vec<usize>,
}

impl AttributeOrder<'_> {
    /// Returns the order's part of a measurement, whose `values` are in the first order.
    pub fn select_values<T: Clone>(&self, values: &[T]) -> Vec<T> {
        let indexes = self.attribute_indexes.iter();
        indexes.map(|&index| values[index].clone()).collect()
    }
}

impl Metric {
    /// Returns the metric that reports this one's measurements with only `attribute_names`, in that order.
    pub fn derive_order(&self, attribute_names: &[impl AsRef<str>]) -> Result<Self, OrderError> {
        if self.mode() == Mode::DifferentiallyPrivate {
            return Err(OrderError::Private);
        }
        let names = Vec::from_iter(attribute_names.iter().map(AsRef::as_ref));
        let find_attribute = |&name: &&str| {
            let attribute = self.attributes().iter().find(|own| own.name == name);
            (attribute.cloned()).ok_or_else(|| OrderError::UnknownAttribute(name.into()))
        };
        let attributes: Vec<_> = names.iter().map(find_attribute).collect::<Result<_, _>>()?;
        if self.attributes().starts_with(&attributes) {
            return Err(OrderError::Prefix);
        }
        let order = Self::from_definition(Definition {
            name: format!("{}{ORDER_INFIX}{}", self.name(), names.join(".")),
            attributes,
            ..(*self.definition).clone()
        })?;
        match order.mode() == self.mode() {
            true => Ok(order),
            false => Err(OrderError::SingleTotal),
        }
    }

    /// Returns `other` as a further order of this metric, if it is one.
    pub fn match_order<'a>(&self, other: &'a Self) -> Option<AttributeOrder<'a>> {
        let suffix = (other.name().strip_prefix(self.name()))?.strip_prefix(ORDER_INFIX)?;
        let names = Vec::from_iter(other.attributes().iter().map(|own| own.name.as_str()));
        let get_options = |metric: &Self| (metric.threshold(), metric.mode(), metric.aggregate());
        let is_order = suffix == names.join(".")
            && self.mode() != Mode::DifferentiallyPrivate
            && get_options(self) == get_options(other)
            && (self.schedule(), self.layout()) == (other.schedule(), other.layout());
        let indexes = (other.attributes().iter())
            .map(|attribute| self.attributes().iter().position(|own| own == attribute));
        is_order.then_some(AttributeOrder {
            metric: other,
            attribute_indexes: indexes.collect::<Option<_>>()?,
        })
    }

    /// Iterates over the further orders of this metric among `metrics`.
    pub fn iterate_orders<'a>(
        &self,
        metrics: impl IntoIterator<Item = &'a Self>,
    ) -> impl Iterator<Item = AttributeOrder<'a>> {
        (metrics.into_iter()).filter_map(|other| self.match_order(other))
    }

    /// Returns the one of `metrics` of which this metric is a further order.
    pub fn find_first_order<'a>(&self, metrics: &'a [Self]) -> Option<&'a Self> {
        let metrics = self.name().contains(ORDER_INFIX).then_some(metrics)?;
        (metrics.iter()).find(|other| other.match_order(self).is_some())
    }
}

/// Reason why a metric cannot have an order.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// Each order would be another sample of the same value.
    #[error(
        "a differentially_private metric has only one order, because each further one would spend \
         its privacy budget again"
    )]
    Private,
    /// The metric lacks an attribute.
    #[error("the metric has no attribute {0:?}")]
    UnknownAttribute(String),
    /// The order would publish no further row.
    #[error("the metric's attributes already start with these, so the order would add nothing")]
    Prefix,
    /// One attribute implies one total per epoch.
    #[error("an order of an aggregate with several totals per epoch needs at least 2 attributes")]
    SingleTotal,
    /// The order's definition is invalid, for example because its name is too long.
    #[error(transparent)]
    Definition(#[from] MetricError),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Aggregate, Attribute};

    fn create_metric(name: &str, threshold: u16, attribute_names: &str) -> Metric {
        let attributes = (attribute_names.chars()).map(|name| Attribute::new(name.to_string(), 8));
        Metric::new(name, threshold, attributes.collect()).unwrap()
    }

    #[test]
    fn order_is_recognized_by_its_whole_definition() {
        let metric = create_metric("m", 50, "abc");
        let order = metric.derive_order(&["c", "a"]).unwrap();
        assert_eq!(order, create_metric("m.by.c.a", 50, "ca"));
        let values = metric
            .match_order(&order)
            .unwrap()
            .select_values(&[1, 2, 3]);
        assert_eq!(values, [3, 1]);
        let metrics = [order.clone(), metric.clone()];
        assert_eq!(order.find_first_order(&metrics), Some(&metric));
        for other in [
            create_metric("m.by.c.a", 51, "ca"),
            create_metric("m.by.c.a", 50, "ac"),
            create_metric("m.by.c.d", 50, "cd"),
            create_metric("n.by.c.a", 50, "ca"),
            order.clone().with_mode(Mode::SingleValue).unwrap(),
            order.clone().with_schedule("daily").unwrap(),
            order.clone().with_aggregate(Aggregate::Sum).unwrap(),
            order.clone().with_compact_layout().unwrap(),
        ] {
            assert_eq!(metric.match_order(&other), None, "{other:?}");
        }
        let [metric, order] =
            [metric, order].map(|own| own.with_mode(Mode::DifferentiallyPrivate).unwrap());
        assert_eq!(metric.match_order(&order), None);
    }

    #[test]
    fn invalid_order_is_refused_with_its_cause() {
        let metric = create_metric("m", 50, "abc");
        let private = metric.clone().with_mode(Mode::DifferentiallyPrivate);
        let counter = metric.clone().with_aggregate(Aggregate::Count).unwrap();
        for (metric, names, expected) in [
            (&private.unwrap(), &["b"][..], "privacy budget"),
            (&metric, &["d"], "no attribute \"d\""),
            (&metric, &["a", "b"], "add nothing"),
            (&metric, &[], "add nothing"),
            (&metric, &["b", "b"], "more than once"),
            (&counter, &["c"], "at least 2 attributes"),
        ] {
            let message = metric.derive_order(names).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
