//! The faults of relays, and the schedule that draws them beside those of the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, ClusterStatus};
use asterism_protocol::Epoch;
use asterism_storage::{Disk, MemoryDisk};
use bytes::Bytes;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::host::RelayHost;
use super::{Address, RelayId};
use crate::scenario::{DataLoss, Profile};
use crate::simulation::{Host, Simulation};

const WEEK_MS: i64 = 7 * 24 * 3_600_000;

/// Starts a fault on one relay that lasts for a number of milliseconds.
type InjectFault = fn(&mut Simulation, RelayId, u64);

/// These may hit every relay.
const RECOVERABLE_FAULTS: [(&str, InjectFault); 17] = [
    ("relay: kill", Simulation::kill_relay),
    ("relay: power loss", Simulation::cut_relay_power),
    ("relay: torn write", |simulation, id, duration_ms| {
        simulation.limit_relay_writes(id);
        simulation.schedule_relay_step(id, 1000, move |simulation| {
            simulation.cut_relay_power(id, duration_ms)
        });
    }),
    ("relay: pause", Simulation::pause_relay),
    ("relay: partition", |simulation, id, duration_ms| {
        simulation.block_relay_links(id, duration_ms, |_| [1.0; 2])
    }),
    (
        "relay: partition from peers",
        |simulation, id, duration_ms| {
            simulation.block_relay_links(id, duration_ms, |other| {
                [f64::from(matches!(other, Address::Relay(_))); 2]
            })
        },
    ),
    (
        "relay: partition from nodes",
        |simulation, id, duration_ms| {
            simulation.block_relay_links(id, duration_ms, |other| {
                [f64::from(matches!(other, Address::Node(_))); 2]
            })
        },
    ),
    ("relay: one-way partition", |simulation, id, duration_ms| {
        let probability = f64::from(simulation.rng.random::<bool>());
        simulation.block_relay_links(id, duration_ms, |_| [probability, 1.0 - probability])
    }),
    ("relay: partial partition", |simulation, id, duration_ms| {
        simulation.block_relay_links(id, duration_ms, |_| [0.3; 2])
    }),
    (
        "relay: loss and reordering",
        |simulation, id, duration_ms| {
            let until_ms = simulation.now_ms + duration_ms;
            (simulation.relays.links.degraded_until_ms).insert(Address::Relay(id), until_ms);
        },
    ),
    ("relay: failed writes", |simulation, id, duration_ms| {
        simulation.limit_relay_writes(id);
        simulation.schedule_repair(id, duration_ms, |host| host.disk.set_operation_limit(None));
    }),
    ("relay: failed fsync", |simulation, id, duration_ms| {
        simulation.get_relay_host(id).disk.set_sync_failure(true);
        simulation.schedule_repair(id, duration_ms, |host| host.disk.set_sync_failure(false));
    }),
    ("relay: slow disk", |simulation, id, duration_ms| {
        simulation.get_relay_host(id).job_duration_ms = 1 << simulation.rng.random_range(8..14);
        simulation.schedule_repair(id, duration_ms, |host| {
            host.job_duration_ms = Host::JOB_DURATION_MS
        });
    }),
    ("relay: full disk", |simulation, id, duration_ms| {
        let disk = &simulation.relays.hosts[&id].disk;
        disk.set_capacity(Some(
            disk.get_used_bytes() + simulation.rng.random_range(0..5000),
        ));
        simulation.schedule_repair(id, duration_ms, |host| host.disk.set_capacity(None));
    }),
    ("relay: clock weeks off", |simulation, id, duration_ms| {
        let offset_ms = simulation.rng.random_range(-3 * WEEK_MS..3 * WEEK_MS);
        simulation.shift_relay_clock(id, offset_ms, duration_ms);
    }),
    ("relay: clock seconds off", |simulation, id, duration_ms| {
        let offset_ms = simulation.rng.random_range(-60_000..60_000);
        simulation.shift_relay_clock(id, offset_ms, duration_ms);
    }),
    ("relay: join and removal", |simulation, id, _| {
        simulation.replace_relay(id, false)
    }),
];

/// Within the tolerance, these hit one relay at a time.
const DATA_LOSS_FAULTS: [(&str, InjectFault); 4] = [
    ("relay: empty disk", Simulation::erase_relay_disk),
    ("relay: old disk", Simulation::restore_relay_disk),
    ("relay: flipped bits", Simulation::flip_relay_bits),
    ("relay: forced removal", |simulation, id, _| {
        simulation.replace_relay(id, true)
    }),
];

