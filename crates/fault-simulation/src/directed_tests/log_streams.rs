//! A writer adds streams while the report log's store is slower than its reports.

use std::collections::BTreeSet;

use asterism_report_log::ObjectId;

use super::create_scenario;
use crate::simulation::Simulation;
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
fn slow_store_gets_parallel_streams_which_then_stop_writing() {
    let mut simulation = start_cluster();
    let writer_count = simulation.hosts.len();
    simulation.run_for(5000);
    (0..20).for_each(|_| simulation.send_new_reports());
    simulation.store.max_delay_ms = 300;
    simulation.run_for(2000);
    // Revealed secrets add one stream per node.
    assert!(count_writing_streams(&mut simulation, 3000) >= 4 * writer_count);
    simulation.stop_faults();
    simulation.store.max_delay_ms = 2;
    simulation.run_for(16_000);
    simulation.faults.has_stopped = false;
    simulation.send_new_reports();
    assert!(count_writing_streams(&mut simulation, 2000) <= 2 * writer_count);
    simulation.finish_run();
}
