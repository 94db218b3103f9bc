//! What a bucket concludes from the answers of a faulty store or proxy.

use std::sync::{Arc, Mutex};

use asterism_report_log::{
    DEFAULT_REGION, ReportLogConfig, S3Config, Store, StoreRequest, StoreResponse,
};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// A store on loopback that passes the check of the bucket.
struct MockBucket {
    store: Arc<dyn Store>,
    /// The first line of each request so far.
    request_lines: Arc<Mutex<Vec<String>>>,
    _directory: tempfile::TempDir,
}

/// `get_answer` takes the first line of any other request, and returns the status and the body.
async fn start_bucket(get_answer: fn(&str) -> (u16, String)) -> MockBucket {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let s3 = S3Config {
        endpoint: format!("http://{}", listener.local_addr().unwrap()),
        region: DEFAULT_REGION.into(),
        bucket: "log".into(),
        prefix: String::new(),
        credentials_path: directory.path().join("credentials.toml"),
    };
    let credentials = "access_key_id = 'key'\nsecret_access_key = 'secret'\n";
    std::fs::write(&s3.credentials_path, credentials).unwrap();
    let request_lines = Arc::<Mutex<Vec<String>>>::default();
    let recorded_lines = request_lines.clone();
    tokio::spawn(async move {
        loop {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut lines = BufReader::new(&mut socket).lines();
            let line = lines.next_line().await.unwrap().unwrap();
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
            let (status, body) = match line.as_str() {
                line if line.contains("?versioning") => (200, String::new()),
                line if line.starts_with("PUT /log/create-check") => (412, String::new()),
                line => get_answer(line),
            };
            recorded_lines.lock().unwrap().push(line);
            let response = format!(
                "HTTP/1.1 {status} Mock\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(response.as_bytes()).await.unwrap();
        }
    });
    let config = ReportLogConfig {
        directory: None,
        s3: Some(s3),
    };
    MockBucket {
        store: config.open_store().unwrap(),
        request_lines,
        _directory: directory,
    }
}

fn format_listing(keys: &[&str], continuation_token: &str) -> (u16, String) {
    let format_entry = |key| format!("<Contents><Key>{key}</Key><Size>0</Size></Contents>");
    let entries = String::from_iter(keys.iter().map(format_entry));
    let token = format!("<NextContinuationToken>{continuation_token}</NextContinuationToken>");
    (
        200,
        format!("<ListBucketResult>{entries}{token}</ListBucketResult>"),
    )
}

fn create_listing(prefix: &str, start_after: Option<&str>) -> StoreRequest {
    StoreRequest::List {
        prefix: prefix.into(),
        start_after: start_after.map(Into::into),
        max_count: 1,
    }
}

#[tokio::test]
async fn status_404_proves_no_absence_and_no_error_discards_the_client() {
    let bucket = start_bucket(|_| (404, "<Error><Code>NoSuchKey</Code></Error>".into())).await;
    let create_read = |key: &str| StoreRequest::Read { key: key.into() };
    let result = bucket.store.execute_request(create_read("facts/1")).await;
    assert_eq!(result, Ok(StoreResponse::NotFound));
    for request in [
        create_read("closes/0000000001"),
        create_read("generations/0000000001"),
        StoreRequest::Find { key: "a".into() },
        StoreRequest::DeleteAll { prefix: "a".into() },
    ] {
        let result = bucket.store.execute_request(request.clone()).await;
        assert!(result.is_err(), "{request:?} has the result {result:?}");
    }
    let lines = bucket.request_lines.lock().unwrap();
    let checks = lines.iter().filter(|line| line.contains("?versioning"));
    assert_eq!(checks.count(), 1);
}

#[tokio::test]
async fn bucket_listing_skips_directory_markers_and_fails_without_progress() {
    let bucket = start_bucket(|line| match line {
        _ if line.contains("prefix=endless") => format_listing(&[], "same"),
        _ if line.contains("continuation-token=second") => format_listing(&["a/b/c"], ""),
        _ => format_listing(&["a/", "a/b/"], "second"),
    })
    .await;
    let result = bucket.store.execute_request(create_listing("a", None));
    let Ok(StoreResponse::Entries(entries)) = result.await else {
        panic!("the listing fails");
    };
    assert_eq!(
        Vec::from_iter(entries.into_iter().map(|own| own.key)),
        ["a/b/c"]
    );
    for (request, expected) in [
        (
            create_listing("a", Some("a/b/c")),
            "expected ascending keys",
        ),
        (
            create_listing("endless", None),
            "repeats its continuation token",
        ),
    ] {
        let error = bucket.store.execute_request(request).await.unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}
