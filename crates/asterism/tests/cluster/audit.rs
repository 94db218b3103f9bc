//! The audit log of the operator listener.

use serde_json::{Value, json};

use crate::harness::{TestCluster, wait_until_equal};

#[tokio::test]
async fn changes_exports_and_refusals_are_logged_with_the_token_name() {
    let cluster = TestCluster::start("--nodes 1 --set log.level='error'").await;
    let (directory, file) = (&cluster.directory, cluster.load_file());
    let admin_token = directory.read_file("node-1/admin.tokens");
    let admin_token = admin_token.lines().last().unwrap();
    directory.write_file("node-1/admin.tokens", &format!("{admin_token} # alice\n"));
    let token = directory
        .run_command("tokens issue bob --metric extensions")
        .await;
    let get_status = async |path: &str, token: &str| {
        cluster
            .get_status_code(&format!("{}{path}", file.operator_urls[0]), token.trim())
            .await
    };
    wait_until_equal(
        "the new token",
        async || get_status("/v1/token", &token).await,
        Some(200),
    )
    .await;
    let read_events = || {
        let log = directory.read_file("node-1/serve.log");
        assert!(
            !log.contains("personal") && !log.contains(token.trim()),
            "{log}"
        );
        let events = log
            .lines()
            .filter_map(|line| serde_json::from_str::<Value>(line).ok());
        Vec::from_iter(
            events
                .filter(|event| event["target"] == "asterism::audit")
                .map(|event| {
                    json!(
                        [
                            "action",
                            "method",
                            "path",
                            "subject",
                            "status",
                            "token_name"
                        ]
                        .map(|name| &event[name])
                    )
                }),
        )
    };
    let find_last_name = async || {
        directory.run_command("metrics apply metrics.toml").await;
        read_events().pop().map(|event| event[5].clone())
    };
    wait_until_equal("the new name", find_last_name, Some(json!("alice"))).await;

    let export_path = "/v1/epochs/0/metrics/extensions/export";
    assert_eq!(
        get_status(&format!("{export_path}?prefix=personal"), &token).await,
        Some(200)
    );
    assert_eq!(get_status("/v1/status", &token).await, Some(403));
    assert_eq!(
        get_status("/v1/status", "personal-0123456789").await,
        Some(401)
    );
    let hide = "rows hide --metric extensions --value personal";
    directory.assert_failure(hide, "--allow-unpublished").await;
    directory
        .run_command(&format!("{hide} --allow-unpublished"))
        .await;
    assert_eq!(
        directory
            .run_command("rows list-hidden --metric extensions")
            .await,
        "[\"personal\"]\n"
    );
    let expected = vec![
        json!(["change", "POST", "/v1/metrics", "extensions", 204, "alice"]),
        json!(["export", "GET", export_path, null, 200, "bob"]),
        json!(["refusal", "GET", "/v1/status", null, 403, "bob"]),
        json!(["refusal", "GET", "/v1/status", null, 401, null]),
        json!([
            "change",
            "POST",
            "/v1/metrics/extensions/hidden-rows",
            null,
            204,
            "alice"
        ]),
    ];
    let read_last_events = async || {
        let events = read_events();
        events[events.len().saturating_sub(5)..].to_vec()
    };
    wait_until_equal("the audit log", read_last_events, expected).await;
}
