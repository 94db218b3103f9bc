//! A command succeeds only once the report log has it, and a restore then keeps its effect.

use asterism_cluster_api::{AdminCommand, AdminError, NodeId, Unavailable};
use asterism_protocol::Metric;

use super::rollbacks::{create_outage_scenario, start_without_readers};
use crate::faults::RestoreMethod;
use crate::faults::recovery::create_recover_command;
use crate::simulation::{Simulation, StoreOutage};

const NODES: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];
const UNKNOWN_OUTCOME: Option<Result<(), AdminError>> =
    Some(Err(AdminError::Unavailable(Unavailable::UnloggedCommand)));

fn start_cluster() -> Simulation {
    let mut simulation = start_without_readers(create_outage_scenario(600));
    simulation.run_for(5000);
    simulation
}

fn set_drain_timeout(
    simulation: &mut Simulation,
    timeout_s: u64,
) -> Option<Result<(), AdminError>> {
    simulation.send_command(NODES[1], AdminCommand::SetDrainTimeout(timeout_s))
}

fn wait_for_drain_timeout(simulation: &mut Simulation, expected_s: u64) {
    simulation.wait_for_status("the logged setting applies", 30_000, |status| {
        status.settings.drain_timeout_s == Some(expected_s)
    });
}

#[test]
fn command_succeeds_only_once_the_loss_of_all_disks_cannot_undo_it() {
    let mut simulation = start_cluster();
    simulation.store.outage = Some(StoreOutage::Refused);
    assert_eq!(set_drain_timeout(&mut simulation, 7000), UNKNOWN_OUTCOME);
    // It applies all the same, as a restriction must.
    wait_for_drain_timeout(&mut simulation, 7000);
    (simulation.store.outage, simulation.store.max_delay_ms) = (None, 300);
    assert_eq!(set_drain_timeout(&mut simulation, 8000), Some(Ok(())));
    simulation.store.outage = Some(StoreOutage::Refused);
    (NODES.into_iter()).for_each(|id| simulation.inject_empty_disk(id, 100));
    simulation.run_for(3000);
    (simulation.store.outage, simulation.store.max_delay_ms) = (None, 2);
    let result = simulation.send_command(NODES[0], create_recover_command(Vec::new()));
    assert_eq!(result, Some(Ok(())));
    wait_for_drain_timeout(&mut simulation, 8000);
}

#[test]
fn registration_whose_write_may_have_taken_effect_is_not_rejected() {
    let mut simulation = start_cluster();
    let attributes = simulation.workload.metrics[0].attributes().to_vec();
    let metric = Metric::new("later", 50, attributes).unwrap();
    simulation.store.outage = Some(StoreOutage::ResponsesLost);
    for _ in 0..3 {
        let command = AdminCommand::ApplyMetrics(vec![metric.clone()]);
        let result = simulation.send_command(NODES[1], command);
        assert!(
            matches!(result, Some(Err(AdminError::Unavailable(_)))),
            "{result:?}"
        );
    }
}

/// Returns nodes from before a successful command that have run for 20 s without the store.
fn restore_nodes_before_the_store() -> Simulation {
    let mut simulation = start_cluster();
    let old_disks = NODES.map(|id| (id, simulation.copy_disk(id, RestoreMethod::FileCopy)));
    assert_eq!(set_drain_timeout(&mut simulation, 7000), Some(Ok(())));
    simulation.store.outage = Some(StoreOutage::Refused);
    for (id, disk) in old_disks {
        simulation.replace_disk(id, disk, 100);
    }
    simulation.run_for(20_000);
    simulation
}

#[test]
fn restored_nodes_serve_no_old_setting_before_the_store_returns() {
    let status = restore_nodes_before_the_store().fetch_status();
    assert!(
        status.is_none_or(|status| status.settings.drain_timeout_s == Some(7000)),
        "the nodes serve the setting of their old copies"
    );
}

#[test]
fn restored_nodes_adopt_a_logged_command_although_they_start_before_the_store() {
    let mut simulation = restore_nodes_before_the_store();
    simulation.store.outage = None;
    wait_for_drain_timeout(&mut simulation, 7000);
}

#[test]
fn earlier_snapshot_confirms_no_command_while_a_later_write_may_have_taken_effect() {
    let mut simulation = start_cluster();
    assert_eq!(set_drain_timeout(&mut simulation, 7000), Some(Ok(())));
    simulation.store.outage = Some(StoreOutage::ResponsesLost);
    for timeout_s in [8000, 7000] {
        assert_eq!(
            set_drain_timeout(&mut simulation, timeout_s),
            UNKNOWN_OUTCOME
        );
    }
}