#[derive(Default)]
pub(crate) struct RelayFaults {
    /// The only relay that may lose data while faults overlap, or after it has hidden damage. With
    /// zones, all relays of its zone lose data together.
    faulty_relay: Option<RelayId>,
    has_hidden_damage: bool,
    pub(super) is_replacing: bool,
    /// The disks that forced removals have destroyed since all servers were healthy.
    destroyed_disk_count: usize,
    /// The epochs whose uploads two relays may have lost, before either had its copies again.
    pub double_loss_epochs: BTreeSet<Epoch>,
    /// The number of steps that are scheduled for each relay. It has no zeros.
    active_counts: BTreeMap<RelayId, usize>,
    /// The relays that have not been healthy since their last fault.
    impaired_ids: BTreeSet<RelayId>,
    removed_ids: BTreeSet<RelayId>,
    pub used_ids: BTreeSet<RelayId>,
    /// For each victim of a random fault, the time from its start until all relays were healthy again.
    pub periods_ms: Vec<(RelayId, Range<u64>)>,
}

impl RelayFaults {
    pub fn is_idle(&self) -> bool {
        self.active_counts.is_empty() && !self.is_replacing
    }
}

impl Simulation {
    pub fn start_relay_faults(&mut self) {
        let delay_ms = self.draw_fault_delay();
        self.schedule_event(delay_ms, |simulation| {
            let profile = simulation.get_relay_scenario().profile;
            if simulation.faults.has_stopped || profile == Profile::Healthy {
                return;
            }
            let is_healthy = simulation.relays.faults.is_idle() && simulation.are_relays_healthy();
            if is_healthy {
                simulation.end_fault_periods();
            }
            // Once `/healthz` answers 200 everywhere, any other disk may be lost.
            if is_healthy || profile == Profile::Overlapping {
                simulation.inject_relay_fault();
            }
            simulation.start_relay_faults();
        });
    }

    /// Runs at least once per second, and before a mark is checked.
    pub fn record_double_losses(&mut self) {
        let hosts = self.relays.hosts.values();
        let loss_count = hosts.filter(|host| host.has_lost_data).count();
        let start_ms = self.now_ms - self.get_log_time_ms();
        let faults = &mut self.relays.faults;
        if loss_count + faults.destroyed_disk_count >= 2 {
            // Relays confirm uploads of an epoch from its announcement on.
            let epochs = self.scenario.schedules().iter().flat_map(|schedule| {
                (schedule.epoch_at(start_ms))
                    .iterate_through(schedule.get_announced_epoch(self.now_ms))
            });
            (faults.double_loss_epochs)
                .extend(epochs.filter(|epoch| !self.model.closed_epochs.contains(epoch)));
        }
    }

    /// Runs while all relays are healthy.
    pub(super) fn end_fault_periods(&mut self) {
        for (_, period_ms) in &mut self.relays.faults.periods_ms {
            period_ms.end = period_ms.end.min(self.now_ms);
        }
    }

    /// Runs while all servers are healthy. Damage that no relay has read yet is not repaired, nor is a
    /// rollback that no witness has shown yet.
    pub(super) fn clear_repaired_losses(&mut self) {
        for id in self.list_relays() {
            let (process, now) = self.get_relay(id);
            if !process.spool.get_status(now).is_verified {
                return;
            }
        }
        self.relays.faults.destroyed_disk_count = 0;
        for host in self.relays.hosts.values_mut() {
            (host.damaged_paths).retain(|path| host.disk.get_file_status(path).is_ok());
            host.has_repaired_data |= host.has_lost_data;
            host.has_lost_data &= !host.damaged_paths.is_empty();
        }
    }

    /// Counts the relays that have a fault, or have not recovered from their last.
    pub(super) fn count_impaired_relays(&mut self) -> usize {
        for id in self.relays.faults.impaired_ids.clone() {
            let is_recovered = match self.relays.hosts.contains_key(&id) {
                true => self.is_relay_healthy(id),
                false => !self.relays.faults.is_replacing,
            };
            if is_recovered && !self.relays.faults.active_counts.contains_key(&id) {
                self.relays.faults.impaired_ids.remove(&id);
            }
        }
        self.relays.faults.impaired_ids.len()
    }

