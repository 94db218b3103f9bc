//! Checks a node's budget of descriptors, memory and disk space against its machine, before it starts.

use std::path::Path;

use anyhow::{Result, ensure};
use asterism_cluster_api::ClusterConfig;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// A quarter of it is for logs, peers and running jobs, which cannot do without their descriptors.
const MIN_OPEN_FILE_LIMIT: u64 = 1024;
/// A budget that exceeds the memory is replaced by the memory divided by this, as `docs/sizing.md` advises.
const MEMORY_DIVISOR: u64 = 4;

/// What the process may use. An unknown amount is `u64::MAX`.
#[derive(Clone, Copy)]
pub struct MachineResources {
    open_file_limit: u64,
    memory_mib: u64,
    volume_mib: u64,
}

impl MachineResources {
    pub fn measure(data_directory: &Path) -> Self {
        let memory = MemoryRefreshKind::nothing().with_ram();
        let system = System::new_with_specifics(RefreshKind::nothing().with_memory(memory));
        let memory_bytes = system.map_or(0, |system| {
            (system.cgroup_limits()).map_or(system.total_memory(), |limits| limits.total_memory)
        });
        let volume_bytes = rustix::fs::statvfs(data_directory)
            .map_or(0, |volume| volume.f_blocks.saturating_mul(volume.f_frsize));
        let convert_to_mib = |size_bytes: u64| match size_bytes {
            0 => u64::MAX,
            _ => size_bytes >> 20,
        };
        Self {
            open_file_limit: rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX),
            memory_mib: convert_to_mib(memory_bytes),
            volume_mib: convert_to_mib(volume_bytes),
        }
    }

    /// Returns `config` with a budget that the machine can keep, or an error if there is none.
    pub fn fit_budget(self, mut config: ClusterConfig) -> Result<ClusterConfig> {
        ensure!(
            self.open_file_limit >= MIN_OPEN_FILE_LIMIT,
            "the open-file limit is {}, expected at least {MIN_OPEN_FILE_LIMIT}; raise the hard limit \
             (`ulimit -Hn`, LimitNOFILE, or Docker's `--ulimit nofile`)",
            self.open_file_limit
        );
        if config.memory_budget_mib as u64 >= self.memory_mib {
            let budget_mib = self.memory_mib.div_ceil(MEMORY_DIVISOR);
            tracing::warn!(
                "cluster.memory_budget_mib is {}, but the process has {} MiB of memory; using {budget_mib}",
                config.memory_budget_mib,
                self.memory_mib
            );
            config.memory_budget_mib = budget_mib as usize;
        }
        // The node still starts, because it must vote, close its epochs and delete their data.
        if config.disk_reserve_mib >= self.volume_mib / 2 {
            tracing::warn!(
                "cluster.disk_reserve_mib is {}, expected less than half of the {} MiB of the volume of \
                 data_directory; reports will be refused",
                config.disk_reserve_mib,
                self.volume_mib
            );
        }
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINE: MachineResources = MachineResources {
        open_file_limit: MIN_OPEN_FILE_LIMIT,
        memory_mib: 8192,
        volume_mib: 250_000,
    };

    #[test]
    fn low_open_file_limit_is_refused_with_both_values() {
        let machine = MachineResources {
            open_file_limit: 128,
            ..MACHINE
        };
        let error = machine.fit_budget(ClusterConfig::default()).unwrap_err();
        let expected = "the open-file limit is 128, expected at least 1024";
        assert!(error.to_string().starts_with(expected), "{error}");
    }

    #[test]
    fn memory_budget_shrinks_only_if_it_exceeds_the_memory() {
        for (memory_mib, expected_mib) in [(u64::MAX, 2048), (3000, 2048), (1024, 256)] {
            let machine = MachineResources {
                memory_mib,
                ..MACHINE
            };
            let config = machine.fit_budget(ClusterConfig::default()).unwrap();
            assert_eq!(config.memory_budget_mib, expected_mib);
        }
    }
}
