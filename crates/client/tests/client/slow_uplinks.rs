//! A backlog whose upload takes longer than the transport's timeout.

use asterism_client::*;
use asterism_envelope::UPLOAD_PATH;
use tokio::time::{sleep, timeout};

use crate::mock::VALUES;
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::uploads::{SECOND, create_client};

#[tokio::test(start_paused = true)]
async fn upload_that_times_out_is_split() {
    // One long run, and runs that end before the timeout.
    for (run_count, duration) in [(1, 300 * SECOND), (12, 25 * SECOND)] {
        let (relays, store) = (MockRelays::new(), MemoryStore::default());
        relays.lock().uplink_bytes_per_s = Some(1000);
        let open_client = || relays.open_client(create_relay_config(), &store);
        let client = open_client();
        (0..256).for_each(|_| client.record("m0", &VALUES).unwrap());
        for _ in 0..run_count {
            timeout(duration, open_client().flush()).await.ok();
            sleep(60 * SECOND).await;
        }
        let flags = relays.mock.extract_share_flags(VALUES);
        assert_eq!(flags.len(), 256, "run_count={run_count}");
        assert_eq!(flags.iter().filter(|flags| flags[1]).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_and_one_lost_response_split_no_upload() {
    let (relays, client) = create_client();
    let faults = [[Fault::Refusal(503); 4].as_slice(), &[Fault::LostResponse]].concat();
    (relays.lock().faults).extend(faults.into_iter().map(|fault| (UPLOAD_PATH, fault)));
    (0..256).for_each(|_| client.record("m0", &VALUES).unwrap());
    client.flush().await;
    let shapes = relays.list_upload_shapes();
    assert!(shapes.iter().all(|&(_, count)| count == 256), "{shapes:?}");
}
