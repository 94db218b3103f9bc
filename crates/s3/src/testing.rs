//! A real S3-compatible server for tests. It needs SeaweedFS (`weed`) on the `PATH`.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use http::Method;
use tokio::process::{Child, Command};

use crate::{DEFAULT_REGION, S3Config, S3Connection};

const START_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns a server on loopback that ends with its drop, and its endpoint. Its administrator is
/// `test-key` with the secret `test-secret`.
pub fn start_seaweedfs(directory: &Path) -> (Child, String) {
    let identities = r#"{"identities": [{
        "name": "test",
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}],
        "actions": ["Admin"]
    }]}"#;
    fs::write(directory.join("s3.json"), identities).unwrap();
    let mut command = Command::new("weed");
    command
        .current_dir(directory)
        .kill_on_drop(true)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    command.args([
        "-logdir=.",
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-master.telemetry=false",
    ]);
    command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
    command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
    command.args(["-master.volumeSizeLimitMB=64", "-volume.max=32"]);
    let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    for (service, pair) in ["s3", "master", "volume", "filer"]
        .iter()
        .zip(ports.chunks(2))
    {
        command.arg(format!("-{service}.port={}", pair[0]));
        command.arg(format!("-{service}.port.grpc={}", pair[1]));
    }
    (
        command.spawn().expect("weed is on PATH"),
        format!("http://127.0.0.1:{}", ports[0]),
    )
}

/// Waits until the server at `endpoint` has created `bucket`, and writes its credentials to `directory`.
pub async fn create_bucket(directory: &Path, endpoint: &str, bucket: &str) -> S3Config {
    let config = S3Config {
        endpoint: endpoint.into(),
        region: DEFAULT_REGION.into(),
        bucket: bucket.into(),
        prefix: String::new(),
        credentials_path: directory.join("credentials.toml"),
    };
    let credentials = "access_key_id = 'test-key'\nsecret_access_key = 'test-secret'\n";
    fs::write(&config.credentials_path, credentials).unwrap();
    put_bucket(&config, "", "").await;
    // A server that has just started holds its second write for about 20 s.
    for _ in 0..3 {
        put_bucket(&config, "/ready", "1").await;
    }
    config
}

/// Turns on the versioning of the bucket of `config`.
pub async fn enable_versioning(config: &S3Config) {
    let body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    put_bucket(config, "?versioning", body).await;
}

async fn put_bucket(config: &S3Config, suffix: &str, body: &str) {
    let connection = S3Connection::open(config, "s3").await.unwrap();
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        let response = connection
            .send_bucket_request(Method::PUT, suffix, body)
            .await;
        match response.map(|response| response.status()) {
            Ok(status) if status.is_success() => return,
            result => assert!(Instant::now() < deadline, "the last result is {result:?}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
