//! A restore without a report log, after which no node has the latest state of the cluster.

use asterism_cluster_api::{EpochState, NodeId};
use asterism_protocol::Epoch;

use super::rollbacks::{create_outage_scenario, forget_deletions, start_without_log};
use crate::faults::RestoreMethod::FileCopy;

const WITNESS: NodeId = NodeId(1);
const RESTORED_NODE: NodeId = NodeId(2);
const LAGGING_NODE: NodeId = NodeId(3);
const COLLECTOR: NodeId = NodeId(4);

#[test]
fn old_copy_marks_the_epochs_that_it_lacks_after_their_grace_period() {
    let mut simulation = start_without_log(create_outage_scenario(20));
    simulation.run_for(2000);
    let old_disk = simulation.copy_disk(RESTORED_NODE, FileCopy);
    let duration_ms =
        simulation.scenario.schedule.start_ms(Epoch::new(2)) + 5000 - simulation.now_ms;
    let downtime_ms = 25_000;
    simulation.inject_crash(LAGGING_NODE, duration_ms + downtime_ms);
    simulation.run_for(duration_ms);
    let mut reports = simulation.model.reports.iter();
    assert!(
        reports.any(|each| each.report.epoch == Epoch::new(2) && each.acknowledged_ms.is_some())
    );

    simulation.inject_empty_disk(WITNESS, downtime_ms);
    simulation.inject_empty_disk(COLLECTOR, downtime_ms);
    simulation.replace_disk(RESTORED_NODE, old_disk, downtime_ms);
    forget_deletions(&mut simulation);
    let lost_epochs = [1, 2].map(Epoch::new);
    // They close without result files.
    simulation.model.closed_epochs.extend(lost_epochs);
    simulation.run_for(downtime_ms + 20_000);
    for epoch in lost_epochs {
        assert!(
            simulation.is_incomplete(epoch),
            "epoch {epoch} is not marked"
        );
    }
}

/// The disks equal those of a crash at the time of the copies, followed by a move of all
/// directories. Checks that the earlier reports count, and returns whether all do or the epoch is marked.
fn restore_all_nodes() -> bool {
    let mut simulation = start_without_log(create_outage_scenario(40));
    simulation.run_for(5000);
    let nodes = [WITNESS, RESTORED_NODE, LAGGING_NODE, COLLECTOR];
    let old_disks = nodes.map(|id| (id, simulation.copy_disk(id, FileCopy)));
    let lost_ms = simulation.now_ms..simulation.now_ms + 5100;
    simulation.run_for(5000);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.wait_for_status("the epoch is closed", 60_000, |status| {
        status.epochs[0].state == EpochState::Closed
    });
    let process = simulation.select_ready_process().unwrap();
    let (counters, _) = simulation.read_results(process, Epoch::new(0));
    let (acknowledged_count, _) =
        (simulation.model).compute_rows(Epoch::new(0), |tracked| tracked.acknowledged_ms.is_some());
    let (retained_count, _) = simulation.model.compute_rows(Epoch::new(0), |tracked| {
        (tracked.acknowledged_ms).is_some_and(|time_ms| !lost_ms.contains(&time_ms))
    });
    assert!(
        (retained_count..=acknowledged_count).contains(&counters.accepted),
        "accepted={}, expected {retained_count}..={acknowledged_count}",
        counters.accepted
    );
    counters.accepted == acknowledged_count || simulation.is_incomplete(Epoch::new(0))
}

#[test]
fn restore_of_all_nodes_keeps_the_reports_from_before_the_copies_and_is_marked() {
    assert!(
        restore_all_nodes(),
        "P1: acknowledged reports are lost without a mark"
    );
}
