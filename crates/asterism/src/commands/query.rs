//! `query`: the values below a prefix, by descending client count, or in order if they are numeric.

use anyhow::{Result, ensure};
use asterism_query::documents::{Absence, Figures, Finality, ReturnRate, Statistics, ValuesPage};
use clap::Args;

use super::DirectoryArgument;
use super::figures::{
    MEAN_DEFINITION, ROW_SUM_DEFINITION, SHARE_DEFINITION, describe_measured_period, format_bounds,
    format_counts, format_mean, format_row_sum, format_share, name_count_columns,
};
use super::selection::RowSelection;
use crate::operator_client::OperatorClient;
use crate::terminal::{escape_value, format_table, print_json, print_line};

const MAX_BAR_WIDTH: u64 = 30;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    selection: RowSelection,
    /// Break down by this attribute, summed over those before it [default: the next attribute]
    #[arg(long, value_name = "NAME")]
    attribute: Option<String>,
    /// List only the values that contain this text.
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Maximum number of values. A histogram always has all of its buckets.
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,
    /// Continue after the page that printed this cursor.
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Print the response of the operator API instead of a table.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = OperatorClient::load(&arguments.cluster.directory)?;
    let resource = if arguments.attribute.is_some() {
        "breakdown"
    } else {
        "values"
    };
    let (epoch, path) = arguments.selection.resolve_path(&client, resource).await?;
    let is_filtered = arguments.search.is_some() || arguments.cursor.is_some();
    let mut query = arguments.selection.build_query();
    query.push(("limit", arguments.limit.to_string()));
    query.extend(arguments.attribute.map(|name| ("attribute", name)));
    query.extend(arguments.search.map(|text| ("search", text)));
    query.extend(arguments.cursor.map(|cursor| ("cursor", cursor)));
    let is_stale = |page: &ValuesPage| page.is_stale;
    let page = client.get_confirmed_json(&path, &query, is_stale).await?;
    if arguments.json {
        print_json(&page)?;
    }
    ensure!(
        !page.is_reordered,
        "the values were reordered since the page that printed --cursor, and the node does not \
         have that list, so some would be on no page; start again without --cursor, with a higher \
         --limit, or use `asterism export`"
    );
    if arguments.json {
        return Ok(());
    }

    let histogram = page
        .histogram
        .as_ref()
        .filter(|_| !is_filtered && page.value_count > 0);
    let rows = match histogram {
        Some(histogram) => Vec::from_iter(
            histogram
                .buckets
                .iter()
                .map(|row| (&*row.value, row.figures)),
        ),
        None => Vec::from_iter(
            page.values
                .iter()
                .map(|row| (&*row.value, Some(row.figures))),
        ),
    };
    print_values(&page, &rows, histogram.is_some())?;
    let statistics = histogram.map(|histogram| &histogram.statistics);
    let statistics = statistics.filter(|statistics| !statistics.quantiles.is_empty());
    if let Some(statistics) = statistics {
        print_statistics(statistics)?;
    }
    let finality = Finality::new(page.state, page.is_incomplete, page.is_stale);
    eprintln!(
        "\n{} of {} published values. The counts of epoch {epoch} are {finality}.",
        rows.iter().filter(|(_, figures)| figures.is_some()).count(),
        page.match_count
    );
    if let Some(measured) = page.measured {
        eprintln!("{}", describe_measured_period(measured));
        eprintln!("{}", describe_return_rate(page.return_rate.as_ref()));
    }
    if page.absence == Absence::NotCollected {
        eprintln!("The metric was not collected in this epoch.");
        return Ok(());
    }
    if page.is_lower_bound && !page.is_incomplete && !page.values.is_empty() {
        eprintln!("≥ marks a lower bound: sealed reports may have the same value.");
    }
    if has_row_sums(&page) {
        eprintln!("{ROW_SUM_DEFINITION}");
    }
    if statistics.is_some() {
        eprintln!("{MEAN_DEFINITION}");
    }
    describe_selection(&page).for_each(|text| eprintln!("{text}"));
    if let Some(reports) = page.metric_reports {
        let sign = if page.is_incomplete { "≥" } else { "" };
        eprintln!(
            "The metric has {sign}{} accepted reports: {sign}{} counted, {sign}{} sealed at the first attribute, {sign}{} invalid.",
            reports.accepted, reports.counted, reports.sealed, reports.invalid
        );
    }
    if let Some(text) = describe_coverage(&page) {
        eprintln!("{text}");
    }
    if let Some(cursor) = page.next_cursor.as_ref().filter(|_| histogram.is_none()) {
        eprintln!("Next page: --cursor {cursor}");
    }
    Ok(())
}

