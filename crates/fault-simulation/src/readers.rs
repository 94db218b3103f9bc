//! Readers on every node, whose answers are checked while the faults go on.

use asterism_cluster::Event;
use asterism_cluster_api::ReadError;
use asterism_protocol::{Epoch, LayerCipher};
use asterism_shard::{RowPage, ShardId, ShardQuery, ShardResponse, row_key};
use rand::RngExt;

use crate::model::{Counts, Rows, assert_at_least};
use crate::scenario::Profile;
use crate::simulation::{ProcessId, Simulation};
use crate::workload::CachedKey;

/// With a majority up, a committed report is visible after this time.
const REVEAL_DEADLINE_MS: u64 = 30_000;
/// Without any fault, it is visible after this time.
const HEALTHY_REVEAL_DELAY_MS: u64 = 3000;
const TIMELINESS_CHECK_INTERVAL_MS: u64 = 3000;

pub(crate) fn create_rows_query() -> ShardQuery {
    ShardQuery::Rows {
        start_key: Vec::new(),
        end_key: vec![u8::MAX],
        omitted_key_bytes: 0,
        max_bytes: u32::MAX,
    }
}

pub(crate) fn decode_rows(page: &RowPage) -> Rows {
    assert!(
        page.next_key.is_none(),
        "one page holds all rows of a simulated shard"
    );
    let rows = page.iter().map(|(key, clients, reports)| {
        let parts = row_key::split_key(key).expect("a published key is well-formed");
        let values = parts
            .values
            .map(|value| String::from_utf8_lossy(value).into_owned());
        (
            (parts.metric_index as usize, values.collect()),
            Counts { clients, reports },
        )
    });
    rows.collect()
}

impl Simulation {
    pub fn start_readers(&mut self) {
        self.model.last_timely_read_ms = self.now_ms;
        self.read_random_shard();
        self.check_timeliness();
    }

    pub fn read_shard(
        &mut self,
        process: ProcessId,
        (epoch, shard): (Epoch, ShardId),
        query: ShardQuery,
        handler: impl FnOnce(&mut Self, Result<ShardResponse, ReadError>) + 'static,
    ) {
        let reply = self.create_reply(handler);
        self.schedule_input(
            process,
            0,
            Event::ReadShard {
                epoch,
                shard,
                query,
                reply: Box::new(reply),
            },
        );
    }

    pub fn record_store_outage(&mut self) {
        if self.store.outage.is_some() {
            if self.now_ms >= self.model.last_store_outage_ms + REVEAL_DEADLINE_MS {
                self.model.first_store_outage_ms = self.now_ms;
            }
            self.model.last_store_outage_ms = self.now_ms;
        }
    }

    /// Returns the time by whose commits each row must exist. A row waits for its secret
    /// to be logged, so an outage of the store delays the rows that were not due when it began.
    fn get_visible_commit_ms(&self, due_ms: u64) -> u64 {
        let delay_ms = match self.scenario.profile {
            Profile::Healthy => HEALTHY_REVEAL_DELAY_MS,
            _ => REVEAL_DEADLINE_MS,
        };
        match self.model.last_store_outage_ms > due_ms {
            true => due_ms.min(self.model.first_store_outage_ms - delay_ms),
            false => due_ms,
        }
    }

    fn read_random_shard(&mut self) {
        let interval_ms = self.rng.random_range(0..150);
        self.schedule_event(interval_ms, Self::read_random_shard);
        self.record_store_outage();
        if !self.has_healthy_majority() {
            self.model.last_outage_ms = self.now_ms;
        }
        let Some(process) = self.select_ready_process() else {
            return;
        };
        let age_ms = if self.rng.random() {
            0
        } else {
            self.rng.random_range(0..30_000)
        };
        let shard = ShardId(self.rng.random_range(0..self.scenario.shard_count));
        let target = (self.draw_schedule(0).epoch_at(self.now_ms - age_ms), shard);
        if self.rng.random_ratio(7, 8) {
            return self.read_rows(process, target, |_, _| {});
        }
        let get_generation = move |simulation: &mut Self| {
            let view = &simulation.get_process_mut(process)?.view;
            Some(view.epochs.get(&target.0)?.generation)
        };
        let first_generation = get_generation(self);
        self.read_shard(
            process,
            target,
            ShardQuery::KeyFeed {
                cursor: 0,
                max_bytes: u32::MAX,
            },
            move |simulation, result| {
                // A collector drops its cache and its reads when the generation changes.
                let generation =
                    get_generation(simulation).filter(|&own| Some(own) == first_generation);
                let (Ok(ShardResponse::KeyFeed(page)), Some(generation)) = (result, generation)
                else {
                    return;
                };
                for key in page.iter() {
                    let create_key = || CachedKey {
                        cipher: LayerCipher::new(&key.key),
                        row: key.row,
                        value: key.value.to_vec(),
                    };
                    simulation
                        .workload
                        .revealed_keys
                        .entry((generation, key.tag))
                        .or_insert_with(create_key);
                }
            },
        );
    }

