//! An outage of the report log's store that lasts across the start of an epoch.

use asterism_protocol::Epoch;

use super::rollbacks::{create_outage_scenario, start_without_readers};
use crate::simulation::StoreOutage;

#[test]
fn new_leader_starts_the_epoch_whose_key_is_logged_and_no_node_turns_unhealthy() {
    let mut simulation = start_without_readers(create_outage_scenario(120));
    simulation.run_for(10_000);
    simulation.store.outage = Some(StoreOutage::Refused);
    let leader = simulation.fetch_status().unwrap().metadata.leader.unwrap();
    simulation.inject_crash(leader, 5000);
    for _ in 0..2 {
        simulation.run_for(120_000);
        let epochs = simulation.fetch_status().unwrap().epochs;
        let has_epoch = |number| epochs.iter().any(|own| own.epoch == Epoch::new(number));
        assert_eq!([1, 2].map(has_epoch), [true, false]);
        for host in simulation.hosts.values() {
            let view = &host.process.as_ref().unwrap().view;
            assert_eq!(view.health.collector_fault, None);
        }
    }
}