fn print_values(page: &ValuesPage, rows: &[(&str, Option<Figures>)], has_bars: bool) -> Result<()> {
    let get_reports =
        |figures: Option<Figures>| figures.map_or(0, |figures| figures.counts.reports);
    let max_reports = rows.iter().map(|row| get_reports(row.1)).fold(1, u64::max);
    let rows = rows.iter().map(|&(value, figures)| {
        let [first, second] = match figures {
            Some(figures) => format_counts(figures, page.is_lower_bound),
            None => ["-", "-"].map(str::to_owned),
        };
        let share = format_share(figures.map_or(page.unpublished_share, |figures| figures.share));
        let bar_width = (get_reports(figures) * MAX_BAR_WIDTH).div_ceil(max_reports);
        let bar = "█".repeat(if has_bars { bar_width as usize } else { 0 });
        [
            escape_value(value),
            first,
            second,
            share,
            format_row_sum(figures),
            bar,
        ]
    });
    let is_sampled = page.values.iter().any(|row| row.figures.estimate.is_some());
    let [first, second] = name_count_columns(is_sampled);
    let row_sum = if has_row_sums(page) { "row sum" } else { "" };
    print_line(format_table(
        [&page.attribute, first, second, "share", row_sum, ""],
        rows,
    ))
}

fn describe_return_rate(rate: Option<&ReturnRate>) -> String {
    let Some(rate) = rate else {
        return "Clients that did not return in this epoch are missing. Their number needs a readable \
                `population` metric that has the prefix."
            .into();
    };
    format!(
        "{} clients reported a total, and {} counted {} in that period: a return rate of {}.",
        format_bounds(rate.returned_clients),
        rate.population,
        rate.population_clients,
        format_share(Some(rate.rate))
    )
}

fn has_row_sums(page: &ValuesPage) -> bool {
    (page.values.iter()).any(|row| row.figures.distinct_clients.is_some())
}

fn print_statistics(Statistics { quantiles, mean }: &Statistics) -> Result<()> {
    let format_bound =
        |bound: Option<i64>| bound.map_or("unbounded".into(), |bound| bound.to_string());
    let rows = quantiles.iter().map(|quantile| {
        [
            format!("p{}", quantile.percent),
            format_bound(quantile.at_least),
            format_bound(quantile.below),
        ]
    });
    let table = format_table(["quantile", "at least", "below"], rows);
    print_line(format_args!("\n{table}\n\nmean: {}", format_mean(*mean)))
}

fn describe_selection(page: &ValuesPage) -> impl Iterator<Item = String> {
    let matching = page.matching.map(|matching| {
        let [clients, reports] = [matching.clients, matching.reports].map(format_bounds);
        format!("The filters match {reports} reports of {clients} clients.")
    });
    let has_bounds = has_row_sums(page) || matching.is_some();
    let constancy = page
        .constancy
        .as_ref()
        .filter(|constancy| has_bounds || constancy.is_contradicted);
    let constancy = constancy.map(|constancy| {
        let names = constancy.attributes.join(", ");
        match constancy.is_contradicted {
            true => format!(
                "Clients have changed {names} within the epoch, so constant_attributes is ignored."
            ),
            false => format!(
                "The lower bounds of clients assume that none changed {names} within the epoch."
            ),
        }
    });
    let hidden_rows = page.has_hidden_rows.then(|| {
        "An administrator has hidden rows, which may be among these. They count as sealed."
            .to_owned()
    });
    [matching, constancy, hidden_rows].into_iter().flatten()
}

fn describe_coverage(page: &ValuesPage) -> Option<String> {
    if page.parent.is_none() && !page.prefix.is_empty() {
        return Some("The prefix is not published, so its count is unknown, not zero.".into());
    }
    let coverage = page.coverage?;
    let is_lower_bound = page.max_coverage > page.coverage;
    // Rounding down keeps a bound true, and never turns a partial coverage into 100%.
    Some(format!(
        "Published values cover {}{:.1}% of the reports; any others are sealed.\n{SHARE_DEFINITION}",
        if is_lower_bound { "at least " } else { "" },
        (coverage * 1000.0).floor() / 10.0
    ))
}
