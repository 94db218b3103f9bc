//! `up`: runs the processes of a cluster directory on this machine.

use std::path::Path;
use std::pin::pin;

use anyhow::{Context, Result};
use asterism_deployment::ClusterFile;
use futures::FutureExt;

use crate::files::lock_directory;
use crate::local_cluster::{LocalCluster, wait_for_listeners};
use crate::process::wait_for_termination;
use crate::setup::{RandomnessService, RelayService, layout};
use crate::terminal::{format_list, format_table, print_line};

pub async fn run_command(directory: &Path) -> Result<()> {
    let file = load_urls(directory)?;
    // A second `up` would take the listeners of the first for its own, and report readiness.
    let _lock = lock_directory(directory)?;
    let termination = wait_for_termination()?;
    let mut cluster = LocalCluster::start(directory)?;
    let result = tokio::select! {
        biased;
        () = termination => Ok(()),
        result = monitor_processes(&mut cluster, &file, directory) => result,
    };
    cluster.stop_processes().await;
    result
}

/// The directory of a randomness or relay operator has no `cluster.json`.
fn load_urls(directory: &Path) -> Result<ClusterFile> {
    let [randomness_path, relay_path] =
        [layout::RANDOMNESS_SERVICE_FILE, layout::RELAY_SERVICE_FILE]
            .map(|name| Some(directory.join(name)).filter(|path| path.exists()));
    if directory.join(ClusterFile::FILE_NAME).exists()
        || randomness_path.is_none() && relay_path.is_none()
    {
        return ClusterFile::load(directory);
    }
    let mut file = match randomness_path {
        Some(path) => RandomnessService::load(&path)?.into_cluster_file(),
        None => ClusterFile::default(),
    };
    if let Some(path) = relay_path {
        RelayService::load(&path)?.add_urls(&mut file);
    }
    Ok(file)
}

/// Reports readiness and exits. A process is not restarted, so that failures can be rehearsed.
async fn monitor_processes(
    cluster: &mut LocalCluster,
    file: &ClusterFile,
    directory: &Path,
) -> Result<()> {
    let rows = cluster.processes().iter().map(|process| {
        [
            process.name.clone(),
            process.process_id.to_string(),
            process.log_path.display().to_string(),
        ]
    });
    print_line(format_table(["process", "pid", "log"], rows))?;
    let mut readiness = pin!(wait_for_listeners(file).fuse());
    loop {
        tokio::select! {
            result = &mut readiness => {
                result?;
                // A closed terminal must not stop the cluster.
                let _ = print_urls(file, directory);
            }
            description = cluster.wait_for_exit() => eprintln!("{}", description.context("every process has stopped")?),
        }
    }
}

fn print_urls(file: &ClusterFile, directory: &Path) -> Result<()> {
    print_line("")?;
    if !file.randomness_urls.is_empty() {
        print_line(format_args!(
            "Randomness: {}",
            format_list(&file.randomness_urls)
        ))?;
    }
    if !file.relay_urls.is_empty() {
        let suffix = (file.verification_key)
            .map_or(String::new(), |key| format!(" (verification key: {key})"));
        print_line(format_args!(
            "Relays:     {}{suffix}",
            format_list(&file.relay_urls)
        ))?;
    }
    if let Some(url) = file.operator_urls.first() {
        print_line(format_args!(
            "Collectors: {}",
            format_list(&file.collector_urls)
        ))?;
        print_line(format_args!(
            "Dashboard:  {url}/ (token: asterism tokens show --role read --directory {})",
            directory.display()
        ))?;
    }
    print_line("Ready. Press Ctrl-C to stop.")
}
