//! The name of an exported file. Exports of different rows get different names, so that none replaces
//! another in a directory.

use aws_lc_rs::digest::{SHA256, digest};

use super::ExportOptions;
use crate::source::MetricSource;

/// With the longest metric name, a file name then stays below the usual limit of 255 bytes.
const MAX_SELECTION_BYTES: usize = 48;
const DIGEST_SIZE_BYTES: usize = 4;

/// Returns, for example, `usage-7-final-old-by-locale-lower-bounds.csv`. No character needs quoting.
pub fn format_file_name(source: &MetricSource, options: &ExportOptions) -> String {
    let get_name = |depth: usize| source.metric().attributes()[depth - 1].name.as_str();
    let breakdown = options.breakdown.as_ref();
    let prefix = breakdown.map_or(&options.prefix, |breakdown| &breakdown.selection.prefix);
    let depth = options.depth.map(|depth| depth.to_string());
    let mut parts = Vec::from_iter(prefix.iter().map(|value| Part::Text(value)));
    if let Some(depth) = &depth {
        parts.extend([Part::Keyword("depth"), Part::Text(depth)]);
    }
    if let Some(breakdown) = breakdown {
        let selection = &breakdown.selection;
        parts.extend([Part::Keyword("by"), Part::Text(get_name(selection.depth))]);
        for (&depth, values) in &selection.filters {
            parts.extend([Part::Keyword("where"), Part::Text(get_name(depth))]);
            parts.extend(values.iter().map(|value| Part::Text(value)));
        }
        if let Some(search) = &breakdown.search {
            parts.extend([Part::Keyword("search"), Part::Text(search.term())]);
        }
    }
    let summary = source.epoch.summary;
    format!(
        "{}-{}-{}{}{}.{}",
        source.metric().name(),
        summary.format_file_name(),
        summary.finality(),
        format_selection(&parts),
        match breakdown.is_some_and(|breakdown| breakdown.context.is_lower_bound) {
            true => "-lower-bounds",
            false => "",
        },
        options.format.extension()
    )
}

#[derive(serde::Serialize)]
enum Part<'a> {
    Keyword(&'a str),
    Text(&'a str),
}

/// Clients choose the values, so only characters that are safe in a header and a path remain. If the
/// result does not determine `parts`, even on a file system that ignores letter case, it ends with
/// their digest.
fn format_selection(parts: &[Part<'_>]) -> String {
    let is_safe = |character: char| character.is_ascii_alphanumeric() || character == '_';
    let (mut text, mut is_exact) = (String::new(), true);
    for part in parts {
        let (Part::Keyword(own) | Part::Text(own)) = *part;
        let words = own.split(|character| !is_safe(character));
        text.extend((words.filter(|word| !word.is_empty())).flat_map(|word| ["-", word]));
        is_exact &= matches!(part, Part::Keyword(_))
            || (!["", "by", "depth", "where", "search", "lower"].contains(&own)
                && (own.chars()).all(|symbol| is_safe(symbol) && !symbol.is_ascii_uppercase()));
    }
    if !is_exact || text.len() > MAX_SELECTION_BYTES {
        let encoded = postcard::to_stdvec(parts).expect("strings are serializable");
        text.truncate(MAX_SELECTION_BYTES);
        text += "-";
        text += &hex::encode(&digest(&SHA256, &encoded).as_ref()[..DIGEST_SIZE_BYTES]);
    }
    text
}