    fn inject_relay_fault(&mut self) {
        let scenario = self.get_relay_scenario();
        let is_overlapping = scenario.profile == Profile::Overlapping;
        let limit = if is_overlapping {
            self.relays.hosts.len()
        } else {
            1
        };
        let count = self
            .rng
            .random_range(1..=limit)
            .min(self.rng.random_range(1..=limit));
        let mut relays = self.list_relays().into_iter().sample(&mut self.rng, count);
        let mut kinds = &RECOVERABLE_FAULTS[..];
        if self.rng.random_ratio(1, 3) {
            kinds = &DATA_LOSS_FAULTS;
            let faults = &mut self.relays.faults;
            (faults.faulty_relay).take_if(|_| !is_overlapping && !faults.has_hidden_damage);
            if scenario.data_loss != Some(DataLoss::RelayDisks) {
                let id = *faults.faulty_relay.get_or_insert(relays[0]);
                relays = self.list_relays_in_zone_of(id);
            }
        }
        let &(name, inject_fault) = kinds.choose(&mut self.rng).expect("the list is not empty");
        let duration_ms = *[100, 1000, 3000, 6000, 12_000, 40_000]
            .choose(&mut self.rng)
            .expect("the list is not empty");
        let time_ms = self.get_log_time_ms();
        tracing::warn!(time_ms, name, ?relays, duration_ms, "injecting a fault");
        *self.summary.fault_counts.entry(name).or_default() += 1;
        for id in relays {
            if self.relays.hosts.contains_key(&id) {
                self.relays
                    .faults
                    .periods_ms
                    .push((id, self.now_ms..u64::MAX));
                inject_fault(self, id, duration_ms);
                self.schedule_relay_step(id, duration_ms, |_| {});
            }
        }
    }

    /// Returns only `id` if it has no zone, or while the cluster reports that its zone depends on
    /// pairs of an earlier ring.
    fn list_relays_in_zone_of(&mut self, id: RelayId) -> Vec<RelayId> {
        let zone = self.relays.hosts.get(&id).map(|host| host.zone.clone());
        let Some(zone) = zone.filter(|zone| !zone.is_empty() && self.relays.is_zone_tolerant)
        else {
            return vec![id];
        };
        let hosts = (self.relays.hosts.iter()).filter(|(_, host)| host.zone == zone);
        let ids = Vec::from_iter(hosts.map(|(&id, _)| id));
        if ids.len() > 1 {
            *self
                .summary
                .fault_counts
                .entry("relay: lost zone")
                .or_default() += 1;
        }
        ids
    }

    pub fn get_relay_host(&mut self, id: RelayId) -> &mut RelayHost {
        (self.relays.hosts.get_mut(&id)).expect("faults skip removed relays")
    }

    pub fn kill_relay(&mut self, id: RelayId, duration_ms: u64) {
        self.get_relay_host(id).process = None;
        self.schedule_relay_step(id, duration_ms, move |simulation| {
            simulation.start_relay(id)
        });
    }

    pub fn cut_relay_power(&mut self, id: RelayId, duration_ms: u64) {
        self.kill_relay(id, duration_ms);
        self.block_relay_links(id, duration_ms, |_| [1.0; 2]);
        let disk = &self.get_relay_host(id).disk;
        disk.lose_power();
        disk.remount();
    }

    pub fn pause_relay(&mut self, id: RelayId, duration_ms: u64) {
        self.get_relay_host(id).paused_until_ms = self.now_ms + duration_ms;
    }

    pub fn shift_relay_clock(&mut self, id: RelayId, offset_ms: i64, duration_ms: u64) {
        self.get_relay_host(id).clock_offset_ms = offset_ms;
        self.schedule_repair(id, duration_ms, |host| host.clock_offset_ms = 0);
    }

    /// Blocks the outgoing and the incoming link to each address with the respective probability.
    pub fn block_relay_links(
        &mut self,
        id: RelayId,
        duration_ms: u64,
        get_probabilities: impl Fn(Address) -> [f64; 2],
    ) {
        let nodes = self.hosts.keys().copied().map(Address::Node);
        let relays = self.relays.hosts.keys().copied().map(Address::Relay);
        let others = [Address::Client, Address::Replica(0), Address::Replica(1)];
        for other in nodes.chain(relays).chain(others) {
            let links = [(Address::Relay(id), other), (other, Address::Relay(id))];
            for (link, probability) in links.into_iter().zip(get_probabilities(other)) {
                if self.rng.random_bool(probability) {
                    (self.relays.links.blocked_until_ms).insert(link, self.now_ms + duration_ms);
                }
            }
        }
    }

    pub fn erase_relay_disk(&mut self, id: RelayId, duration_ms: u64) {
        let disk = MemoryDisk::new(self.rng.random());
        self.replace_relay_disk(id, (disk, Vec::new()), duration_ms);
    }

    /// Copies the disk now, and puts the copy back after `age_ms`.
    pub fn restore_relay_disk(&mut self, id: RelayId, age_ms: u64) {
        let is_file_copy = self.rng.random();
        self.restore_relay_copy(id, age_ms, is_file_copy);
    }

    /// A copy of the files has new inodes, and a snapshot of the volume only a new mount.
    pub fn restore_relay_copy(&mut self, id: RelayId, age_ms: u64, is_file_copy: bool) {
        let host = &self.relays.hosts[&id];
        let copy = (host.disk.create_deep_copy(), host.documents.clone());
        match is_file_copy {
            true => copy.0.renew_inodes(),
            false => copy.0.remount(),
        }
        self.schedule_relay_step(id, age_ms, move |simulation| {
            simulation.replace_relay_disk(id, copy, 100)
        });
    }

