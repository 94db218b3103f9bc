//! `export`: streams the published rows of a metric to a file or to standard output.

use std::fs::{File, Permissions};
use std::io::{IsTerminal, Write, stdout};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use asterism_query::documents::Finality;
use clap::Args;
use indicatif::ProgressBar;
use reqwest::{Method, Response};

use super::DirectoryArgument;
use super::selection::RowSelection;
use crate::files::get_parent_directory;
use crate::operator_client::OperatorClient;
use crate::terminal::{create_spinner, format_list};

const FORMATS: [&str; 3] = ["jsonl", "csv", "parquet"];
const FINALITY_HEADER: &str = "asterism-counts";
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: DirectoryArgument,
    #[command(flatten)]
    selection: RowSelection,
    /// File format [default: the extension of --output, or jsonl]
    #[arg(long, value_parser = FORMATS, ignore_case = true)]
    format: Option<String>,
    /// Destination, which is replaced only by a complete export. In a directory, the file is named
    /// METRIC-EPOCH-FINALITY.FORMAT, with any selection after FINALITY [default: standard output]
    #[arg(long, short, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Export only the rows with this many values.
    #[arg(long, value_name = "N")]
    depth: Option<u8>,
    /// Export the breakdown by this attribute, with one row per value.
    #[arg(long, value_name = "NAME", conflicts_with = "depth")]
    attribute: Option<String>,
    /// End each row with the metric and its total, the epoch with its dates and finality, and the
    /// row's share, so that files can be concatenated.
    #[arg(long)]
    labels: bool,
    /// End each row with bucket_at_least and bucket_below, the numeric bounds of its last value.
    #[arg(long)]
    bucket_bounds: bool,
    /// Export an epoch although it is incomplete. Its rows then have the labels.
    #[arg(long)]
    allow_incomplete: bool,
    /// CSV: start with a byte order mark, which Excel needs to recognize UTF-8.
    #[arg(long)]
    bom: bool,
    /// CSV: write values unchanged, although a spreadsheet would evaluate some as formulas.
    #[arg(long)]
    no_escape_formulas: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let extension = arguments
        .output
        .as_ref()
        .filter(|path| !path.is_dir())
        .and_then(|path| path.extension()?.to_str());
    let name = arguments
        .format
        .as_deref()
        .or(extension)
        .unwrap_or(FORMATS[0]);
    let format = FORMATS
        .into_iter()
        .find(|format| format.eq_ignore_ascii_case(name))
        .with_context(|| {
            let formats = format_list(FORMATS);
            format!("--output has the extension {name:?}, expected --format or one of: {formats}")
        })?;
    ensure!(
        format != "parquet" || arguments.output.is_some() || !stdout().is_terminal(),
        "Parquet is a binary format; use --output or redirect standard output"
    );
    let mut query = arguments.selection.build_query();
    query.push(("format", format.to_owned()));
    query.extend(arguments.depth.map(|depth| ("depth", depth.to_string())));
    query.extend(
        arguments
            .allow_incomplete
            .then(|| ("allow_incomplete", true.to_string())),
    );
    query.extend(arguments.attribute.map(|name| ("attribute", name)));
    query.extend(arguments.labels.then(|| ("labels", true.to_string())));
    query.extend(
        arguments
            .bucket_bounds
            .then(|| ("bucket_bounds", true.to_string())),
    );
    query.extend(arguments.bom.then(|| ("bom", true.to_string())));
    query.extend(
        arguments
            .no_escape_formulas
            .then(|| ("escape_formulas", false.to_string())),
    );

    let client = OperatorClient::load(&arguments.cluster.directory)?;
    let (epoch, path) = arguments.selection.resolve_path(&client, "export").await?;
    let start_export = || client.send_request(Method::GET, &path, |request| request.query(&query));
    let is_stale = |response: &Response| {
        get_header(response, FINALITY_HEADER)
            .is_ok_and(|finality| finality == Finality::Unconfirmed.to_string())
    };
    let response = client.retry_stale_response(start_export, is_stale).await?;
    let finality = get_header(&response, FINALITY_HEADER)?.to_owned();
    let metric = arguments.selection.metric_name();
    let destination = if let Some(mut path) = arguments.output {
        if path.is_dir() {
            let name = get_header(&response, "content-disposition")?
                .split('"')
                .nth(1);
            let name = name.and_then(|name| Path::new(name).file_name());
            path.push(name.context("the response has no file name")?);
        }
        save_body(response, &path)
            .await
            .with_context(|| format!("cannot export to {}", path.display()))?;
        path.display().to_string()
    } else {
        copy_body(response, &mut stdout(), &ProgressBar::hidden()).await?;
        "standard output".to_owned()
    };
    eprintln!("Wrote the {finality} counts of {metric} in epoch {epoch} to {destination}.");
    Ok(())
}

