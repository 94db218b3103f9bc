//! What an application ships with its client.

use std::collections::BTreeSet;
use std::time::Duration;

use asterism_envelope::VerificationKey;
use asterism_protocol::{
    DEFAULT_THRESHOLD, EpochSchedule, Metric, NamedSchedule, Schedule, Schedules,
    is_confidential_hop,
};
use url::Url;

use crate::{ClientError, Result};

/// The default without mixing relays.
pub(crate) const DEFAULT_MAX_SEND_DELAY: Duration = Duration::from_secs(600);

/// The client's settings. Metrics and epoch parameters are never taken from a server, which could
/// otherwise lower a threshold or mark one client.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Base URLs of the mixing relays. Empty if the client sends to `collector_urls` instead.
    pub relay_urls: Vec<String>,
    /// How many of the last `relay_urls` lead to another region than the client's. A session starts at
    /// one of the others, and tries one of these second. Default: 0.
    pub fallback_relay_count: usize,
    /// The key that signs the configuration which the relays serve. Required with `relay_urls`.
    pub verification_key: Option<VerificationKey>,
    /// The keys that may replace `verification_key`, in order. After a signature by one of them, the
    /// client refuses the keys before it.
    pub standby_verification_keys: Vec<VerificationKey>,
    /// The PEM certificates of the deployment's own CAs, for the transport.
    pub root_certificates: Option<String>,
    /// Base URLs of the collectors, for a client without mixing relays.
    pub collector_urls: Vec<String>,
    /// Base URLs of the randomness replicas.
    pub randomness_urls: Vec<String>,
    /// The deployment's default schedule.
    pub schedule: EpochSchedule,
    /// The deployment's other schedules, which metrics select by name. Default: none.
    pub named_schedules: Vec<NamedSchedule>,
    /// The metrics that the application records.
    pub metrics: Vec<Metric>,
    /// A metric with a lower threshold is refused. Default: 50.
    pub minimum_threshold: u16,
    /// With mixing relays, the interval between the uploads of a running client. The default there,
    /// [`Duration::MAX`], selects at most 8 sessions per epoch instead. Without relays, each report
    /// waits a random time up to this, by default 10 minutes, because reports that arrive together
    /// can be linked. At most an eighth of the grace period applies.
    pub max_send_delay: Duration,
    /// Sends a report only after its epoch's key is destroyed, so that nobody can evaluate a new guess
    /// after seeing it. Guesses that were evaluated during the epoch still match, so it does not
    /// protect a value from a small set. Off by default, because results come only after the epoch,
    /// and a client that is offline for the whole grace period misses that epoch. Enable it for
    /// values that are too many to enumerate in advance. See `journal/client-state-and-time.md`.
    pub hold_until_key_destroyed: bool,
    /// Limit on the measurements of each metric that wait for delivery. Default: 4096.
    pub max_pending_count: usize,
}

impl ClientConfig {
    /// Returns the default settings for a deployment with mixing relays. They hide the client's
    /// address and unlink its reports, and a few seconds online deliver all of them.
    pub fn with_relays(
        relay_urls: Vec<String>,
        verification_key: VerificationKey,
        randomness_urls: Vec<String>,
        schedule: EpochSchedule,
        metrics: Vec<Metric>,
    ) -> Self {
        Self {
            relay_urls,
            verification_key: Some(verification_key),
            max_send_delay: Duration::MAX,
            ..Self::new(Vec::new(), randomness_urls, schedule, metrics)
        }
    }

    /// Returns the default settings for a client that sends each report by itself, directly or
    /// through a standard Oblivious HTTP relay.
    pub fn new(
        collector_urls: Vec<String>,
        randomness_urls: Vec<String>,
        schedule: EpochSchedule,
        metrics: Vec<Metric>,
    ) -> Self {
        Self {
            relay_urls: Vec::new(),
            fallback_relay_count: 0,
            verification_key: None,
            standby_verification_keys: Vec::new(),
            root_certificates: None,
            collector_urls,
            randomness_urls,
            schedule,
            named_schedules: Vec::new(),
            metrics,
            minimum_threshold: DEFAULT_THRESHOLD,
            max_send_delay: DEFAULT_MAX_SEND_DELAY,
            hold_until_key_destroyed: false,
            max_pending_count: 4096,
        }
    }

