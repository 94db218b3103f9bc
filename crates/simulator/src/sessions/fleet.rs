//! What every client of a fleet ships with, or learns from public documents.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use asterism_client_core::ObliviousRelay;
use asterism_client_core::services::KEYS_PATH;
use asterism_deployment::{ClusterFile, ListenerKind, Replicas};
use asterism_envelope::{
    CONFIGURATION_PATH, ConfigurationResponse, EnvelopeKey, EpochConfiguration, FEATURES_QUERY,
    FULL_LIST_QUERY, RelayFeatures, SUMMARY_QUERY, UploadLayout,
};
use asterism_oprf::PublicKey;
use asterism_protocol::{CollectorConfigDocument, Epoch, EpochSchedule, KeysDocument, Slot};

use super::real_client::RealClients;
use super::service::Service;
use crate::workload::{REPORTS_PER_SESSION, Workload};
use crate::{DeliveryPath, SimulationOptions};

const GATEWAY_PATH: &str = "/.well-known/ohttp-gateway";
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
/// With a rollover, this many days precede it.
const FIRST_EPOCH_DAY_COUNT: u64 = 3;
/// The rate of a release day, as a multiple of the mean.
pub(super) const BURST_FACTOR: f64 = 15.0;

pub(super) struct Fleet {
    pub options: SimulationOptions,
    pub workload: Workload,
    /// One, or two with a rollover.
    pub periods: Vec<FleetPeriod>,
    /// The Unix time of the first session, if it is fixed.
    pub start_unix_time: Option<Duration>,
    pub route: Route,
    pub has_forwarding: bool,
    /// The request that starts a session, and that for the metric list if it needs another.
    pub configuration_paths: Vec<String>,
    pub relays: Service,
    pub randomness: Service,
}

/// A part of the run in which no epoch ends.
pub(super) struct FleetPeriod {
    pub report_indexes: Range<u64>,
    /// One for each of the schema's schedules.
    pub epochs: Vec<FleetEpoch>,
    /// The epoch of the uploads, which carries the reports of the others.
    pub carrier: Epoch,
}

impl FleetPeriod {
    pub fn list_epochs(&self) -> Vec<Epoch> {
        self.epochs.iter().map(|entry| entry.epoch).collect()
    }
}

pub(super) struct FleetEpoch {
    pub epoch: Epoch,
    pub slot: Slot,
    pub randomness_key: PublicKey,
}

pub(super) enum Route {
    /// With the key of each period's carrier.
    Mixing(Vec<EnvelopeKey>, UploadLayout),
    Oblivious(ObliviousRelay),
    Real(Box<RealClients>),
}

impl Fleet {
    pub async fn new(
        cluster: &ClusterFile,
        options: &SimulationOptions,
        config: &CollectorConfigDocument,
        first_epochs: &[Epoch],
    ) -> Result<Self> {
        let (schedule, schedules) = (config.schedule(), config.schedules());
        let mut relays = Service::new(cluster, ListenerKind::Relay, schedule, options)?;
        if options.has_geographic_dns {
            relays.start_geographic_dns(options.has_regions).await;
        }
        let workload = Workload::from_options(options);
        let fetch = async |kind, path: &str| {
            Replicas::new(cluster, kind, SETUP_TIMEOUT)?
                .fetch_document(path)
                .await
        };
        let keys = fetch(ListenerKind::Randomness, KEYS_PATH).await?;
        let keys: KeysDocument = serde_json::from_slice(&keys)?;
        let create_epoch = |&epoch: &Epoch| {
            let mut documents = std::iter::once(&keys).chain(&keys.named_schedules);
            let key_bytes = (documents.find_map(|keys| keys.public_keys.get(&epoch)))
                .with_context(|| format!("{KEYS_PATH} lists no public key for epoch {epoch}"))?;
            let schedule =
                (schedules.get(epoch.schedule_id())).expect("the epoch is of a listed schedule");
            Ok(FleetEpoch {
                epoch,
                slot: schedule.slot_at(epoch, UNIX_EPOCH.elapsed()?.as_millis() as u64),
                randomness_key: PublicKey::from_bytes(&key_bytes.0)?,
            })
        };
        let create_period = |(default_epoch, report_indexes)| {
            let epochs = [&[default_epoch], &first_epochs[1..]].concat();
            let can_carry_all = |&&carrier: &&Epoch| {
                epochs
                    .iter()
                    .all(|&epoch| schedules.can_carry(carrier, epoch))
            };
            Ok(FleetPeriod {
                report_indexes,
                carrier: *(epochs.iter().find(can_carry_all))
                    .context("no current epoch lies within those of the other schedules")?,
                epochs: epochs.iter().map(create_epoch).collect::<Result<_>>()?,
            })
        };
        let (periods, start_unix_time) = plan_epochs(options, &workload, schedule, first_epochs[0]);
        let periods = (periods.into_iter().map(create_period)).collect::<Result<Vec<_>>>()?;
        let format_path = |query| format!("{CONFIGURATION_PATH}?{query}");
        let (mut queries, mut features) = (&[][..], RelayFeatures::default());
        let route = if options.get_path() == DeliveryPath::Mixing {
            queries =
                select_queries(&fetch(ListenerKind::Relay, &format_path(SUMMARY_QUERY)).await?)?;
            let response = fetch(
                ListenerKind::Relay,
                &format_path(queries[queries.len() - 1]),
            )
            .await?;
            features = ConfigurationResponse::parse(&response)?.features;
            if options.has_real_clients {
                Route::Real(Box::new(RealClients::new(cluster, config, &workload)?))
            } else {
                let mut envelope_keys =
                    vec![read_envelope_key(cluster, &response, periods[0].carrier)?];
                for &FleetPeriod { carrier: epoch, .. } in &periods[1..] {
                    // No relay serves it yet.
                    let document = fetch(
                        ListenerKind::Collector,
                        &format!("{CONFIGURATION_PATH}?epoch={epoch}"),
                    )
                    .await?;
                    envelope_keys.push(read_envelope_key(cluster, &document, epoch)?);
                }
                Route::Mixing(
                    envelope_keys,
                    UploadLayout::for_metrics(&workload.schema.metrics),
                )
            }
        } else {
            let gateway_keys = fetch(ListenerKind::Collector, GATEWAY_PATH).await?;
            Route::Oblivious(ObliviousRelay::new(&cluster.relay_urls[0], &gateway_keys)?)
        };
        Ok(Self {
            options: options.clone(),
            workload,
            periods,
            start_unix_time,
            route,
            has_forwarding: features.forwards_evaluations,
            configuration_paths: queries.iter().copied().map(format_path).collect(),
            relays,
            randomness: Service::new(cluster, ListenerKind::Randomness, schedule, options)?,
        })
    }

