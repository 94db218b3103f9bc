//! The parameters of one run.

use std::ops::RangeInclusive;

use asterism_cluster::Tuning;
use asterism_protocol::{Epoch, EpochSchedule, NamedSchedule, Schedules};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// How faults are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// No faults.
    Healthy,
    /// One fault at a time, on a minority. Reports and reveals must stay on time.
    Minority,
    /// Overlapping faults on any number of nodes. Only one node loses data.
    Overlapping,
}

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the workload, the faults and the nodes.
    pub seed: u64,
    /// How faults are combined.
    pub profile: Profile,
    /// The initial storage nodes. One collector-only node is added to them.
    pub storage_node_count: u16,
    /// The replicas per shard, if not every node.
    pub replication_factor: Option<u8>,
    /// The shards per epoch.
    pub shard_count: u16,
    /// The epochs.
    pub schedule: EpochSchedule,
    /// The further schedules.
    pub named_schedules: Vec<NamedSchedule>,
    /// The virtual duration of the load and the faults.
    pub duration_ms: u64,
    /// Small limits, so that checkpoints, truncation and snapshots are frequent.
    pub tuning: Tuning,
    /// Adds relays, and production clients that upload to them.
    pub relays: Option<RelayScenario>,
    /// False for an upgraded cluster whose operator has configured no report log.
    pub has_report_log: bool,
    /// Adds outages of the report log's store to the random faults of the nodes.
    pub has_store_outages: bool,
    /// Replaces the first half of the nodes' random faults.
    pub cluster_fault: Option<ClusterFault>,
    /// Opens the keys in the report log.
    pub recovery_key: asterism_cluster_api::RecoveryKey,
}

/// The relays of a run.
#[derive(Clone, Copy, Debug)]
pub struct RelayScenario {
    /// How the faults of relays are combined. They are independent of those of the nodes.
    pub profile: Profile,
    /// Without it, no epoch may be marked incomplete.
    pub data_loss: Option<DataLoss>,
    /// The initial relays.
    pub relay_count: u8,
    /// One letter for the zone of each initial relay, or empty.
    pub zones: &'static str,
    /// Each relay's `max_delay`.
    pub max_delay_ms: u64,
    /// The size from which a spool refuses uploads.
    pub max_spool_bytes: u64,
    /// The size at which a journal ends.
    pub segment_size_bytes: usize,
    /// How often the answer to an upload does not reach its client.
    pub receipt_loss_probability: f64,
    /// Each message between relays takes one to three times this long, so that several commits are in
    /// flight and overtake each other. Unless it is 0, some requests also arrive twice or fail.
    pub peer_delay_ms: u64,
}

/// Faults that destroy several disks. An epoch that loses a confirmed report must be marked
/// incomplete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataLoss {
    /// Any number of relays lose data at once, and outages exceed `drain_timeout`.
    RelayDisks,
    /// Two of three storage nodes lose their disks, and the operator runs `recover`. With a report
    /// log, nothing may be lost or marked.
    NodeMajority,
}

/// A fault of most or all disks, often during an outage of the store. The report log has every
/// acknowledged report, so nothing may be lost or marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterFault {
    /// Most storage nodes lose their disks.
    LostMajority,
    /// Every node loses its disk.
    LostNodes,
    /// Every node returns from a copy of the same moment.
    OldCopies,
    /// Each node returns from a copy of its own moment, with an empty disk, or with its intact one.
    MixedDisks,
}

impl Scenario {
    /// Adds the fault that the seed selects, unless the scenario loses a majority already.
    pub fn with_cluster_fault(mut self) -> Self {
        use ClusterFault::{LostMajority, LostNodes, MixedDisks, OldCopies};
        let faults = [LostMajority, LostNodes, OldCopies, MixedDisks];
        if self.get_data_loss() != Some(DataLoss::NodeMajority) {
            self.profile = Profile::Overlapping;
            self.cluster_fault = Some(faults[(self.seed / 10 + self.seed) as usize % faults.len()]);
        }
        self
    }