fn get_header<'a>(response: &'a Response, name: &str) -> Result<&'a str> {
    let value = response.headers().get(name);
    let value = value.with_context(|| format!("the response has no {name} header"))?;
    Ok(value.to_str()?)
}

async fn save_body(response: Response, path: &Path) -> Result<()> {
    let spinner = create_spinner("{bytes} exported");
    let Some(path) = resolve_replaceable_file(path)? else {
        return copy_body(response, &mut File::create(path)?, &spinner).await;
    };
    let directory = get_parent_directory(&path);
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(directory)?;
    if let Ok(previous) = path.metadata() {
        file.as_file().set_permissions(previous.permissions())?;
    }
    copy_body(response, &mut file, &spinner).await?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(())
}

/// Follows the symbolic links of `path`, also to a file that does not exist yet. Returns `None` for
/// a device, a pipe or a descriptor such as `/dev/stdout`, which a rename would not write to.
fn resolve_replaceable_file(path: &Path) -> Result<Option<PathBuf>> {
    let mut path = path.to_owned();
    for _ in 0..MAX_SYMBOLIC_LINK_COUNT {
        let Ok(target) = path.read_link() else {
            let is_special = path.metadata().is_ok_and(|metadata| !metadata.is_file());
            return Ok((!is_special).then_some(path));
        };
        let directory = get_parent_directory(&path).canonicalize()?;
        if directory.starts_with("/proc") {
            return Ok(None);
        }
        path = directory.join(target);
    }
    bail!("the path has a loop or more than {MAX_SYMBOLIC_LINK_COUNT} symbolic links")
}

async fn copy_body(
    mut response: Response,
    output: &mut impl Write,
    progress: &ProgressBar,
) -> Result<()> {
    while let Some(chunk) = response
        .chunk()
        .await
        .context("the export was interrupted and is incomplete")?
    {
        output.write_all(&chunk)?;
        progress.inc(chunk.len() as u64);
    }
    Ok(output.flush()?)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;
    use std::os::unix::fs::symlink;

    use super::*;

    /// Returns a response that declares 3 bytes and ends after `body`.
    async fn fetch_response(body: &'static str) -> Response {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            (BufReader::new(&stream).lines()).find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n{body}").unwrap();
        });
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        builder.build().unwrap().get(url).send().await.unwrap()
    }

    #[tokio::test]
    async fn target_of_a_symbolic_link_is_replaced_only_by_a_complete_export() {
        let directory = tempfile::tempdir().unwrap();
        let [latest, middle, target] =
            ["latest", "middle", "target"].map(|name| directory.path().join(name));
        symlink("middle", &latest).unwrap();
        symlink(&target, &middle).unwrap();
        let export = async |body| save_body(fetch_response(body).await, &latest).await;

        export("old").await.unwrap();
        std::fs::set_permissions(&target, Permissions::from_mode(0o600)).unwrap();
        export("n").await.unwrap_err();
        assert_eq!(std::fs::read_to_string(&target).unwrap(), "old");

        export("new").await.unwrap();
        assert_eq!(std::fs::read_to_string(&target).unwrap(), "new");
        assert_eq!(
            target.metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert!(latest.is_symlink() && middle.is_symlink());
    }
}
