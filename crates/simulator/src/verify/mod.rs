//! Compares a cluster's rows and counters with the plaintext model.

mod baseline;
mod epoch;
mod rows;

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use asterism_deployment::ClusterFile;
use futures::future::try_join_all;
use serde::Serialize;

use crate::SimulationRun;
use crate::result_reader::ResultReader;
pub(crate) use baseline::Baseline;
use epoch::EpochVerifier;
use rows::Differences;

/// How long the counters must stay unchanged. It exceeds the interval between shard exchanges.
const QUIET_PERIOD: Duration = Duration::from_millis(600);

/// The result of comparing a cluster with the model.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verification {
    /// The number of published rows that were compared.
    pub row_count: u64,
    /// Rows that could only be checked against bounds, because they may include reports that were
    /// sealed in the epoch before the run.
    pub bounded_row_count: u64,
    /// The tags that the shards store sealed, according to the model of this run alone.
    pub sealed_tag_count: u64,
    /// The number of rows and counters that differ.
    pub difference_count: u64,
    /// Descriptions of the first differences.
    pub differences: Vec<String>,
    /// Exports that were repeated because inner layers were still in the pipeline.
    pub repeated_export_count: u64,
}

impl Verification {
    /// Returns whether no row and no counter differs.
    pub fn is_exact(&self) -> bool {
        self.difference_count == 0
    }
}

/// Waits until the cluster's counters include the whole run and have stopped changing, or have not
/// changed for the stall timeout.
pub async fn wait_until_drained(cluster: &ClusterFile, run: &SimulationRun) -> Result<()> {
    let operator = ResultReader::new(cluster, &run.summary.options)?;
    create_verifiers(&operator, run).await.map(drop)
}

/// Waits for the pipeline to drain, then compares every row at every depth and the counters of
/// each epoch of `run`. The epochs may be open or closed.
///
/// A difference is part of the result. An error means that no comparison was possible.
pub async fn verify_run(cluster: &ClusterFile, run: &SimulationRun) -> Result<Verification> {
    let operator = ResultReader::new(cluster, &run.summary.options)?;
    let mut verification = Verification::default();
    let mut differences = Differences::default();
    for verifier in create_verifiers(&operator, run).await? {
        let epoch_differences = verifier.compare_epoch(&mut verification).await?;
        differences.merge(epoch_differences, &format!("epoch {}", verifier.epoch));
    }
    Ok(Verification {
        difference_count: differences.count,
        differences: differences.examples,
        ..verification
    })
}

async fn create_verifiers<'a>(
    operator: &'a ResultReader,
    run: &'a SimulationRun,
) -> Result<Vec<EpochVerifier<'a>>> {
    ensure!(
        run.summary.dropped_count == 0,
        "cannot verify: an epoch closed before {} of its reports were acknowledged; use a longer grace period",
        run.summary.dropped_count
    );
    let epochs = run.epochs.iter().cloned();
    try_join_all(epochs.map(|part| EpochVerifier::wait_until_drained(operator, run, part))).await
}

impl fmt::Display for Verification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.is_exact() {
            write!(
                formatter,
                "Verification:  FAILED, {} differences from the model",
                self.difference_count
            )?;
            return self
                .differences
                .iter()
                .try_for_each(|difference| write!(formatter, "\n  {difference}"));
        }
        write!(
            formatter,
            "Verification:  passed, {} rows and the epoch counters match the model",
            self.row_count
        )?;
        if self.bounded_row_count > 0 {
            write!(
                formatter,
                "\n  {} rows were checked only against bounds, because the epoch already held sealed reports",
                self.bounded_row_count
            )?;
        }
        Ok(())
    }
}