    /// Adds a relay at a random position of the ring, and removes relay `id`.
    pub fn replace_relay(&mut self, id: RelayId, is_forced: bool) {
        if std::mem::replace(&mut self.relays.faults.is_replacing, true) {
            return;
        }
        // Until the new relay is in the ring, two relays of one zone may become neighbors.
        self.relays.is_zone_tolerant = false;
        let ids = (0..RelayId::COUNT).map(RelayId);
        let unused_ids = ids.filter(|id| !self.relays.faults.used_ids.contains(id));
        let new_id = unused_ids.choose(&mut self.rng).expect("runs are short");
        tracing::warn!(%new_id, "adding a relay");
        self.add_relay(new_id, self.relays.hosts[&id].zone.clone());
        self.relays.faults.removed_ids.insert(id);
        if is_forced {
            self.relays.faults.destroyed_disk_count += 1;
            self.relays.hosts.remove(&id);
        }
        let check_removal = move |report_success: Box<dyn FnOnce(bool)>| {
            Event::FetchStatus(Box::new(move |status| {
                report_success(status.is_ok_and(|status| {
                    (status.relays.iter()).all(|relay| relay.report.name != id.to_string())
                }))
            }))
        };
        let name = id.to_string();
        self.execute_command(
            AdminCommand::RemoveRelay { name, is_forced },
            move |simulation| {
                simulation.retry_request(check_removal, move |simulation| {
                    simulation.relays.hosts.remove(&id);
                    simulation.relays.faults.is_replacing = false;
                })
            },
        );
    }

    /// Repeats the removals that a recovery has undone, as the operator must.
    pub fn repeat_relay_removals(&mut self, status: &ClusterStatus) {
        for id in self.relays.faults.removed_ids.clone() {
            let (name, is_forced) = (id.to_string(), !self.relays.hosts.contains_key(&id));
            if status.relays.iter().any(|relay| relay.report.name == name) {
                self.execute_command(AdminCommand::RemoveRelay { name, is_forced }, |_| {});
            }
        }
    }

    fn flip_relay_bits(&mut self, id: RelayId, duration_ms: u64) {
        self.relays.faults.has_hidden_damage = true;
        self.get_relay_host(id).has_lost_data = true;
        for _ in 0..self.rng.random_range(1..4) {
            let path = self.relays.hosts[&id].disk.flip_random_bit(Path::new(""));
            tracing::warn!(%id, ?path, "flipped a bit");
            let spool_path = path.clone().filter(|path| path.starts_with("spool"));
            self.get_relay_host(id).damaged_paths.extend(spool_path);
            if let Some(path) = path.filter(|_| self.rng.random_ratio(1, 4)) {
                (self.relays.hosts[&id].disk.fail_reads(&path)).expect("the file exists");
            }
        }
        if self.rng.random() {
            self.kill_relay(id, duration_ms);
        }
    }

    fn limit_relay_writes(&mut self, id: RelayId) {
        let operation_count = self.rng.random_range(0..40);
        (self.relays.hosts[&id].disk).set_operation_limit(Some(operation_count));
    }

    fn replace_relay_disk(
        &mut self,
        id: RelayId,
        content: (MemoryDisk, Vec<Bytes>),
        duration_ms: u64,
    ) {
        self.kill_relay(id, duration_ms);
        let host = self.get_relay_host(id);
        let undeleted_epochs = &host.list_stored_epochs() - &host.restored_epochs;
        (host.disk, host.documents) = content;
        host.has_lost_data = true;
        host.restored_epochs = &host.list_stored_epochs() - &undeleted_epochs;
    }

    fn schedule_repair(&mut self, id: RelayId, delay_ms: u64, repair_host: fn(&mut RelayHost)) {
        self.schedule_relay_step(id, delay_ms, move |simulation| {
            repair_host(simulation.get_relay_host(id))
        });
    }

    /// Runs the next step of a fault after `delay_ms`, unless relay `id` is removed by then.
    fn schedule_relay_step(
        &mut self,
        id: RelayId,
        delay_ms: u64,
        step: impl FnOnce(&mut Self) + 'static,
    ) {
        *self.relays.faults.active_counts.entry(id).or_default() += 1;
        self.relays.faults.impaired_ids.insert(id);
        self.schedule_event(delay_ms, move |simulation| {
            let counts = &mut simulation.relays.faults.active_counts;
            counts.entry(id).and_modify(|count| *count -= 1);
            counts.retain(|_, count| *count > 0);
            if simulation.relays.hosts.contains_key(&id) {
                step(simulation);
            }
        });
    }
}
