//! Runs the shared scenarios against the Kotlin, Swift or Python package. `clients/tests` starts it.
//!
//! `ASTERISM_DRIVER` is a JSON array with the command of a *driver*, which opens the package's client
//! on real files, and reaches the mock servers over HTTP. A restart kills it. Its further arguments
//! are the configuration, the directory and the time. Each line of its input is the time and a call.
//! It saves, and prints the events, the call's error, the two lists and a last line with `done`.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::mock_relays::MockRelays;
use crate::scenarios::{
    ATTRIBUTE_COUNT, MAX_PASS_COUNT, Path, Profile, Scenario, Step, compare_values, load_scenarios,
};

/// Every scenario of these files that uses relays must run.
const REQUIRED_FILES: [&str; 4] = ["state-loss", "opt-out", "clocks", "retries"];

#[tokio::test(start_paused = true)]
#[ignore = "needs ASTERISM_DRIVER"]
async fn package_passes_the_shared_scenarios() {
    let (mut run_count, mut failures) = (0, Vec::new());
    for (file_stem, scenario) in load_scenarios() {
        if !scenario.list_paths().contains(&Path::Relays) {
            continue;
        }
        if !is_supported(&scenario) {
            assert!(!REQUIRED_FILES.contains(&&*file_stem), "{}", scenario.name);
            continue;
        }
        run_count += 1;
        let mut run = Run::start(&scenario).await;
        for (index, step) in scenario.steps.iter().enumerate() {
            if let Err(error) = run.run_step(step).await {
                failures.push(format!("{}, step {index}: {error}", scenario.name));
                break;
            }
        }
    }
    println!("{run_count} scenarios");
    assert!(run_count > 0 && failures.is_empty(), "{failures:#?}");
}

/// A package has no batch call, reports a full queue later, and does not show its writes. The limit
/// of sessions would make it wait in real time. Its driver's clock stands still during a call.
fn is_supported(scenario: &Scenario) -> bool {
    let is_supported_step = |step: &Step| match step {
        Step::ResetWriteCount | Step::SuspendInRequestS(_) => false,
        Step::Expect(expected) => !expected.contains_key("write_count"),
        Step::Record {
            measurements,
            error,
        } => error.is_none() || measurements.len() == 1,
        _ => true,
    };
    let has_limit = scenario.has_session_budget || scenario.max_pending_count.is_some();
    !has_limit && scenario.steps.iter().all(is_supported_step)
}

struct Run {
    profile: Profile,
    config: String,
    driver: Option<Arc<Mutex<Driver>>>,
    directory: TempDir,
    copied_state: Vec<u8>,
    /// What the driver has printed, by the names of the scenarios.
    observations: Value,
}

struct Driver {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Run {
    async fn start(scenario: &Scenario) -> Self {
        let profile = Profile::new(scenario, Path::Relays);
        let (address, config) = (serve_mock(profile.relays.clone()).await, &profile.config);
        let config = json!({
            "relay_urls": [format!("http://{address}/relay-1")],
            "randomness_urls": ([1, 2].map(|number| format!("http://{address}/randomness-{number}"))),
            "verification_key": config.verification_key,
            "metrics": config.metrics,
            "max_send_delay_ms": 0,
        });
        Self {
            profile,
            config: config.to_string(),
            driver: None,
            directory: tempfile::tempdir().unwrap(),
            copied_state: Vec::new(),
            observations: json!({ "drops": [], "has_lost_state": false }),
        }
    }

    async fn run_step(&mut self, step: &Step) -> Result<(), String> {
        let state_path = self.directory.path().join("state");
        match step {
            Step::Record {
                measurements,
                error,
            } => {
                for (metric, value) in measurements {
                    let values = [&value[..]; ATTRIBUTE_COUNT].join(" ");
                    self.check_call(format!("record {metric} {values}"), error)
                        .await?;
                }
            }
            Step::Add {
                metric,
                label,
                amount,
                error,
            } => {
                self.check_call(format!("add {metric} {amount} {label}"), error)
                    .await?
            }
            Step::Set {
                metric,
                label,
                value,
                error,
            } => {
                self.check_call(format!("set {metric} {label} {value}"), error)
                    .await?
            }
            Step::Flush => self.check_call("flush", &None).await?,
            Step::RunPass => self.check_call("process_pending", &None).await?,
            Step::Deliver => self.deliver_measurements().await?,
            Step::Disable => self.check_call("set_enabled false", &None).await?,
            Step::Enable => self.check_call("set_enabled true", &None).await?,
            Step::Restart => {
                self.driver = None;
                self.check_call("observe", &None).await?;
            }
            Step::DamageState => std::fs::write(state_path, "").unwrap(),
            Step::CopyState => self.copied_state = std::fs::read(state_path).unwrap(),
            Step::RestoreState => std::fs::write(state_path, &self.copied_state).unwrap(),
            Step::Expect(expected) => {
                self.check_call("observe", &None).await?;
                self.profile
                    .compare_observations(&self.observations, expected)?;
            }
            step => self.profile.run_server_step(step).await?,
        }
        Ok(())
    }

