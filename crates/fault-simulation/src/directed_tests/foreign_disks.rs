//! The simulated clusters have no `cluster.id`, like those that earlier releases have created.

use asterism_cluster_api::{CauseCode, NodeId};
use rayon::prelude::*;

use super::rollbacks::{
    create_outage_scenario, finish_without_loss, start_without_readers, wait_for_acknowledgement,
};
use crate::Scenario;
use crate::faults::RestoreMethod::FileCopy;

/// The foreign disk has longer logs, so it takes the intact ones for old copies.
#[test]
fn disk_of_another_cluster_is_named_and_replaces_no_intact_one() {
    let cases = [false, true].map(|has_log| [3, 4].map(|id| (has_log, NodeId(id))));
    (cases.concat().into_par_iter()).for_each(|(has_report_log, id)| {
        let [mut simulation, mut other_cluster] = [0, 1].map(|seed| {
            start_without_readers(Scenario {
                seed,
                has_report_log,
                ..create_outage_scenario(90)
            })
        });
        simulation.run_for(5000);
        other_cluster.run_for(20_000);
        simulation.replace_disk(id, other_cluster.copy_disk(id, FileCopy), 100);
        simulation.run_for(20_000);
        wait_for_acknowledgement(&mut simulation, 5000);
        let cause = simulation.wait_for_cause(CauseCode::DiskForeign, 1000);
        assert_eq!(cause.nodes, [id]);
        simulation.inject_empty_disk(id, 100);
        finish_without_loss(simulation);
    });
}
