//! The close of an epoch whose results are larger than `disk_reserve_mib`.

use asterism_cluster::Event;
use asterism_cluster_api::{AdminCommand, EpochState, IntakeOutcome, REQUEST_TIMEOUT, Unavailable};
use asterism_protocol::{Attribute, Epoch, Metric, split_report};
use asterism_shard::{IntakeBuilder, ReportIdHasher};

use super::create_scenario;
use crate::Scenario;
use crate::simulation::Simulation;

const EPOCH: Epoch = Epoch(0);

#[test]
fn epoch_whose_rows_fill_the_disks_closes() {
    let mut simulation = Simulation::new(Scenario {
        shard_count: 1,
        ..create_scenario(120, 1)
    });
    simulation.restart_with_budget(3);
    let attributes = (0..16).map(|index| Attribute::new(format!("attribute_{index}"), 1980));
    let metric = Metric::new("wide", 2, attributes.collect()).unwrap();
    simulation.workload.metrics.push(metric.clone());
    simulation.execute_command(AdminCommand::ApplyMetrics(vec![metric]), |_| {});
    simulation.run_for(2000);
    // The reserve is 8 MiB.
    (simulation.hosts.values()).for_each(|host| host.disk.set_capacity(Some(32 << 20)));

    let refusal = IntakeOutcome::Unavailable(Unavailable::DiskFull);
    let value_count = (0..200).find(|&number| publish_value(&mut simulation, number) == refusal);
    assert!(value_count > Some(10), "value_count={value_count:?}");
    simulation.wait_for_status("the epoch closes", 180_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
}

/// Submits two reports of the last metric, which create rows of 270 kB.
fn publish_value(simulation: &mut Simulation, number: u32) -> IntakeOutcome {
    let process = simulation.select_ready_process().unwrap();
    let view = &simulation.get_process_mut(process).unwrap().view;
    let hasher = ReportIdHasher::new(&view.epochs[&EPOCH].hash_key);
    let (workload, mut builder) = (&mut simulation.workload, IntakeBuilder::new());
    let metric_index = workload.metrics.len() - 1;
    for client in 0..2 {
        let row = (metric_index, vec![format!("{number:-<1980}"); 16]);
        let mut report = workload.seal_measurement(EPOCH, client, row, &mut simulation.rng);
        let encoder = builder.begin_report(hasher.hash_report(&report.bytes), report.slot);
        let (context, layer) = split_report(&mut report.bytes).unwrap();
        encoder.finish_sealed(metric_index as u32, &context, layer);
    }
    let outcome = simulation.wait_for_reply(|simulation, reply| {
        let event = Event::SubmitIntake {
            epoch: EPOCH,
            timeout: REQUEST_TIMEOUT,
            metric_count: metric_index as u32 + 1,
            intake: builder.take_payload(),
            reply,
        };
        simulation.schedule_input(process, 0, event)
    });
    simulation.run_for(500);
    outcome.unwrap()
}
