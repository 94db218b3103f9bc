//! Tables, progress bars and other terminal output.

use std::fmt::Display;
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use asterism_deployment::escape_control_characters;
pub use asterism_query::documents::format_time;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Writes a line to standard output. Unlike `println!`, it does not panic on a closed pipe.
pub fn print_line(text: impl Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

/// Writes `document` to standard output as indented JSON.
pub fn print_json(document: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(document)?)
}

/// Aligns `rows` below `header`, and escapes control characters in every cell.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    for row in rows {
        table.add_row(row.map(|cell| escape_control_characters(&cell)));
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Returns the table cell of a reported value. So that distinct values look distinct, it escapes
/// backslashes, control and invisible characters, and the outer spaces.
pub fn escape_value(text: &str) -> String {
    let escaped = text.escape_debug().to_string();
    let mut escaped = escaped.replace(r"\'", "'").replace(r#"\""#, "\"");
    if escaped.ends_with(' ') {
        escaped.replace_range(escaped.len() - 1.., r"\u{20}");
    }
    if escaped.starts_with(' ') {
        escaped.replace_range(..1, r"\u{20}");
    }
    escaped
}

/// Joins `items` with commas.
pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    items.join(", ")
}

/// Returns a bar on standard error that is hidden without a terminal and cleared when dropped.
pub fn create_progress_bar(total_count: u64, unit: &str) -> ProgressBar {
    let template = format!("{{bar:32}} {{human_pos}}/{{human_len}} {unit}, {{eta}} remaining");
    apply_template(ProgressBar::new(total_count), &template)
}

/// Returns the equivalent of [`create_progress_bar`] for work of unknown size. `template` has the
/// syntax of `indicatif`.
pub fn create_spinner(template: &str) -> ProgressBar {
    apply_template(
        ProgressBar::new_spinner(),
        &format!("{{spinner}} {template}"),
    )
}

fn apply_template(bar: ProgressBar, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("templates are constants");
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_cells_cannot_control_the_terminal() {
        let rows = [["\u{1b}[2J\n\u{202e}".to_owned(), "é".to_owned()]];
        let table = format_table(["value", "note"], rows);
        assert_eq!(table.lines().last(), Some(r"\u{1b}[2J\n\u{202e}  é"));
    }

    #[test]
    fn distinct_values_have_distinct_table_cells() {
        for (value, expected) in [
            ("a\n", r"a\n"),
            (r"a\n", r"a\\n"),
            (" a b ", r"\u{20}a b\u{20}"),
            (" ", r"\u{20}"),
            ("a\u{200b}\u{a0}", r"a\u{200b}\u{a0}"),
            (r#""it's" \'"#, r#""it's" \\'"#),
            ("हिन्दी 日本語 ≥ █", "हिन्दी 日本語 ≥ █"),
        ] {
            let table = format_table(["value"], [[escape_value(value)]]);
            assert_eq!(table.lines().last(), Some(expected));
        }
    }
}
