//! The results of a benchmark, as JSON and as text.

use std::fmt;

use asterism_simulator::{DeliveryPath, Summary, Verification};
use serde::Serialize;

use super::arguments::{Arguments, FaultKind};
use super::events::CloseTimes;
use super::log_usage::LogUsage;
use super::measurements::RebuildCost;
use super::regions::Traffic;
use super::servers::{ClusterUsage, ServerKind, sum_cpu_s};
use crate::terminal::{format_list, format_table};

#[derive(Serialize)]
pub struct Results<'a> {
    pub arguments: &'a Arguments,
    pub simulation: Summary,
    pub verification: Verification,
    pub usage: ClusterUsage,
    /// The TCP payload of all hops. `None` except on Linux.
    pub network_bytes: Option<u64>,
    /// Its parts, with `--regions`.
    pub traffic: Option<Traffic>,
    /// `None` if the servers' release has no report log.
    pub report_log: Option<LogUsage>,
    pub fault_time_s: Option<f64>,
    pub close: Option<CloseTimes>,
    pub idle_core_percentages: Option<Vec<f64>>,
    pub restart_s: Option<f64>,
    pub rebuild: Option<RebuildCost>,
    pub evaluations_per_cpu_s: Option<f64>,
    /// `None` if the verification failed.
    pub cost: Option<Cost>,
    /// Distinct reports, over the CPU time of all servers. The direct path counts only the nodes.
    /// `None` if the verification failed.
    pub reports_per_cpu_s: Option<f64>,
}

/// CPU time per distinct report.
#[derive(Serialize)]
pub struct Cost {
    pub relays_us: f64,
    pub randomness_us: f64,
    pub nodes_us: f64,
}

impl fmt::Display for Results<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.simulation)?;
        if let Some(time_s) = self.fault_time_s {
            let action = if self.arguments.fault == Some(FaultKind::Freeze) {
                "frozen"
            } else {
                "killed"
            };
            let servers = self.arguments.list_failed_servers().into_iter();
            let names = format_list(servers.map(|(kind, index)| kind.format_name(index + 1)));
            writeln!(
                formatter,
                "Fault:         {names} {action} at {time_s:.1} s"
            )?;
        }
        if let Some(CloseTimes {
            final_after_s,
            deleted_after_s,
        }) = self.close
        {
            writeln!(
                formatter,
                "Close:         final {final_after_s:.1} s and deleted {deleted_after_s:.1} s after the grace period"
            )?;
        }
        if let Some(restart_s) = self.restart_s {
            writeln!(
                formatter,
                "Restart:       all nodes healthy after {restart_s:.1} s"
            )?;
        }
        if let Some(RebuildCost {
            duration_s,
            reports_per_cpu_s,
        }) = self.rebuild
        {
            writeln!(
                formatter,
                "Rebuild:       {duration_s:.1} s, {reports_per_cpu_s:.0} reports per CPU-second of the nodes"
            )?;
        }
        if let Some(percentages) = &self.idle_core_percentages {
            let percentages = format_list(percentages.iter().map(|value| format!("{value:.1}%")));
            writeln!(formatter, "Idle CPU:      {percentages} of a core")?;
        }
        writeln!(
            formatter,
            "{}\n\n{}\n",
            self.verification,
            self.format_usage()
        )?;
        if let Some(LogUsage {
            size_bytes,
            object_count,
        }) = self.report_log
        {
            let report_count = self.simulation.options.report_count as f64;
            writeln!(
                formatter,
                "{:.1} B per report in the report log, in {object_count} objects",
                size_bytes as f64 / report_count
            )?;
        }
        if let Some(size_bytes) = self.network_bytes {
            let report_count = self.simulation.options.report_count as f64;
            writeln!(
                formatter,
                "{:.0} network bytes per report",
                size_bytes as f64 / report_count
            )?;
        }
        if let Some(traffic) = &self.traffic {
            let report_count = self.simulation.options.report_count as f64;
            for (name, hops) in [
                ("within", &traffic.within_regions),
                ("across", &traffic.across_regions),
            ] {
                let parts = hops.iter().map(|(hop, &size_bytes)| {
                    format!("{hop:?} {:.0}", size_bytes as f64 / report_count).to_lowercase()
                });
                writeln!(
                    formatter,
                    "{:.0} bytes per report {name} regions: {}",
                    hops.values().sum::<u64>() as f64 / report_count,
                    Vec::from_iter(parts).join(", ")
                )?;
            }
        }
        if self.is_direct() {
            let randomness_cpu_s = sum_cpu_s(&self.usage.randomness_replicas);
            writeln!(
                formatter,
                "{randomness_cpu_s:.2} CPU-seconds of the randomness service are not included"
            )?;
        }
        if let Some(rate) = self.evaluations_per_cpu_s {
            writeln!(
                formatter,
                "{rate:.0} evaluations per randomness CPU-second, at 75 per request"
            )?;
        }
        let (Some(rate), Some(cost)) = (self.reports_per_cpu_s, &self.cost) else {
            return formatter.write_str("No result, because the verification failed");
        };
        if let Some(sessions) = &self.simulation.sessions {
            let Cost {
                relays_us,
                randomness_us,
                nodes_us,
            } = cost;
            writeln!(
                formatter,
                "{:.0} reports/s, with confirmations in {}",
                self.simulation.reports_per_s, sessions.confirmation_latency
            )?;
            writeln!(
                formatter,
                "{:.1} µs per report: relays {relays_us:.1}, randomness {randomness_us:.1}, nodes {nodes_us:.1}",
                1e6 / rate
            )?;
            writeln!(
                formatter,
                "{:.0} reports per CPU-second of the nodes alone",
                1e6 / nodes_us
            )?;
        }
        write!(formatter, "{rate:.0} reports per server CPU-second")
    }
}

impl Results<'_> {
    /// Sets `cost` and `reports_per_cpu_s` if the verification passed.
    pub fn compute_cost(&mut self) {
        if !self.verification.is_exact() {
            return;
        }
        let report_count = self.simulation.options.report_count as f64;
        let [relays_us, randomness_us, nodes_us] =
            ServerKind::ALL.map(|kind| 1e6 * sum_cpu_s(self.usage.get_usages(kind)) / report_count);
        let other_us = if self.is_direct() {
            0.0
        } else {
            relays_us + randomness_us
        };
        self.reports_per_cpu_s = Some(1e6 / (nodes_us + other_us));
        self.cost = Some(Cost {
            relays_us,
            randomness_us,
            nodes_us,
        });
    }

    fn is_direct(&self) -> bool {
        self.simulation.options.get_path() == DeliveryPath::Direct
    }

    fn format_usage(&self) -> String {
        let report_count = self.simulation.options.report_count as f64;
        let kinds = ServerKind::ALL
            .into_iter()
            .filter(|&kind| kind == ServerKind::Node || !self.is_direct());
        let servers = kinds.flat_map(|kind| {
            let usages = self.usage.get_usages(kind).iter().zip(1..);
            usages.map(move |(usage, number)| (kind.format_name(number), usage))
        });
        let rows = servers.map(|(name, usage)| {
            [
                name,
                format!("{:.2} s", usage.cpu_s),
                format!("{} MiB", usage.peak_rss_bytes >> 20),
                format!("{:.1} B", usage.peak_rss_bytes as f64 / report_count),
                format!("{} MiB", usage.disk_bytes >> 20),
                format!("{:.1} B", usage.disk_bytes as f64 / report_count),
            ]
        });
        format_table(
            [
                "server",
                "CPU",
                "peak RSS",
                "per report",
                "disk",
                "per report",
            ],
            rows,
        )
    }
}
