//! Runs the scenarios that all clients share. `clients/scenarios/README.md` has their format.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use asterism_client::*;
use asterism_envelope::UPLOAD_PATH;
use asterism_protocol::{Header, Layout, SHARE_SIZE_BYTES, TAG_SIZE_BYTES, split_report};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::time::sleep;

use crate::mock::{create_config, create_config_with_mode, open_report};
use crate::mock_relays::{Fault, MockRelays, create_relay_config};
use crate::recording::CountingStore;

const SCENARIO_DIRECTORY: &str = "../../clients/scenarios";
pub const MAX_PASS_COUNT: usize = 2000;
/// The mock's metrics have two attributes, and both get the scenario's value.
pub const ATTRIBUTE_COUNT: usize = 2;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    paths: Option<Vec<Path>>,
    #[serde(default)]
    mode: Mode,
    #[serde(default)]
    pub has_session_budget: bool,
    pub max_pending_count: Option<usize>,
    pub steps: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Path {
    Relays,
    Collectors,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    Record {
        measurements: Vec<(String, String)>,
        error: Option<String>,
    },
    Add {
        metric: String,
        label: String,
        amount: i64,
        error: Option<String>,
    },
    Set {
        metric: String,
        label: String,
        value: String,
        error: Option<String>,
    },
    Flush,
    RunPass,
    Deliver,
    Restart,
    Disable,
    Enable,
    SleepS(u64),
    SetClockErrorS(i64),
    FailDeliveries(Vec<DeliveryFault>),
    DamageState,
    CopyState,
    RestoreState,
    ResetWriteCount,
    ResetRequestCount,
    FailEvaluations(bool),
    FailReplicas(bool),
    FreezeConfiguration(bool),
    SuspendInRequestS(u64),
    Expect(Map<String, Value>),
    ExpectReports(Vec<(u32, String, String, String)>),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryFault {
    Refusal,
    LostResponse,
}

/// What outlasts a restart of the client.
pub struct Profile {
    pub relays: Arc<MockRelays>,
    pub config: ClientConfig,
    report_path: &'static str,
    store: CountingStore,
    copied_state: Vec<u8>,
    drops: Arc<Mutex<Vec<&'static str>>>,
    has_lost_state: bool,
}

#[tokio::test(start_paused = true)]
async fn client_passes_the_shared_scenarios() {
    let (mut run_count, mut failures) = (0, Vec::new());
    for (_, scenario) in load_scenarios() {
        for &path in scenario.list_paths() {
            run_count += 1;
            if let Err(error) = run_scenario(&scenario, path).await {
                failures.push(format!("{}, {path:?}: {error}", scenario.name));
            }
        }
    }
    assert!(run_count > 0 && failures.is_empty(), "{failures:#?}");
}

/// Returns each scenario with the name of its file, without the extension.
pub fn load_scenarios() -> Vec<(String, Scenario)> {
    let paths = fs::read_dir(SCENARIO_DIRECTORY)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut entries = Vec::new();
    for file_path in paths.filter(|path| path.extension() == Some("json".as_ref())) {
        let scenarios: Vec<Scenario> = serde_json::from_slice(&fs::read(&file_path).unwrap())
            .unwrap_or_else(|error| panic!("{}: {error}", file_path.display()));
        let stem = file_path.file_stem().unwrap().to_str().unwrap();
        entries.extend(
            scenarios
                .into_iter()
                .map(|scenario| (stem.into(), scenario)),
        );
    }
    entries
}

impl Scenario {
    pub fn list_paths(&self) -> &[Path] {
        (self.paths.as_deref()).unwrap_or(&[Path::Relays, Path::Collectors])
    }
}

async fn run_scenario(scenario: &Scenario, path: Path) -> Result<(), String> {
    let mut profile = Profile::new(scenario, path);
    let mut client = profile.open_client();
    for (index, step) in scenario.steps.iter().enumerate() {
        (profile.run_step(&mut client, step).await)
            .map_err(|error| format!("step {index}: {error}"))?;
    }
    Ok(())
}

impl Profile {
    pub fn new(scenario: &Scenario, path: Path) -> Self {
        let (mut config, report_path) = match path {
            Path::Relays => (create_relay_config(), UPLOAD_PATH),
            Path::Collectors => (create_config(), "/reports"),
        };
        config.relay_urls.truncate(1);
        config.metrics = create_config_with_mode(scenario.mode).metrics;
        let aggregates = [
            Aggregate::Count,
            Aggregate::Sum,
            Aggregate::Max,
            Aggregate::Last,
        ];
        let aggregated_metrics = aggregates.map(|aggregate| {
            let metric = Metric::new(
                aggregate.as_str(),
                50,
                config.metrics[0].attributes().into(),
            );
            (metric.and_then(|metric| metric.with_mode(scenario.mode)?.with_aggregate(aggregate)))
                .unwrap()
        });
        config.metrics.extend(aggregated_metrics.clone());
        config.max_pending_count = scenario
            .max_pending_count
            .unwrap_or(config.max_pending_count);
        if !scenario.has_session_budget {
            config.max_send_delay = Duration::ZERO;
        }
        let relays = MockRelays::new();
        relays.mock.lock().mode = scenario.mode;
        relays.mock.lock().extra_metrics = aggregated_metrics.to_vec();
        relays.lock().extra_metrics = aggregated_metrics.into();
        Self {
            relays,
            config,
            report_path,
            store: CountingStore::default(),
            copied_state: Vec::new(),
            drops: Arc::default(),
            has_lost_state: false,
        }
    }

    fn open_client(&self) -> Client {
        let drops = self.drops.clone();
        let client = Client::open(self.config.clone(), self.relays.clone(), self.store.clone());
        (client.unwrap().with_clock(self.relays.clone()))
            .with_drop_handler(move |drop| drops.lock().push(format_reason(drop.reason)))
    }

    async fn run_step(&mut self, client: &mut Client, step: &Step) -> Result<(), String> {
        match step {
            Step::Record {
                measurements,
                error,
            } => {
                let batch =
                    (measurements.iter()).map(|(name, value)| (name, [value; ATTRIBUTE_COUNT]));
                return compare_error(client.record_batch(&Vec::from_iter(batch)), error);
            }
            Step::Add {
                metric,
                label,
                amount,
                error,
            } => return compare_error(client.add(metric, &[label], *amount), error),
            Step::Set {
                metric,
                label,
                value,
                error,
            } => return compare_error(client.set(metric, &[label, value]), error),
            Step::Flush => client.flush().await,
            Step::RunPass => _ = self.run_pass(client).await,
            Step::Deliver => return self.deliver_measurements(client).await,
            Step::Restart => *client = self.open_client(),
            Step::Disable => client.disable().unwrap(),
            Step::Enable => client.enable().unwrap(),
            Step::DamageState => self.store.save_state(b"").unwrap(),
            Step::CopyState => self.copied_state = self.store.load_state().unwrap().unwrap(),
            Step::RestoreState => self.store.save_state(&self.copied_state).unwrap(),
            Step::ResetWriteCount => self.store.write_sizes.lock().clear(),
            Step::Expect(expected) => {
                return self.compare_observations(&self.collect_observations(client), expected);
            }
            step => return self.run_server_step(step).await,
        }
        Ok(())
    }

    /// Runs a step that concerns only the mock servers and their time.
    pub async fn run_server_step(&self, step: &Step) -> Result<(), String> {
        match step {
            Step::ExpectReports(expected) => return self.compare_reports(expected),
            Step::SleepS(duration_s) => sleep(Duration::from_secs(*duration_s)).await,
            Step::SetClockErrorS(error_s) => {
                self.relays.mock.lock().client_clock_error_ms = error_s * 1000
            }
            Step::FailDeliveries(faults) => {
                let faults = faults.iter().map(|fault| match fault {
                    DeliveryFault::Refusal => (self.report_path, Fault::Refusal(503)),
                    DeliveryFault::LostResponse => (self.report_path, Fault::LostResponse),
                });
                self.relays.lock().faults.extend(faults);
            }
            Step::ResetRequestCount => self.relays.lock().urls.clear(),
            Step::FailEvaluations(should_fail) => {
                self.relays.mock.lock().unreachable_pattern = should_fail.then_some("evaluate")
            }
            Step::FailReplicas(should_fail) => {
                self.relays.mock.lock().unreachable_pattern = should_fail.then_some("randomness")
            }
            Step::FreezeConfiguration(is_frozen) => {
                let true_ms = self.relays.update_time();
                self.relays.lock().configuration_ms = is_frozen.then_some(true_ms)
            }
            Step::SuspendInRequestS(duration_s) => {
                self.relays.lock().suspension = Some(Duration::from_secs(*duration_s))
            }
            _ => return Err("the step needs a client".into()),
        }
        Ok(())
    }

    /// Returns the delay until the next pass.
    async fn run_pass(&mut self, client: &Client) -> Duration {
        let progress = client.process_pending().await;
        self.has_lost_state |= matches!(progress.last_error, Some(ClientError::StateLost));
        progress.next_delay
    }

    async fn deliver_measurements(&mut self, client: &Client) -> Result<(), String> {
        for _ in 0..MAX_PASS_COUNT {
            let delay = self.run_pass(client).await;
            if client.count_pending() == 0 {
                return Ok(());
            }
            sleep(delay).await;
        }
        Err(format!(
            "measurements are pending after {MAX_PASS_COUNT} passes"
        ))
    }

    /// A report can be opened only with its values, so this looks for each expected one.
    fn compare_reports(&self, expected: &[(u32, String, String, String)]) -> Result<(), String> {
        let mut reports = self.relays.mock.lock().reports.clone();
        compare_values(
            "the number of reports",
            &json!(reports.len()),
            &json!(expected.len()),
        )?;
        for row @ (epoch, name, label, value) in expected {
            let metric = self.config.find_metric(name).unwrap();
            let is_expected = |report: &Vec<u8>| {
                Header::parse(report).unwrap().epoch.number() == *epoch
                    && open_report(metric, [label, value], report.clone()).is_some()
            };
            let index = reports.iter().position(is_expected);
            reports.remove(index.ok_or_else(|| format!("no report is {row:?}"))?);
        }
        Ok(())
    }

    pub fn compare_observations(
        &self,
        of_client: &Value,
        expected: &Map<String, Value>,
    ) -> Result<(), String> {
        let of_servers = self.collect_server_observations();
        expected.iter().try_for_each(|(key, value)| {
            compare_values(key, of_client.get(key).unwrap_or(&of_servers[key]), value)
        })
    }

    fn collect_observations(&self, client: &Client) -> Value {
        json!({
            "write_count": self.store.write_sizes.lock().len(),
            "pending_count": client.count_pending(),
            "pending": format_list(client.list_pending()),
            "sent": format_list(client.list_sent()),
            "is_enabled": client.is_enabled(),
            "drops": *self.drops.lock(),
            "has_lost_state": self.has_lost_state,
        })
    }

    fn collect_server_observations(&self) -> Value {
        let (relays, mock) = (&self.relays, &self.relays.mock);
        let extract_share = |mut report: Vec<u8>| {
            let (_, layer) = split_report(&mut report).unwrap();
            Layout::Standard
                .has_share(layer)
                .then(|| layer[TAG_SIZE_BYTES..][..SHARE_SIZE_BYTES].to_vec())
        };
        let shares = Vec::from_iter(mock.lock().reports.iter().cloned().map(extract_share));
        let epochs = mock.list_epochs().into_iter().zip(&shares);
        let share_epochs = epochs.filter_map(|(epoch, share)| share.as_ref().map(|_| epoch));
        let input_count: usize = mock.lock().evaluation_sizes.iter().sum();
        json!({
            "epochs": mock.list_epochs(),
            "share_epochs": Vec::from_iter(share_epochs),
            "distinct_share_count": BTreeSet::from_iter(shares.iter().flatten()).len(),
            "repeat_flags": Vec::from_iter(relays.list_upload_shapes().iter().map(|shape| shape.0)),
            "evaluated_count": input_count / ATTRIBUTE_COUNT,
            "request_count": relays.lock().urls.len(),
        })
    }
}

pub fn compare_values(key: &str, actual: &Value, expected: &Value) -> Result<(), String> {
    (actual == expected)
        .then_some(())
        .ok_or_else(|| format!("{key} is {actual}, expected {expected}"))
}

fn compare_error(result: Result<(), ClientError>, expected: &Option<String>) -> Result<(), String> {
    compare_values(
        "error",
        &json!(result.err().map(format_error)),
        &json!(expected),
    )
}

fn format_list(list: Vec<ListedMeasurement>) -> Vec<String> {
    let format_entry = |entry: ListedMeasurement| {
        let total = entry.aggregate_value.map(|total| format!(" ={total}"));
        format!(
            "{} {} x{}{}",
            entry.metric_name,
            entry.values.join(" "),
            entry.count,
            total.unwrap_or_default()
        )
    };
    list.into_iter().map(format_entry).collect()
}

fn format_reason(reason: DropReason) -> &'static str {
    match reason {
        DropReason::Expired => "expired",
        DropReason::EpochClosed => "epoch_closed",
        DropReason::Unconfirmed => "unconfirmed",
        DropReason::AlreadyRecorded => "already_recorded",
        reason => panic!("no scenario expects {reason:?}"),
    }
}

fn format_error(error: ClientError) -> String {
    match error {
        ClientError::UnknownMetric(_) => "unknown_metric".into(),
        ClientError::Value(_) | ClientError::NegativeAmount(_) => "value".into(),
        ClientError::WrongMethod { .. } => "wrong_method".into(),
        ClientError::QueueFull(_) => "queue_full".into(),
        error => error.to_string(),
    }
}
