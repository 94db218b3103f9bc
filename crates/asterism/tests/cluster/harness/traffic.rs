//! TCP proxies that count what clients and TLS servers exchange.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

#[derive(Default)]
pub struct Traffic(Mutex<TrafficCounts>);

#[derive(Clone, Debug, Default)]
pub struct TrafficCounts {
    pub connection_count: u64,
    /// From the clients to the servers.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The number of connections for each size of the first TLS record.
    pub client_hello_sizes: BTreeMap<u16, u64>,
}

impl Traffic {
    /// Returns the URL of a proxy for each of `urls`.
    pub async fn start_proxies(self: &Arc<Self>, urls: &[String]) -> Vec<String> {
        let mut proxy_urls = Vec::new();
        for url in urls {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            proxy_urls.push(format!("https://{}", listener.local_addr().unwrap()));
            let address = url.trim_start_matches("https://").to_owned();
            let traffic = self.clone();
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(traffic.clone().forward_connection(client, address.clone()));
                }
            });
        }
        proxy_urls
    }

    pub fn get_counts(&self) -> TrafficCounts {
        self.0.lock().unwrap().clone()
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream, address: String) {
        let mut server = TcpStream::connect(address).await.unwrap();
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        self.0.lock().unwrap().connection_count += 1;
        let mut is_first_read = true;
        let count_sent = |bytes: &[u8]| {
            let mut counts = self.0.lock().unwrap();
            counts.sent_bytes += bytes.len() as u64;
            if let (true, &[_, _, _, high, low, ..]) = (std::mem::take(&mut is_first_read), bytes) {
                let size_bytes = u16::from_be_bytes([high, low]);
                *counts.client_hello_sizes.entry(size_bytes).or_default() += 1;
            }
        };
        let count_received = |bytes: &[u8]| {
            // The server's `close_notify` races the client's end of the connection.
            if !matches!(bytes, [23, 3, 3, 0, 19, alert @ ..] if alert.len() == 19) {
                self.0.lock().unwrap().received_bytes += bytes.len() as u64;
            }
        };
        tokio::select! {
            () = copy_bytes(client_reader, server_writer, count_sent) => {}
            () = copy_bytes(server_reader, client_writer, count_received) => {}
        }
    }
}

async fn copy_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut observe_bytes: impl FnMut(&[u8]),
) {
    let mut buffer = vec![0; 65_536];
    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
        observe_bytes(&buffer[..length]);
        if writer.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}
