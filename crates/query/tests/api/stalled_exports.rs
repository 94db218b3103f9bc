//! Downloads whose readers have stopped.

use crate::fixture::*;

#[tokio::test]
async fn stalled_download_yields_to_a_waiting_export_and_ends_with_an_error() {
    let fixture = Fixture::start().await;
    // Each row repeats its ancestors' values, so the file exceeds the sockets' buffers.
    let [first, second] = ["a", "b"].map(|text| text.repeat(100));
    fixture.cluster.add_row(EPOCH, 0, &[&first], (50, 50));
    fixture
        .cluster
        .add_row(EPOCH, 0, &[&first, &second], (50, 50));
    for index in 0..50_000 {
        let values = [&first, &second, &format!("{index:0100}")];
        fixture.cluster.add_row(EPOCH, index, &values, (50, 50));
    }
    let path = format!("{METRIC_PATH}/export");
    let mut stalled_responses = Vec::new();
    for _ in 0..8 {
        stalled_responses.push(fixture.send_get(&path).await);
    }
    let small_path = format!("{path}?depth=1");
    wait_until(async || fixture.send_get(&small_path).await.status() == 200).await;

    let mut failure_count = 0;
    for response in stalled_responses {
        match response.text().await {
            Ok(text) => assert_eq!(text.lines().count(), 50_002),
            Err(_) => failure_count += 1,
        }
    }
    assert!(
        (1..8).contains(&failure_count),
        "{failure_count} downloads have failed"
    );
}
