//! `generate`: writes a typed API for the metrics of a file. It needs no cluster.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;

use crate::files::get_parent_directory;
use crate::generate::{HEADER, Language, generate_source};
use crate::input::read_metrics;
use crate::terminal::print_line;

#[derive(Args)]
pub struct Arguments {
    /// The language of the API.
    #[arg(long, short)]
    language: Language,
    /// The source file to write. Default: standard output.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The package of a Kotlin file, such as org.example.telemetry.
    #[arg(long, value_name = "NAME")]
    package: Option<String>,
    /// TOML file of `[[metric]]` tables.
    file: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    let (language, package) = (arguments.language, arguments.package.as_deref());
    ensure!(
        package.is_none() || language == Language::Kotlin,
        "--package needs --language kotlin"
    );
    let source = generate_source(&read_metrics(&arguments.file)?, language, package)?;
    let Some(path) = arguments.output else {
        return print_line(source.trim_end());
    };
    let previous = path.is_file().then(|| fs::read(&path).ok()).flatten();
    match previous.as_deref().map(String::from_utf8_lossy) {
        // An unchanged file keeps its modification time, so that build tools skip it.
        Some(previous) if previous == source => return Ok(()),
        Some(previous) => ensure!(
            previous.trim().is_empty() || previous.contains(HEADER),
            "--output {} exists, and `asterism generate` did not write it",
            path.display()
        ),
        None => {}
    }
    fs::create_dir_all(get_parent_directory(&path))
        .and_then(|()| fs::write(&path, source))
        .with_context(|| format!("cannot write {}", path.display()))
}
