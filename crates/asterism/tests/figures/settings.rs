//! What `settings` does while the report log's store is down.

use asterism_cluster_api::Unavailable;

use crate::commands::{run_command, write_cluster_file};
use crate::fixture::Fixture;

#[tokio::test]
async fn each_option_is_sent_and_named_although_the_first_has_an_unknown_outcome() {
    let fixture = Fixture::start().await;
    write_cluster_file(&fixture);
    *fixture.cluster.command_error.lock() = Some(Unavailable::UnloggedCommand.into());
    let arguments = ["settings", "--shard-count=6", "--drain-timeout=2h"];
    let (stdout, stderr) = run_command(&fixture, &arguments.map(String::from)).await;
    assert_eq!(stdout, None);
    for expected in ["--shard-count: ", "--drain-timeout: ", "outcome is unknown"] {
        assert!(stderr.contains(expected), "{stderr}");
    }
    assert!(!stderr.contains("check that the cluster"), "{stderr}");
}
