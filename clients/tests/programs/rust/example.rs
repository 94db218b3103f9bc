mod metrics;

use std::{sync::Arc, time::Duration};

use asterism_client::{Client, ClientConfig, FileStore, HttpTransport, parse_metrics};
use metrics::{EngineLabel, SearchesMetric};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut config = ClientConfig::from_json(std::fs::read("client.json")?)?;
    config.metrics = parse_metrics(metrics::DEFINITIONS)?;
    let transport = Arc::new(HttpTransport::from_config(&config)?);
    let store = FileStore::open(std::env::args().nth(1).ok_or("expected a directory")?)?;
    let client = Client::open(config, transport, store)?;
    let client = Arc::new(client.with_error_handler(|error| println!("{error}")));
    let (sender, recorder) = (client.clone(), client.recorder());
    tokio::spawn(async move { sender.run().await });
    for _ in 0..7 {
        let engine = EngineLabel::Wikipedia;
        SearchesMetric { engine }.add(&recorder, 1)?;
    }

    // An application keeps running here. The client sends the count after the epoch's end.
    while client.list_sent().is_empty() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    println!("sent {}", client.list_sent()[0].values.join(" "));
    Ok(())
}
