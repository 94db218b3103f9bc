//! The archive against a real S3-compatible server, SeaweedFS, and against a model of AWS's policies.

use std::collections::HashMap;
use std::fs;
use std::sync::{Arc, Mutex};

use asterism_cluster_api::EpochState;
use asterism_s3::testing::start_seaweedfs;
use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3Builder;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::archive::expire_results;
use crate::export::{Rows, parse_parquet};
use crate::fixture::*;

#[tokio::test]
#[ignore = "needs SeaweedFS (weed) on PATH"]
async fn epoch_expires_only_after_its_multipart_upload() {
    let server_directory = tempfile::tempdir().unwrap();
    let (_server, endpoint) = start_seaweedfs(server_directory.path());
    let store = AmazonS3Builder::new()
        .with_endpoint(&endpoint)
        .with_allow_http(true)
        .with_bucket_name("results")
        .with_access_key_id("test-key")
        .with_secret_access_key("test-secret")
        .build()
        .unwrap();
    // An administrator's first write creates the bucket.
    wait_until(async || store.put(&"ready".into(), "1".into()).await.is_ok()).await;

    let credentials_path = server_directory.path().join("credentials.toml");
    let write_credentials = |secret| {
        let text = format!("access_key_id = 'test-key'\nsecret_access_key = '{secret}'");
        fs::write(&credentials_path, text).unwrap();
    };
    write_credentials("revoked-secret");
    let s3 = json!({
        "endpoint": endpoint, "bucket": "results", "prefix": "eu/production/",
        "credentials_path": credentials_path,
    });
    let fixture = Fixture::start_with(&["a", "b", "c"], 3, |config| {
        config.archive = serde_json::from_value(json!({"s3": s3})).unwrap();
    });
    let fixture = fixture.await.unwrap();
    let mut generator = StdRng::seed_from_u64(1);
    let mut expected = Rows::new();
    for index in 0..250_000 {
        let values = vec![hex::encode(generator.random::<[u8; 50]>())];
        fixture.cluster.add_row(5, index, &values, (50, 71));
        expected.push((values, (50, 71)));
    }
    expected.sort();
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    assert_problem(expire_results(&fixture, 5).await, 409, "403").await;

    write_credentials("test-secret");
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    let object = store
        .get(&"eu/production/5/usage.parquet".into())
        .await
        .unwrap();
    assert!(
        object.meta.size > 20 << 20,
        "the upload has fewer than three parts"
    );
    assert!(parse_parquet(object.bytes().await.unwrap()) == expected);
}

/// A bucket whose credentials lack `s3:ListBucket`.
#[derive(Default)]
struct BucketModel {
    /// By the path of the request.
    objects: HashMap<String, Bytes>,
    denies_get_object: bool,
    has_object_lock: bool,
    /// Whether the objects are in a storage class such as GLACIER.
    is_offline: bool,
    /// The number of further requests that a proxy answers with 404.
    misrouted_count: usize,
}

/// Returns once epoch 5 is closed.
async fn start_with_bucket(
    bucket: BucketModel,
    prefix: &str,
) -> (Fixture, Arc<Mutex<BucketModel>>, tempfile::NamedTempFile) {
    let bucket = Arc::new(Mutex::new(bucket));
    let state = bucket.clone();
    let handle_request = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let (mut bucket, path) = (state.lock().unwrap(), uri.path().to_owned());
        let has_checksum = headers.contains_key("x-amz-checksum-sha256");
        let is_denied = bucket.denies_get_object || (bucket.is_offline && method == Method::GET);
        let (status, body) = match bucket.objects.get(&path) {
            _ if bucket.misrouted_count > 0 => {
                bucket.misrouted_count -= 1;
                (StatusCode::NOT_FOUND, Bytes::new())
            }
            _ if method == Method::PUT && bucket.has_object_lock && !has_checksum => {
                (StatusCode::BAD_REQUEST, Bytes::new())
            }
            _ if method == Method::PUT => {
                bucket.objects.insert(path, body);
                (StatusCode::OK, Bytes::new())
            }
            Some(object) if !is_denied => (StatusCode::OK, object.clone()),
            _ => (StatusCode::FORBIDDEN, Bytes::new()),
        };
        (status, [("etag", "\"1\"")], body)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());

    let credentials = tempfile::NamedTempFile::new().unwrap();
    fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let s3 = json!({
        "endpoint": endpoint, "bucket": "results", "prefix": prefix,
        "credentials_path": credentials.path(),
    });
    let fixture = Fixture::start_with(&["a"], 1, |config| {
        config.archive = serde_json::from_value(json!({"s3": s3})).unwrap();
    });
    let fixture = fixture.await.unwrap();
    fixture.cluster.add_row(5, 0, &["x"], (50, 71));
    fixture.cluster.set_epoch_state(5, EpochState::Closed);
    (fixture, bucket, credentials)
}