    /// Returns an error that names the first unusable setting.
    pub fn validate(&self) -> Result<()> {
        let refuse = |message| Err(ClientError::Config(message));
        if self.verification_key.is_none() && !self.relay_urls.is_empty() {
            return refuse("verification_key is missing, expected one with relay_urls".into());
        }
        let (count, max_count) = (
            self.fallback_relay_count,
            self.relay_urls.len().saturating_sub(1),
        );
        if count > max_count {
            return refuse(format!(
                "fallback_relay_count is {count}, expected 0 to {max_count}"
            ));
        }
        for url in &self.relay_urls {
            check_relay_url("an entry of relay_urls", url)?;
        }
        for (key, urls) in [
            self.select_report_urls(),
            ("randomness_urls", &self.randomness_urls),
        ] {
            let is_http = |url: &String| {
                Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
            };
            if urls.is_empty() || !urls.iter().all(is_http) {
                return refuse(format!(
                    "{key} is {urls:?}, expected one or more http or https URLs"
                ));
            }
        }
        if self.hold_until_key_destroyed && self.schedule.grace_period_s == 0 {
            return refuse("hold_until_key_destroyed needs a grace_period_s above 0".into());
        }
        if let Err(error) = self.schedules().validate() {
            return refuse(format!("named_schedules: {error}"));
        }
        let mut names = BTreeSet::new();
        for metric in &self.metrics {
            let (name, threshold, minimum) =
                (metric.name(), metric.threshold(), self.minimum_threshold);
            if threshold < minimum {
                return refuse(format!(
                    "threshold of metric {name} is {threshold}, below minimum_threshold {minimum}"
                ));
            }
            self.find_schedule(metric)?;
            if !names.insert(name) {
                return refuse(format!("metric {name} is defined twice"));
            }
        }
        Ok(())
    }

    /// Returns the default schedule and the named ones.
    pub fn schedules(&self) -> Schedules<'_> {
        Schedules::new(self.schedule, &self.named_schedules)
    }

    /// Returns the schedule of `metric`.
    pub fn find_schedule(&self, metric: &Metric) -> Result<Schedule> {
        self.schedules().find(metric.schedule()).ok_or_else(|| {
            ClientError::Config(format!(
                "metric {} has schedule {:?}, expected one of named_schedules",
                metric.name(),
                metric.schedule().unwrap_or_default()
            ))
        })
    }

    /// Checks the settings that only a client of one user profile lacks support for.
    pub(crate) fn check_named_schedules(&self) -> Result<()> {
        let conflict = match (self.has_relays(), self.hold_until_key_destroyed) {
            _ if self.named_schedules.is_empty() => return Ok(()),
            (true, false) => return Ok(()),
            (false, _) => "a client without relay_urls",
            // Each schedule's reports would leave by themselves, at the end of its epoch.
            (true, true) => "hold_until_key_destroyed",
        };
        Err(ClientError::Config(format!(
            "named_schedules is not empty, but {conflict} supports only the default schedule"
        )))
    }

    /// Iterates over the schedules that have metrics.
    pub(crate) fn iterate_used_schedules(&self) -> impl Iterator<Item = Schedule> {
        self.schedules().iter().filter(|schedule| {
            let name = self.schedules().get_name(schedule.id);
            self.metrics.iter().any(|metric| metric.schedule() == name)
        })
    }

    /// Returns the schedule whose windows have the sessions: the shortest with metrics, at most the default.
    pub(crate) fn get_session_schedule(&self) -> Schedule {
        let select_shorter =
            |first, second| std::cmp::min_by_key(first, second, Schedule::get_min_length_ms);
        (self.iterate_used_schedules()).fold(self.schedule.into(), select_shorter)
    }

    pub(crate) fn has_relays(&self) -> bool {
        self.verification_key.is_some()
    }

    pub(crate) fn has_session_budget(&self) -> bool {
        self.has_relays() && self.max_send_delay == Duration::MAX
    }

    /// Returns the name and the value of the setting that says where reports go.
    pub(crate) fn select_report_urls(&self) -> (&'static str, &Vec<String>) {
        if self.has_relays() {
            ("relay_urls", &self.relay_urls)
        } else {
            ("collector_urls", &self.collector_urls)
        }
    }

    /// Returns the metric with this `name`.
    pub fn find_metric(&self, name: &str) -> Result<&Metric> {
        let metric = self.metrics.iter().find(|metric| metric.name() == name);
        metric.ok_or_else(|| ClientError::UnknownMetric(name.into()))
    }
}

pub(crate) fn check_relay_url(key: &str, url: &str) -> Result<()> {
    if Url::parse(url).is_ok_and(|url| is_confidential_hop(url.scheme(), url.host_str())) {
        return Ok(());
    }
    Err(ClientError::Config(format!(
        "{key} is {url:?}, expected an https URL, or http on loopback"
    )))
}