    /// Returns the time from the start of the run until this process's session at `position`.
    pub fn get_due_offset(&self, position: u64) -> Duration {
        let interval_s = REPORTS_PER_SESSION as f64 / self.options.get_session_path_rate();
        let burst_count = position.saturating_sub(self.find_burst_position().unwrap_or(u64::MAX));
        let interval_count = (position - burst_count) as f64 + burst_count as f64 / BURST_FACTOR;
        Duration::from_secs_f64(interval_s * interval_count)
    }

    /// Returns the position of the first session of `--release-day`'s burst.
    pub fn find_burst_position(&self) -> Option<u64> {
        let clients = (self.options.partition).get_clients(self.workload.client_count);
        (self.options.is_release_day).then_some(clients.end - clients.start)
    }
}

/// Returns the report indexes of each epoch, and the Unix time of the first session.
fn plan_epochs(
    options: &SimulationOptions,
    workload: &Workload,
    schedule: EpochSchedule,
    epoch: Epoch,
) -> (Vec<(Epoch, Range<u64>)>, Option<Duration>) {
    let (next_epoch, count) = (epoch.next(), options.report_count);
    let end_time = Duration::from_millis(schedule.end_ms(epoch));
    if options.is_all_day {
        return (vec![(next_epoch, 0..count)], Some(end_time));
    }
    if !options.has_rollover {
        return (
            vec![(epoch, 0..count)],
            options.start_unix_s.map(Duration::from_secs),
        );
    }
    let first_count =
        count.min(FIRST_EPOCH_DAY_COUNT * REPORTS_PER_SESSION * workload.client_count);
    let duration = Duration::from_secs_f64(first_count as f64 / options.get_session_path_rate());
    (
        vec![(epoch, 0..first_count), (next_epoch, first_count..count)],
        Some(end_time.saturating_sub(duration)),
    )
}

/// Returns the queries of a client's first session, given a relay's `response` to the first.
fn select_queries(response: &[u8]) -> Result<&'static [&'static str]> {
    // A relay of release 0.3 ignores that query, and is measured with the one of its own clients.
    if EpochConfiguration::parse_unverified(response).is_ok() {
        return Ok(&[FEATURES_QUERY]);
    }
    Ok(
        match ConfigurationResponse::parse(response)?.documents[0].has_list() {
            true => &[SUMMARY_QUERY],
            false => &[SUMMARY_QUERY, FULL_LIST_QUERY],
        },
    )
}

fn read_envelope_key(cluster: &ClusterFile, response: &[u8], epoch: Epoch) -> Result<EnvelopeKey> {
    let key = (cluster.verification_key).context("cluster.json has no verification_key")?;
    let mut served_epochs = Vec::new();
    for document in ConfigurationResponse::parse(response)?.documents {
        let configuration = document.verify(&key)?;
        if configuration.epoch == epoch {
            return Ok(configuration.envelope_key);
        }
        served_epochs.push(configuration.epoch.number());
    }
    bail!("the configuration is of the epochs {served_epochs:?}, expected {epoch}")
}
