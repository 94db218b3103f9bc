//! The query commands at a node that loses the metadata leader between two of their requests.

use asterism_deployment::ClusterFile;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

/// Forwards one request to the first node, and marks everything but the list of epochs as stale.
async fn forward_request(mut stream: TcpStream, file: &ClusterFile) -> anyhow::Result<()> {
    let mut lines = BufReader::new(&mut stream).lines();
    let request_line = lines.next_line().await?.unwrap_or_default();
    while (lines.next_line().await?).is_some_and(|line| !line.is_empty()) {}
    let path = request_line.split(' ').nth(1).unwrap_or_default();
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    let request = (builder.build()?).get(format!("{}{path}", file.operator_urls[0]));
    let response = request.bearer_auth(&file.operator_token).send().await?;
    let (status, mut body) = (response.status(), response.text().await?);
    if path.starts_with("/v1/epochs/") {
        body = body.replace(r#""state":"open""#, r#""state":"closed","is_stale":true"#);
    }
    let headers = "connection: close\r\nasterism-counts: unconfirmed";
    let response = format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}");
    Ok(stream.write_all(response.as_bytes()).await?)
}

#[tokio::test]
async fn commands_print_unconfirmed_counts_only_if_no_node_has_others() {
    let cluster = TestCluster::start("--nodes 1").await;
    let (directory, file) = (&cluster.directory, cluster.load_file());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let urls = [proxy_url, file.operator_urls[0].clone()];
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            forward_request(stream, &file).await.ok();
        }
    });
    for url_count in [1, 2] {
        let mut file: serde_json::Value =
            serde_json::from_str(&directory.read_file("cluster.json")).unwrap();
        file["operator_urls"] = urls[..url_count].into();
        directory.write_file("cluster.json", &file.to_string());
        for command in [
            "epoch show 0",
            "export --metric extensions --epoch 0",
            "query --metric extensions --epoch 0",
            "trend --metric extensions --epoch 0 --value a",
        ] {
            let output = directory.build_command(command).output().await.unwrap();
            let description = format!("{command}: {output:?}");
            assert!(output.status.success(), "{description}");
            let is_unconfirmed = description.contains("unconfirmed");
            assert_eq!(is_unconfirmed, url_count == 1, "{description}");
        }
    }
}