    async fn deliver_measurements(&mut self) -> Result<(), String> {
        for _ in 0..MAX_PASS_COUNT {
            self.check_call("process_pending", &None).await?;
            if self.observations["pending_count"] == 0 {
                return Ok(());
            }
            let delay_ms = self.observations["delay_ms"].as_u64().unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
        }
        Err(format!(
            "measurements are pending after {MAX_PASS_COUNT} passes"
        ))
    }

    async fn check_call(
        &mut self,
        call: impl AsRef<str>,
        error: &Option<String>,
    ) -> Result<(), String> {
        let now_ms = self.profile.relays.read_unix_ms();
        let start_driver = || Driver::start(&self.config, self.directory.path(), now_ms);
        let driver = self
            .driver
            .get_or_insert_with(|| Arc::new(Mutex::new(start_driver())));
        let (driver, line) = (driver.clone(), format!("{now_ms} {}", call.as_ref()));
        // Tokio's paused time stands still while a blocking task runs.
        let lines = tokio::task::spawn_blocking(move || driver.lock().exchange_lines(&line));
        self.observations["error"] = Value::Null;
        (self.observations["pending"], self.observations["sent"]) = (json!([]), json!([]));
        for line in lines.await.unwrap() {
            self.parse_line(&line);
        }
        compare_values("error", &self.observations["error"], &json!(error))
    }

    fn parse_line(&mut self, line: &str) {
        let observations = &mut self.observations;
        let mut append =
            |key: &str, text: String| observations[key].as_array_mut().unwrap().push(text.into());
        match Vec::from_iter(line.split_whitespace())[..] {
            ["dropped", reason] => append("drops", convert_to_snake_case(reason)),
            [
                key @ ("pending" | "sent"),
                name,
                count,
                total,
                ref values @ ..,
            ] => {
                let total = total.parse().map(|total: f64| format!(" ={total}"));
                let (values, total) = (values.join(" "), total.unwrap_or_default());
                append(key, format!("{name} {values} x{count}{total}"));
            }
            ["state_lost"] => observations["has_lost_state"] = true.into(),
            ["error", name] => observations["error"] = convert_to_snake_case(name).into(),
            ["done", ref values @ ..] => {
                for (key, value) in ["delay_ms", "is_enabled", "pending_count"]
                    .iter()
                    .zip(values)
                {
                    observations[key] = value.parse().unwrap();
                }
            }
            _ => panic!("the driver printed {line:?}"),
        }
    }
}

impl Driver {
    fn start(config: &str, directory: &std::path::Path, now_ms: u64) -> Self {
        let command = std::env::var("ASTERISM_DRIVER").unwrap();
        let command: Vec<String> = serde_json::from_str(&command).unwrap();
        let mut process = Command::new(&command[0])
            .args(&command[1..])
            .args([config, directory.to_str().unwrap(), &now_ms.to_string()])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        Self { process, output }
    }

    /// Sends `line`, and returns the answer through its `done`.
    fn exchange_lines(&mut self, line: &str) -> Vec<String> {
        writeln!(self.process.stdin.as_ref().unwrap(), "{line}").unwrap();
        let mut lines = Vec::<String>::new();
        while lines.last().is_none_or(|line| !line.starts_with("done")) {
            lines.push(
                (&mut self.output)
                    .lines()
                    .next()
                    .expect("the driver exited")
                    .unwrap(),
            );
        }
        lines
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Accepts `EPOCH_CLOSED`, `EpochClosed` and `epochClosed`.
fn convert_to_snake_case(name: &str) -> String {
    let mut text = String::new();
    for symbol in name.chars() {
        if symbol.is_uppercase() && text.ends_with(char::is_lowercase) {
            text.push('_');
        }
        text.push(symbol);
    }
    text.to_lowercase()
}

/// Serves `relays` on loopback. An error of the mock closes the connection without a response.
async fn serve_mock(relays: Arc<MockRelays>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let service = service_fn(move |request| forward_request(relays.clone(), request));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let builder = hyper::server::conn::http1::Builder::new();
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    address
}

async fn forward_request(
    relays: Arc<MockRelays>,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, TransportError> {
    let (url, is_post) = (request.uri().to_string(), request.method() == Method::POST);
    let body = request.into_body().collect().await?.to_bytes();
    let service = match url.contains("randomness") {
        true => Service::Randomness,
        false => Service::Collector,
    };
    let body = is_post.then(|| body.to_vec());
    let response = relays
        .send_request(HttpRequest { service, url, body })
        .await?;
    let mut builder = Response::builder().status(response.status);
    if let Some(delay) = response.retry_after {
        builder = builder.header("retry-after", delay.as_secs());
    }
    Ok(builder.body(response.body.into())?)
}
