//! What a view states about a value, in a form that all views share, and its comparison with the truth.

use serde_json::Value;

use crate::Case;
use crate::model::{Query, THRESHOLD, Truth};

/// Inclusive bounds. An unknown one is infinite.
#[derive(Clone, Copy, Debug)]
pub struct Bounds(pub f64, pub f64);

impl Bounds {
    pub const UNKNOWN: Self = Self(f64::NEG_INFINITY, f64::INFINITY);

    pub fn from_json(min: &Value, max: &Value) -> Self {
        Self(
            min.as_f64().unwrap_or(Self::UNKNOWN.0),
            max.as_f64().unwrap_or(Self::UNKNOWN.1),
        )
    }

    pub fn from_interval(interval: &Value) -> Self {
        Self::from_json(&interval["min"], &interval["max"])
    }

    /// The NaN of an empty selection has no truth to contradict.
    #[track_caller]
    pub fn assert_contains(self, truth: f64, context: impl std::fmt::Display) {
        let is_contained = self.0 - 1e-9 <= truth && truth <= self.1 + 1e-9;
        assert!(
            is_contained || truth.is_nan(),
            "{truth} is outside of {self:?}: {context}"
        );
    }
}

#[derive(Debug)]
pub struct Claim {
    pub is_published: bool,
    pub clients: Bounds,
    /// The lower bound is the published count, unless the view omits it.
    pub reports: Bounds,
    pub share: Bounds,
}

impl Claim {
    /// `figures` is an object of the API or a row of an export.
    pub fn from_figures(figures: &Value) -> Self {
        let bound_count = |name: &str| match figures["is_lower_bound"] == true {
            true => Bounds::from_json(&figures[name], &Value::Null),
            false => Bounds::from_json(&figures[name], &figures[name]),
        };
        let find_bounds = |name: &str| match figures.get(name) {
            Some(interval) => Some(Bounds::from_interval(interval)),
            None => Some(Bounds::from_json(
                figures.get(format!("min_{name}"))?,
                &figures[format!("max_{name}")],
            )),
        };
        Self {
            is_published: true,
            clients: find_bounds("distinct_clients").unwrap_or_else(|| bound_count("clients")),
            reports: bound_count("reports"),
            share: find_bounds("share").unwrap_or(Bounds::UNKNOWN),
        }
    }

    /// `list` is a page or a point of a trend, and `figures` is null if the value is not published.
    pub fn from_list(list: &Value, figures: &Value) -> Self {
        if !figures.is_null() {
            return Self::from_figures(figures);
        }
        let max_clients = match list["absence"].as_str().unwrap() {
            "below_threshold" => THRESHOLD as f64 - 1.0,
            "not_collected" => 0.0,
            _ => f64::INFINITY,
        };
        Self::from_absence(
            max_clients,
            Bounds::from_interval(&list["unpublished_share"]),
        )
    }

    pub fn from_absence(max_clients: f64, share: Bounds) -> Self {
        Self {
            is_published: false,
            clients: Bounds(0.0, max_clients),
            reports: Bounds::UNKNOWN,
            share,
        }
    }
}

impl Case<'_> {
    /// `version_indexes` are those that the view includes.
    #[track_caller]
    pub fn check_claim(
        &mut self,
        view: &str,
        query: &Query,
        version_indexes: &[usize],
        value: &str,
        mut claim: Claim,
    ) {
        let (model, value_query) = (self.model, query.select_value(&query.attribute, value));
        let [truth, total] =
            [&value_query, query].map(|own| model.compute_truth(own, version_indexes));
        let context = format!("{view} of {value} in epoch {}: {claim:?}", query.epoch);
        if !(version_indexes.iter()).all(|&index| model.has_true_lower_bounds(index, query.epoch)) {
            claim.clients.0 = 0.0;
        }
        claim
            .clients
            .assert_contains(truth.clients as f64, &context);
        claim
            .reports
            .assert_contains(truth.reports as f64, &context);
        claim
            .share
            .assert_contains(truth.reports as f64 / total.reports as f64, &context);

        let count_visible = |&index: &usize| model.count_visible_reports(&value_query, index);
        let own_count = count_visible(&query.version_index);
        let visible_count: u64 = version_indexes.iter().map(count_visible).sum();
        // An earlier version's row with the same labels may mean something else.
        assert!(claim.is_published || own_count == 0, "{context}");
        assert!(!claim.is_published || visible_count > 0, "{context}");
        if claim.reports.0.is_finite() {
            Bounds(own_count as f64, visible_count as f64)
                .assert_contains(claim.reports.0, &context);
        }
        self.record_check("joined count", claim.reports.0 > own_count as f64);
        self.record_check("exact count", claim.reports.1.is_finite());
        self.record_check(
            "inexact count",
            claim.is_published && truth.reports > visible_count,
        );
        self.record_check("narrow share", claim.share.1 - claim.share.0 < 0.1);
        self.record_check(
            "hidden value",
            !claim.is_published && truth.clients > 10 * THRESHOLD,
        );
    }

    /// `statistics` has `mean` and `quantiles`, or is null.
    pub fn check_statistics(&mut self, statistics: &Value, truth: &Truth) {
        Bounds::from_interval(&statistics["mean"])
            .assert_contains(truth.compute_mean(), statistics);
        let quantiles = statistics["quantiles"].as_array().into_iter().flatten();
        for quantile in quantiles.filter(|_| truth.reports > 0) {
            let rank = (truth.reports * quantile["percent"].as_u64().unwrap()).div_ceil(100);
            let Bounds(start, end) = Bounds::from_json(&quantile["at_least"], &quantile["below"]);
            Bounds(start, end - 1.0)
                .assert_contains(truth.scores[rank as usize - 1] as f64, quantile);
        }
        self.record_check(
            "negative mean",
            statistics["mean"]["max"]
                .as_f64()
                .is_some_and(|max| max < 0.0),
        );
    }

    pub fn list_values(&self) -> Vec<String> {
        self.model.versions[self.query.version_index].list_values(&self.query.attribute)
    }

    pub fn get_finality(&self) -> &'static str {
        self.model.finalities[&self.query.epoch]
    }
}

/// Returns the word for the counts of a page, a point or a comparison.
pub fn read_finality(document: &Value) -> &'static str {
    match (document["state"] == "closed", document["is_stale"] == true) {
        _ if document["is_incomplete"] == true => "incomplete",
        (false, _) => "provisional",
        (true, true) => "unconfirmed",
        (true, false) => "final",
    }
}
