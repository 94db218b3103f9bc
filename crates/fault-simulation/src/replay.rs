//! The collector's part in a replay of the report log.

use asterism_cluster::Event;
use asterism_cluster_api::{ReplayBatch, ReplayOutput};

use crate::simulation::{ProcessId, Simulation};

/// The time in which a collector opens a batch.
const OPENING_DURATION_MS: u64 = 2;

impl Simulation {
    /// Opens each batch of `process`, for as long as that runs.
    pub fn take_replay_batch(&mut self, process: ProcessId) {
        let reply = self.create_reply(move |simulation, batch: ReplayBatch| {
            let id = batch.id;
            let output = simulation.open_replay_batch(process, batch);
            simulation.schedule_input(
                process,
                OPENING_DURATION_MS,
                Event::FinishReplayBatch(id, output),
            );
            simulation.take_replay_batch(process);
        });
        self.schedule_input(
            process,
            OPENING_DURATION_MS,
            Event::TakeReplayBatch(Box::new(reply)),
        );
    }

    fn open_replay_batch(
        &mut self,
        process: ProcessId,
        batch: ReplayBatch,
    ) -> Option<ReplayOutput> {
        let view = self.get_process_mut(process)?.view.epochs.get(&batch.epoch);
        let view = view
            .filter(|view| view.is_replaying && view.generation == batch.generation)?
            .clone();
        let objects = Vec::from_iter(batch.objects);
        let reports = Vec::from_iter(objects.iter().flatten().flatten().copied());
        Some(ReplayOutput {
            intake: self.build_intake(&reports, &view),
            metric_count: self.workload.metrics.len() as u32,
            has_damage: objects.contains(&None),
        })
    }
}
