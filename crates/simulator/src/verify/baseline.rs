//! What an epoch held before a run.

use anyhow::{Result, ensure};
use asterism_protocol::Epoch;
use tokio::time::{Instant, sleep};

use super::QUIET_PERIOD;
use crate::SimulationOptions;
use crate::model::{Counts, PrefixCounts};
use crate::result_reader::{ReportCounters, ResultReader, Row};
use crate::workload::Schema;

/// The counters and rows of an epoch before a run. The default is an empty epoch.
#[derive(Default)]
pub(crate) struct Baseline {
    pub(super) epoch: Epoch,
    pub(super) counters: ReportCounters,
    /// The published rows, by metric index.
    pub(super) rows: Vec<PrefixCounts>,
    /// The part of `counters.counted` that belongs to the workload's metrics.
    pub(super) outer_report_count: u64,
}

impl Baseline {
    /// Reads those of `epochs`, one per schedule of the schema, that hold reports. Also returns whether
    /// the run will be all that they hold.
    pub async fn read_if_needed(
        operator: &ResultReader,
        options: &SimulationOptions,
        epochs: &[Epoch],
    ) -> Result<(Vec<Self>, bool)> {
        // A partition cannot tell the other partitions' reports from earlier ones.
        if !options.partition.is_whole_fleet() {
            return Ok((Vec::new(), false));
        }
        let (mut baselines, mut is_only_sender) = (Vec::new(), true);
        for (schedule_index, &epoch) in epochs.iter().enumerate() {
            let is_empty = operator.get_epoch(epoch).await?.reports.accepted == 0;
            is_only_sender &= is_empty;
            if !is_empty && !options.skip_baseline {
                baselines.push(Self::read(operator, options, epoch, schedule_index).await?);
            }
        }
        Ok((baselines, is_only_sender))
    }

    /// Reads the epoch at a time when no report is in its pipeline.
    async fn read(
        operator: &ResultReader,
        options: &SimulationOptions,
        epoch: Epoch,
        schedule_index: usize,
    ) -> Result<Self> {
        let deadline = Instant::now() + options.stall_timeout();
        let mut document = operator.get_epoch(epoch).await?;
        loop {
            sleep(QUIET_PERIOD).await;
            let previous = std::mem::replace(&mut document, operator.get_epoch(epoch).await?);
            if previous == document {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "cannot verify: other clients keep sending reports to epoch {epoch}"
            );
        }
        let schema = options.get_schema();
        let mut baseline = Self {
            epoch,
            counters: document.reports,
            ..Self::default()
        };
        for (metric_index, metric) in schema.metrics.iter().enumerate() {
            let rows = match schema.get_schedule_index(metric_index) == schedule_index {
                true => operator.export_rows(epoch, metric).await?,
                false => Vec::new(),
            };
            let outer_rows = rows.iter().filter(|row| row.values.len() == 1);
            baseline.outer_report_count += outer_rows.map(|row| row.reports).sum::<u64>();
            baseline.rows.push(index_rows(schema, metric_index, &rows));
        }
        Ok(baseline)
    }
}

/// Returns the counts of those rows that a workload can generate.
pub(super) fn index_rows(schema: &Schema, metric_index: usize, rows: &[Row]) -> PrefixCounts {
    let index_row = |row: &Row| {
        let counts = Counts {
            clients: row.clients,
            reports: row.reports,
        };
        Some((schema.parse_prefix(metric_index, &row.values)?, counts))
    };
    rows.iter().filter_map(index_row).collect()
}
