//! How many of a period's clients have reported its totals, which they can do only in the next epoch.

use asterism_shard::row_key;

use crate::TokenScope;
use crate::documents::{ClientBounds, Interval, ReturnRate};
use crate::ranking::Selection;
use crate::scan::sum_rows;
use crate::source::{EpochSource, MetricSource};
use crate::versions::is_common_value;

/// Compares `returned_clients` with the clients of the metric's `population` in the measured epoch.
/// Returns `None` if those are unknown for `selection`, or if `scope` does not permit them. It blocks.
pub fn read_return_rate(
    source: &MetricSource,
    scope: &TokenScope,
    selection: &Selection,
    returned_clients: ClientBounds,
) -> Option<ReturnRate> {
    let name = source.get_record().annotations.population.as_ref()?;
    let epoch = source.epoch.open_previous()?;
    scope.check_metric(name).ok()?;
    scope.check_epoch(&epoch.summary).ok()?;
    let population = epoch.select_metric(name).ok()?;
    let Selection {
        prefix, filters, ..
    } = selection;
    // A fallback covers other clients if the other labels differ.
    let has_same_prefix = prefix.iter().enumerate().all(|(index, value)| {
        let own = &source.metric().attributes()[index];
        (population.metric().attributes().get(index)).is_some_and(|other| {
            own.name == other.name
                && is_common_value([own, other], value)
                && own.is_numeric() == other.is_numeric()
        })
    });
    let is_incomplete = |epoch: &EpochSource| epoch.summary.is_incomplete;
    if !has_same_prefix
        || !filters.is_empty()
        || is_incomplete(&epoch)
        || is_incomplete(&source.epoch)
    {
        return None;
    }
    let population_clients = match prefix.len() {
        0 => (futures::executor::block_on(population.read_reports()).ok()??).accepted,
        depth => {
            let keys = row_key::build_descendant_range(population.metric_index, depth, prefix);
            sum_rows(&epoch, keys).ok()??.clients
        }
    };
    let divide = |count: u64| count as f64 / population_clients as f64;
    (population_clients > 0).then(|| ReturnRate {
        population: name.clone(),
        population_clients,
        returned_clients,
        rate: Interval {
            min: divide(returned_clients.min),
            max: divide(
                returned_clients
                    .max
                    .unwrap_or(population_clients.max(returned_clients.min)),
            ),
        },
    })
}
