//! `query`: the values below a prefix, by descending client count.

use anyhow::Result;
use asterism_cluster_api::EpochState;
use asterism_query::documents::ValuesPage;
use clap::Args;

use super::DirectoryArgument;
use super::selection::RowSelection;
use crate::operator_client::OperatorClient;
use crate::terminal::{format_table, print_json, print_line};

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
    /// Maximum number of values.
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
    let mut query = arguments.selection.build_query();
    query.push(("limit", arguments.limit.to_string()));
    query.extend(arguments.attribute.map(|name| ("attribute", name)));
    query.extend(arguments.search.map(|text| ("search", text)));
    query.extend(arguments.cursor.map(|cursor| ("cursor", cursor)));
    let page: ValuesPage = client.get_json(&path, &query).await?;
    if arguments.json {
        return print_json(&page);
    }

    let rows = page.values.iter().map(|row| {
        [
            row.value.clone(),
            row.clients.to_string(),
            row.reports.to_string(),
        ]
    });
    print_line(format_table([&page.attribute, "clients", "reports"], rows))?;
    let finality = match page.state {
        _ if page.is_incomplete => "incomplete after a forced close",
        EpochState::Closed => "final",
        _ => "provisional",
    };
    eprintln!(
        "\n{} of {} published values. The counts of epoch {epoch} are {finality}.",
        page.values.len(),
        page.match_count
    );
    if let Some(coverage) = page.coverage {
        eprintln!(
            "Published values cover {:.1}% of the reports; any others are sealed.",
            coverage * 100.0
        );
    }
    if let Some(cursor) = page.next_cursor {
        eprintln!("Next page: --cursor {cursor}");
    }
    Ok(())
}