fn has_object(bucket: &Mutex<BucketModel>, key: &str) -> bool {
    let path = format!("/results/{key}");
    bucket.lock().unwrap().objects.contains_key(&path)
}

#[tokio::test]
async fn archive_needs_get_object_but_not_list_bucket() {
    let bucket = BucketModel {
        denies_get_object: true,
        ..Default::default()
    };
    let (fixture, bucket, _credentials) = start_with_bucket(bucket, "").await;
    assert_problem(expire_results(&fixture, 5).await, 409, "s3:GetObject").await;
    assert!(!has_object(&bucket, "5/usage.parquet"));

    bucket.lock().unwrap().denies_get_object = false;
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(has_object(&bucket, "5/usage.parquet") && has_object(&bucket, "5/manifest.json"));
}

#[tokio::test]
async fn bucket_with_object_lock_accepts_the_archive() {
    let bucket = BucketModel {
        has_object_lock: true,
        ..Default::default()
    };
    let (fixture, bucket, _credentials) = start_with_bucket(bucket, "").await;
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(has_object(&bucket, "5/manifest.json"));
}

#[tokio::test]
async fn prefix_is_encoded_once() {
    let (fixture, bucket, _credentials) = start_with_bucket(Default::default(), "é~/").await;
    assert_eq!(expire_results(&fixture, 5).await.status(), 204);
    assert!(has_object(&bucket, "%C3%A9~/5/manifest.json"));
}

#[tokio::test]
async fn prefix_with_an_empty_or_dot_segment_keeps_its_location_of_release_0_3_0() {
    for (prefix, expected) in [("a//b", "a/b"), ("./b", "%252E/b")] {
        let (fixture, bucket, _credentials) = start_with_bucket(Default::default(), prefix).await;
        assert_eq!(expire_results(&fixture, 5).await.status(), 204);
        assert!(has_object(&bucket, &format!("{expected}/5/manifest.json")));
    }
}

#[tokio::test]
async fn offline_manifest_is_not_overwritten() {
    let (fixture, bucket, _credentials) = start_with_bucket(Default::default(), "").await;
    wait_until(async || has_object(&bucket, "5/manifest.json")).await;
    let get_manifest = || bucket.lock().unwrap().objects["/results/5/manifest.json"].clone();
    let expected = get_manifest();
    bucket.lock().unwrap().is_offline = true;
    fixture.cluster.mark_incomplete(5);
    assert_problem(
        expire_results(&fixture, 5).await,
        409,
        "exists, but cannot be read",
    )
    .await;
    assert_eq!(get_manifest(), expected);
}

#[tokio::test]
async fn short_outage_of_a_proxy_permits_no_overwrite_of_the_only_complete_copy() {
    for misrouted_count in 1..=6 {
        let (fixture, bucket, _credentials) = start_with_bucket(Default::default(), "").await;
        wait_until(async || has_object(&bucket, "5/manifest.json")).await;
        let get_file = || bucket.lock().unwrap().objects["/results/5/usage.parquet"].clone();
        let expected = get_file();
        {
            let mut bucket = bucket.lock().unwrap();
            let object = bucket.objects.get_mut("/results/5/manifest.json").unwrap();
            let mut manifest: serde_json::Value = serde_json::from_slice(object).unwrap();
            manifest["reports"]["accepted"] = 40.into();
            *object = manifest.to_string().into();
            bucket.misrouted_count = misrouted_count;
        }
        fixture.cluster.discard_results(5);
        fixture.cluster.mark_incomplete(5);
        wait_until(async || expire_results(&fixture, 5).await.status() == 204).await;
        assert!(get_file() == expected, "misrouted_count={misrouted_count}");
    }
}