    /// Returns the default schedule and the named ones.
    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.schedule, &self.named_schedules)
    }

    /// Draws a scenario from `seed`.
    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sizes = [(3, None), (3, None), (3, None), (5, Some(5)), (6, Some(3))];
        let &(storage_node_count, replication_factor) =
            sizes.choose(rng).expect("sizes is not empty");
        Self {
            seed,
            profile: if rng.random() {
                Profile::Minority
            } else {
                Profile::Overlapping
            },
            storage_node_count,
            replication_factor,
            shard_count: rng.random_range(2..=6),
            schedule: EpochSchedule {
                origin_s: 0,
                length_s: rng.random_range(8..40),
                grace_period_s: rng.random_range(1..10),
            },
            named_schedules: Vec::new(),
            duration_ms: 90_000,
            tuning: Tuning {
                segment_bytes: 1 << rng.random_range(12..17),
                checkpoint_interval_bytes: 1 << rng.random_range(14..19),
                lagging_log_bytes: 1 << rng.random_range(12..22),
                entry_cache_bytes: 1 << rng.random_range(10..20),
                backlog_limit_bytes: 1 << rng.random_range(17..24),
                transfer_chunk_bytes: 1 << rng.random_range(12..16),
                intake_part_bytes: [0, 256, 16 << 10][(seed % 3) as usize],
                scrub_interval_ms: 5000,
                ..Tuning::default()
            },
            relays: None,
            has_report_log: true,
            has_store_outages: false,
            cluster_fault: None,
            recovery_key: crate::faults::recovery::RECOVERY_KEY,
        }
    }

    /// Draws a scenario with relays from `seed`.
    pub fn from_seed_with_relays(seed: u64) -> Self {
        use Profile::{Healthy, Minority, Overlapping};
        // The profile of the nodes, that of the relays, and the data loss.
        let kinds = [
            (Healthy, Healthy, None),
            (Healthy, Minority, None),
            (Healthy, Minority, None),
            (Minority, Minority, None),
            (Healthy, Overlapping, None),
            (Minority, Overlapping, None),
            (Overlapping, Overlapping, None),
            (Minority, Overlapping, Some(DataLoss::RelayDisks)),
            (Overlapping, Healthy, Some(DataLoss::NodeMajority)),
            (Overlapping, Minority, Some(DataLoss::NodeMajority)),
        ];
        let (profile, relay_profile, data_loss) = kinds[seed as usize % kinds.len()];
        let rng = &mut StdRng::seed_from_u64(seed.reverse_bits());
        let mut scenario = Self {
            profile,
            schedule: EpochSchedule {
                origin_s: 0,
                length_s: rng.random_range(15..40),
                grace_period_s: rng.random_range(2..15),
            },
            relays: Some(RelayScenario {
                profile: relay_profile,
                data_loss,
                relay_count: rng.random_range(1..=7).max(3),
                zones: "",
                max_delay_ms: 1000 << rng.random_range(1..7),
                max_spool_bytes: 1 << rng.random_range(18..26),
                segment_size_bytes: 1 << rng.random_range(13..24),
                receipt_loss_probability: 0.05,
                peer_delay_ms: [0, 0, 75][seed as usize / kinds.len() % 3],
            }),
            ..Self::from_seed(seed)
        };
        if data_loss == Some(DataLoss::NodeMajority) || profile == Healthy {
            (scenario.storage_node_count, scenario.replication_factor) = (3, None);
        }
        scenario
    }

    /// Like [`Self::from_seed_with_relays`], with relays in zones, any one of which can be destroyed.
    pub fn from_seed_with_relay_zones(seed: u64) -> Self {
        const LAYOUTS: [&str; 7] = [
            "aabbcc", "aabc", "aaabbc", "abcabca", "aabbccd", "aaaabc", "abbcc",
        ];
        let zones = LAYOUTS[seed as usize % LAYOUTS.len()];
        let mut scenario = Self::from_seed_with_relays(seed);
        scenario.relays = scenario.relays.map(|relays| RelayScenario {
            relay_count: zones.len() as u8,
            zones,
            ..relays
        });
        scenario
    }

    /// Adds a shorter and a longer schedule, so that up to three epochs close at once. With an odd seed
    /// the default epochs do not nest in the long ones, as weeks do not in months.
    pub fn with_named_schedules(mut self) -> Self {
        let short_s = (self.schedule.length_s / 2).max(5);
        self.schedule.length_s = 2 * short_s;
        for (name, factor) in [("short", 1), ("long", 4 - self.seed % 2)] {
            let schedule =
                self.schedules()
                    .create_named(name, factor * short_s, self.schedule.grace_period_s);
            (self.named_schedules).push(schedule.expect("the names are valid"));
        }
        self
    }

    /// Iterates over the epochs of all schedules that overlap the Unix times `range_ms`.
    pub(crate) fn iterate_epochs(
        &self,
        range_ms: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Epoch> {
        (self.schedules().iter()).flat_map(move |schedule| {
            (schedule.epoch_at(*range_ms.start()))
                .iterate_through(schedule.epoch_at(*range_ms.end()))
        })
    }

    pub(crate) fn get_data_loss(&self) -> Option<DataLoss> {
        self.relays?.data_loss
    }

    /// Returns how many nodes may fail at once without taking a majority from any group.
    pub(crate) fn get_minority_size(&self) -> usize {
        usize::from(
            self.replication_factor
                .map_or(self.storage_node_count, u16::from)
                - 1,
        ) / 2
    }
}
