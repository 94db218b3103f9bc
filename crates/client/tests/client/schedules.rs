//! One store that is opened with the schedules of two clusters.

use std::sync::mpsc::channel;

use asterism_client::*;

use crate::mock::{DAY_MS, Mock, VALUES, create_config};

#[tokio::test]
async fn measurement_reaches_only_the_cluster_for_which_it_was_recorded() {
    for (elapsed_days, is_delivered) in [(0, true), (8, false)] {
        let (mocks, store) = ([Mock::new(), Mock::new()], MemoryStore::default());
        mocks[1].lock().schedule.length_s *= 2;
        let (sender, drop_reasons) = channel();
        let open_client = |index: usize| {
            let (mut config, sender) = (create_config(), sender.clone());
            config.schedule = mocks[index].lock().schedule;
            (mocks[index].open_client(config, store.clone()))
                .with_drop_handler(move |drop| sender.send(drop.reason).unwrap())
        };
        open_client(0).record("m0", &VALUES).unwrap();
        for index in [1, 0] {
            mocks[index].advance_time(elapsed_days * DAY_MS);
            mocks[index].drain_client(&open_client(index)).await;
        }
        let report_counts = mocks.each_ref().map(|mock| mock.lock().reports.len());
        assert_eq!(report_counts, [usize::from(is_delivered), 0]);
        let expected_reason = (!is_delivered).then_some(DropReason::Expired);
        assert_eq!(drop_reasons.try_recv().ok(), expected_reason);
    }
}
