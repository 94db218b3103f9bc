//! The parameters `prefix`, `filter` and `attribute`, which select the rows of a query.

use std::collections::{BTreeMap, BTreeSet};

use asterism_http::Problem;
use asterism_protocol::Metric;

use super::parameters::{Parameters, build_bad_request, validate_value};
use crate::ranking::Selection;

/// Each scanned row is compared with every filter value.
const MAX_FILTER_COUNT: usize = 64;

/// Without `attribute`, lists the first attribute after the prefix that has no filter, or else the last.
pub fn take_selection(
    parameters: &mut Parameters,
    metric: &Metric,
    attribute: Option<String>,
) -> Result<Selection, Problem> {
    let attribute_count = metric.attributes().len();
    let prefix = parameters.take_prefix(&metric.attributes()[..attribute_count - 1])?;
    let texts = parameters.take_list("filter");
    if texts.len() > MAX_FILTER_COUNT {
        return Err(build_bad_request(format!(
            "parameter filter has {} values, expected at most {MAX_FILTER_COUNT}",
            texts.len()
        )));
    }
    let mut filters = BTreeMap::<_, BTreeSet<_>>::new();
    for text in texts {
        let (name, value) = text.split_once('=').ok_or_else(|| {
            build_bad_request(format!(
                "parameter filter is {text:?}, expected ATTRIBUTE=VALUE"
            ))
        })?;
        let depth = find_depth(metric, prefix.len(), "filter", name)?;
        validate_value("filter", &metric.attributes()[depth - 1], value)?;
        filters.entry(depth).or_default().insert(value.to_owned());
    }
    let depth = match attribute {
        Some(name) => find_depth(metric, prefix.len(), "attribute", &name)?,
        None => (prefix.len() + 1..attribute_count)
            .find(|depth| !filters.contains_key(depth))
            .unwrap_or(attribute_count),
    };
    let mut selection = Selection {
        prefix,
        depth,
        filters,
    };
    selection.extend_prefix();
    Ok(selection)
}

/// Takes the parameter `by`, the attribute whose values divide the selection into groups.
pub fn take_group_depth(
    parameters: &mut Parameters,
    metric: &Metric,
    selection: &Selection,
) -> Result<Option<usize>, Problem> {
    let Some(name) = parameters.take_value::<String>("by")? else {
        return Ok(None);
    };
    let depth = find_depth(metric, selection.prefix.len(), "by", &name)?;
    if depth == selection.depth || selection.filters.contains_key(&depth) {
        return Err(build_bad_request(format!(
            "parameter by is {name:?}, expected an attribute that is neither listed nor filtered"
        )));
    }
    Ok(Some(depth))
}

/// Returns the depth of the attribute `name`, which `parameter` has.
fn find_depth(
    metric: &Metric,
    prefix_length: usize,
    parameter: &str,
    name: &str,
) -> Result<usize, Problem> {
    let attributes = metric.attributes()[prefix_length..].iter();
    let names = Vec::from_iter(attributes.map(|attribute| attribute.name.as_str()));
    let index = names
        .iter()
        .position(|&other| other == name)
        .ok_or_else(|| {
            build_bad_request(format!(
                "parameter {parameter} is {name:?}, expected an attribute after the prefix: {}",
                names.join(", ")
            ))
        })?;
    Ok(prefix_length + index + 1)
}
