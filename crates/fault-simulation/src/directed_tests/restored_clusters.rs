//! A restore without a report log, after which no node has the latest state of the cluster.

use asterism_cluster_api::NodeId;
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
    let duration_ms = simulation.scenario.schedule.start_ms(Epoch(2)) + 5000 - simulation.now_ms;
    let downtime_ms = 25_000;
    simulation.inject_crash(LAGGING_NODE, duration_ms + downtime_ms);
    simulation.run_for(duration_ms);
    let mut reports = simulation.model.reports.iter();
    assert!(reports.any(|each| each.report.epoch == Epoch(2) && each.acknowledged_ms.is_some()));

    simulation.inject_empty_disk(WITNESS, downtime_ms);
    simulation.inject_empty_disk(COLLECTOR, downtime_ms);
    simulation.replace_disk(RESTORED_NODE, old_disk, downtime_ms);
    forget_deletions(&mut simulation);
    let lost_epochs = [1, 2].map(Epoch);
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