    /// Reads a shard's rows, checks them, and passes them to `handler` if the read succeeds.
    fn read_rows(
        &mut self,
        process: ProcessId,
        target: (Epoch, ShardId),
        handler: impl FnOnce(&mut Self, Rows) + 'static,
    ) {
        let earlier_rows = self
            .model
            .observed_rows
            .get(&target)
            .cloned()
            .unwrap_or_default();
        self.read_shard(
            process,
            target,
            create_rows_query(),
            move |simulation, result| {
                let page = match result {
                    Ok(ShardResponse::Rows(page)) => page,
                    Err(ReadError::UnknownEpoch(_)) => return handler(simulation, Rows::new()),
                    // `check_timeliness` limits for how long reads may fail.
                    _ => return,
                };
                let rows = decode_rows(&page);
                simulation.model.check_upper_bound(target.0, &rows);
                assert_at_least(
                    &rows,
                    &earlier_rows,
                    &format!("P3: a read of {target:?} is lower than an earlier one"),
                );
                let observed = simulation.model.observed_rows.entry(target).or_default();
                for (key, &count) in &rows {
                    if observed
                        .get(key)
                        .is_none_or(|known| !known.is_at_least(count))
                    {
                        observed.insert(key.clone(), count);
                    }
                }
                simulation.summary.read_count += 1;
                handler(simulation, rows);
            },
        );
    }

    fn check_timeliness(&mut self) {
        self.schedule_event(TIMELINESS_CHECK_INTERVAL_MS, Self::check_timeliness);
        let due_ms = self.now_ms - REVEAL_DEADLINE_MS;
        let last_outage_ms = self.model.last_outage_ms;
        assert!(
            self.model
                .last_timely_read_ms
                .max(last_outage_ms + REVEAL_DEADLINE_MS)
                >= due_ms,
            "P3: every read has failed for {REVEAL_DEADLINE_MS} ms although a majority is up"
        );
        if self.scenario.profile == Profile::Overlapping && last_outage_ms > due_ms {
            return;
        }
        let Some(process) = self.select_ready_process() else {
            return;
        };
        let epoch = self.draw_schedule(0).epoch_at(due_ms);
        let compute_rows = |commit_ms| {
            let (_, rows) = self.model.compute_rows(epoch, |tracked| {
                (tracked.committed_ms).is_some_and(|time_ms| time_ms <= commit_ms)
                    && !self.model.may_be_lost(tracked)
            });
            rows
        };
        let (mut due_rows, commit_ms) = (compute_rows(due_ms), self.get_visible_commit_ms(due_ms));
        // Only a new row waits for the store. The counts of the others are due as always.
        if commit_ms < due_ms {
            let earlier_rows = compute_rows(commit_ms);
            due_rows.retain(|key, _| earlier_rows.contains_key(key));
        }
        self.collect_due_rows(process, (epoch, ShardId(0)), Rows::new(), due_rows);
    }

    fn collect_due_rows(
        &mut self,
        process: ProcessId,
        (epoch, shard): (Epoch, ShardId),
        mut all_rows: Rows,
        due_rows: Rows,
    ) {
        if shard.0 == self.scenario.shard_count {
            self.model.last_timely_read_ms = self.now_ms;
            return assert_at_least(&all_rows, &due_rows, "P3: a reveal is overdue");
        }
        self.read_rows(process, (epoch, shard), move |simulation, rows| {
            all_rows.extend(rows);
            simulation.collect_due_rows(process, (epoch, ShardId(shard.0 + 1)), all_rows, due_rows);
        });
    }
}
