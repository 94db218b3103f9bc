//! Requests of a trusted proxy.

use asterism_query::ProxyConfig;
use reqwest::{Method, RequestBuilder};
use serde_json::json;

use crate::fixture::*;

const PROXY_TOKEN: &str = "proxy-0123456789abcdef";

async fn start_behind_proxy(
    groups_header: &str,
) -> anyhow::Result<(Fixture, tempfile::NamedTempFile)> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, PROXY_TOKEN)?;
    let proxy = ProxyConfig {
        tokens_path: file.path().into(),
        groups_header: groups_header.into(),
        admin_groups: vec!["operators".into()],
        read_groups: vec!["analysts".into(), "données".into()],
    };
    let fixture = Fixture::start_with(&["age"], 1, |config| config.proxy = Some(proxy)).await?;
    Ok((fixture, file))
}

fn build_request(fixture: &Fixture, is_change: bool, groups: &str) -> RequestBuilder {
    let request = match is_change {
        true => (fixture.build_request(Method::POST, "/v1/time/confirm")).json(&json!({})),
        false => fixture.build_request(Method::GET, "/v1/epochs"),
    };
    request.header("x-forwarded-groups", groups.as_bytes())
}

#[tokio::test]
async fn groups_select_the_role() {
    let (fixture, _file) = start_behind_proxy("X-Forwarded-Groups").await.unwrap();
    for (groups, expected) in [
        ("staff, operators", [true, true]),
        ("analysts,operators", [true, true]),
        ("analysts", [true, false]),
        ("données", [true, false]),
        ("operators-2,Operators", [false, false]),
        ("", [false, false]),
    ] {
        for (is_change, is_permitted) in [false, true].into_iter().zip(expected) {
            let request = build_request(&fixture, is_change, groups);
            let response = request.basic_auth("alice", Some(PROXY_TOKEN)).send().await;
            let status = response.unwrap().status().as_u16();
            assert!(![401, 404].contains(&status), "{groups}: {status}");
            assert_eq!(status != 403, is_permitted, "{groups}: {status}");
        }
    }
}

#[tokio::test]
async fn groups_count_only_with_the_token_of_the_proxy() {
    let (fixture, _file) = start_behind_proxy("x-forwarded-groups").await.unwrap();
    let build_change = || build_request(&fixture, true, "operators");
    for (request, expected) in [
        (build_change(), 401),
        (build_change().basic_auth("alice", Some(ADMIN_TOKEN)), 401),
        (build_change().bearer_auth(PROXY_TOKEN), 401),
        (build_change().bearer_auth(READ_TOKEN), 403),
    ] {
        assert_eq!(request.send().await.unwrap().status(), expected);
    }
}

#[tokio::test]
async fn another_site_cannot_use_a_session_for_a_change() {
    let (fixture, _file) = start_behind_proxy("x-forwarded-groups").await.unwrap();
    for (name, value) in [
        ("sec-fetch-site", "cross-site"),
        ("sec-fetch-site", "same-site"),
        ("origin", "http://other.example"),
    ] {
        let request = build_request(&fixture, true, "operators").header(name, value);
        let response = request.basic_auth("alice", Some(PROXY_TOKEN)).send().await;
        assert_problem(response.unwrap(), 403, "another origin").await;
    }
}

#[tokio::test]
async fn invalid_header_name_stops_the_start() {
    let error = start_behind_proxy("user groups").await.err().unwrap();
    assert!(error.to_string().contains("operator.proxy.groups_header"));
}

#[tokio::test]
async fn user_name_and_token_may_contain_colons() {
    let (fixture, file) = start_behind_proxy("x-forwarded-groups").await.unwrap();
    let send_request = async |groups, token| {
        let request = build_request(&fixture, false, groups);
        request
            .basic_auth("f:ldap:alice", Some(token))
            .send()
            .await
            .unwrap()
    };
    assert_eq!(send_request("analysts", PROXY_TOKEN).await.status(), 200);
    assert_problem(
        send_request("", PROXY_TOKEN).await,
        403,
        r#""f:ldap:alice""#,
    )
    .await;

    let token = "proxy:0123456789:abcdef";
    assert_eq!(send_request("analysts", token).await.status(), 401);
    std::fs::write(&file, token).unwrap();
    wait_until(async || send_request("analysts", token).await.status() == 200).await;
}
