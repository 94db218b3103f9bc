//! A writer adds streams while the report log's store is slower than its reports.

use std::collections::BTreeSet;

use asterism_report_log::ObjectId;

use super::create_scenario;
use crate::simulation::{Simulation, StoreOutage};
use crate::start_simulation;

/// A stream is busy at 4 KiB.
fn start_cluster() -> Simulation {
    let mut scenario = create_scenario(100, 1);
    scenario.tuning.backlog_limit_bytes = 128 << 10;
    start_simulation(scenario)
}

fn list_objects(simulation: &Simulation) -> BTreeSet<ObjectId> {
    let keys = simulation.store.memory.objects.keys();
    keys.filter_map(|key| ObjectId::parse_key(key)).collect()
}

/// Returns the number of streams that gain an object within `duration_ms`.
fn count_writing_streams(simulation: &mut Simulation, duration_ms: u64) -> usize {
    let earlier_objects = list_objects(simulation);
    simulation.run_for(duration_ms);
    let objects = list_objects(simulation);
    BTreeSet::from_iter(objects.difference(&earlier_objects).map(|id| id.stream)).len()
}

#[test]
fn backlog_is_uploaded_in_parallel_streams_which_then_stop_writing() {
    let mut simulation = start_cluster();
    let writer_count = simulation.hosts.len();
    simulation.run_for(5000);
    simulation.store.outage = Some(StoreOutage::Refused);
    simulation.run_for(30_000);

    simulation.store.outage = None;
    simulation.store.max_delay_ms = 100;
    // This covers the delay of a retry, but no stream's whole backlog. Revealed secrets add streams.
    assert!(count_writing_streams(&mut simulation, 1500) >= 8 * writer_count);
    simulation.store.max_delay_ms = 2;
    simulation.wait_for_status("the gaps are closed", 20_000, |status| {
        status.health.causes.is_empty()
    });
    assert!(count_writing_streams(&mut simulation, 2000) <= 2 * writer_count);
    simulation.finish_run();
}
