//! The requests of a mixing relay.

use std::time::Duration;

use asterism_cluster_api::{Cause, IntakeOutcome, ScarceResource, Unavailable};
use asterism_collector::CollectorConfig;
use asterism_envelope::{
    BatchQuery, CONFIGURATION_PATH, DeliveryResult, ENVELOPES_PATH, EnvelopeKey, EnvelopeSize,
    EpochConfiguration, RELAY_SYNC_PATH, RelayDirective, RelaySync, SigningKey, TIME_HEADER,
    UploadLayout, VERDICT_HEADER,
};
use asterism_protocol::{Epoch, Schedule, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use reqwest::{RequestBuilder, Response};
use tempfile::NamedTempFile;

use crate::fixture::{
    Fixture, GRACE_EPOCH, METRICS, Measurement, RELAY_TOKEN, SUBMITTER_TOKEN, assert_problem,
    create_report, encode_batch, wait_until, write_temporary_file,
};
use crate::floods::{create_singletons, set_disk_pressure, set_sealed_sizes};
use crate::mock_cluster::EPOCH;

const SIGNING_SEEDS: [[u8; 32]; 2] = [[1; 32], [2; 32]];
const REVISION: u32 = 2;

/// A collector, and what a relay knows of it.
struct MixingFixture {
    fixture: Fixture,
    document: Vec<u8>,
    configuration: EpochConfiguration,
    _key_file: NamedTempFile,
}

impl MixingFixture {
    async fn start() -> Self {
        let format_key = |seed: [u8; 32]| {
            format!(
                "[[key]]\nid = {}\nseed = '{}'\n",
                seed[0],
                hex::encode(seed)
            )
        };
        let keys = SIGNING_SEEDS.map(format_key).concat();
        let key_file = write_temporary_file(&format!("version = 1\n{keys}"));
        let fixture = Fixture::start_with_config(CollectorConfig {
            signing_key_path: key_file.path().into(),
            ..CollectorConfig::default()
        });
        let send_request = async || {
            let request = fixture.client.get(fixture.build_url(CONFIGURATION_PATH));
            request.bearer_auth(RELAY_TOKEN).send().await.unwrap()
        };
        assert_problem(send_request().await, 503, "not committed yet").await;
        fixture.update_view(|view| {
            let key = serde_json::from_value(hex::encode([9; 32]).into()).unwrap();
            view.public_keys.insert(EPOCH, key);
        });
        wait_until(async || send_request().await.status() == 200).await;
        let response = send_request().await;
        assert!(response.headers().contains_key(TIME_HEADER));
        let document = response.bytes().await.unwrap().to_vec();
        let key = SigningKey::from_seed(&SIGNING_SEEDS[0]).to_verification_key();
        Self {
            fixture,
            configuration: EpochConfiguration::verify(&document, &key).unwrap(),
            document,
            _key_file: key_file,
        }
    }

    /// Posts `reports` as a relay that accepts provisional verdicts. Without any, the batch is empty.
    async fn post_reports(&self, reports: &[Vec<u8>]) -> Response {
        let path = format!("{ENVELOPES_PATH}?epoch={EPOCH}&revision={REVISION}&provisional=1");
        let request = self.fixture.client.post(self.fixture.build_url(&path));
        let body = match reports {
            [] => Vec::new(),
            _ => encode_batch(&self.seal_reports(EPOCH, reports)),
        };
        let request = request.body(body).bearer_auth(RELAY_TOKEN);
        request.send().await.unwrap()
    }

    /// Returns one envelope for each of `reports`, and then the padding of an upload.
    fn seal_reports(&self, epoch: Epoch, reports: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let size = EnvelopeSize::for_report_size(METRICS[0].report_size_bytes());
        let key = &self.configuration.envelope_key;
        let layout = UploadLayout::new([METRICS[0].report_size_bytes()]);
        let bytes = layout
            .seal_envelopes(key, epoch, reports, &mut rand::rng())
            .unwrap();
        (bytes
            .chunks(2 + size.as_bytes())
            .map(|framed| framed[2..].to_vec()))
        .collect()
    }

    fn build_request(&self, epoch: Epoch, revision: u32, envelopes: &[Vec<u8>]) -> RequestBuilder {
        let path = format!("{ENVELOPES_PATH}?epoch={epoch}&revision={revision}");
        let request = self.fixture.client.post(self.fixture.build_url(&path));
        request.body(encode_batch(envelopes))
    }

    async fn post_envelopes(&self, epoch: Epoch, revision: u32, envelopes: &[Vec<u8>]) -> Response {
        let request = self.build_request(epoch, revision, envelopes);
        request.bearer_auth(RELAY_TOKEN).send().await.unwrap()
    }
}

fn create_reports(report_count: u64) -> Vec<Vec<u8>> {
    Vec::from_iter((0..report_count).map(|client| create_report(EPOCH, client)))
}

fn get_verdict(response: &Response) -> (u16, Option<&str>) {
    let verdict = response.headers().get(VERDICT_HEADER);
    let verdict = verdict.map(|value| value.to_str().unwrap());
    (response.status().as_u16(), verdict)
}

#[tokio::test]
async fn configuration_verifies_under_each_signing_key_and_no_other() {
    let mixing = MixingFixture::start().await;
    let verify_document = |seed| {
        let key = SigningKey::from_seed(&seed).to_verification_key();
        EpochConfiguration::verify(&mixing.document, &key).ok()
    };
    let expected = Some(&mixing.configuration);
    assert_eq!(verify_document(SIGNING_SEEDS[1]).as_ref(), expected);
    assert_eq!(verify_document([3; 32]), None);
    let configuration = &mixing.configuration;
    assert_eq!(
        (configuration.epoch, configuration.revision),
        (EPOCH, REVISION)
    );
    let expected_ids = METRICS[..2].iter().map(|metric| metric.id()).collect();
    assert_eq!(configuration.metric_ids, expected_ids);
}

#[tokio::test]
async fn slot_follows_the_confirmed_time_and_not_the_collectors_clock() {
    assert_eq!(MixingFixture::start().await.configuration.slot, Slot(84));
}

#[tokio::test]
async fn epoch_past_its_grace_period_takes_only_envelopes_until_its_close_is_committed() {
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    fixture.update_view(|view| view.min_direct_epoch = EPOCH.into());
    let reports = [GRACE_EPOCH, EPOCH].map(|epoch| create_report(epoch, 0));
    wait_until(async || fixture.post_batch(&reports).await == [503, 204]).await;
    let envelopes = mixing.seal_reports(GRACE_EPOCH, &reports[..1]);
    let response = mixing.post_envelopes(GRACE_EPOCH, REVISION, &envelopes);
    assert_eq!(get_verdict(&response.await), (204, Some("committed")));
    let logged_reports = fixture.cluster.last_logged_reports.read();
    assert_eq!(*logged_reports, encode_batch(&reports[..1]));
}

#[tokio::test]
async fn invalid_envelopes_neither_delay_a_batch_nor_change_its_response() {
    let mixing = MixingFixture::start().await;
    let mut reports = create_reports(150);
    let valid_response = mixing
        .post_envelopes(EPOCH, REVISION, &mixing.seal_reports(EPOCH, &reports[..8]))
        .await;
    reports.extend([
        create_report(GRACE_EPOCH, 0),
        create_report(Epoch::new(0), 0),
        create_report(Epoch::new(EPOCH.number() + 1), 0),
        b"no header".to_vec(),
        reports[0][..100].to_vec(),
        Measurement::new(2, EPOCH, ["a", "b", "c"]).seal_report(0, 0),
    ]);
    let mut envelopes = mixing.seal_reports(EPOCH, &reports[8..]);
    let other_epoch = mixing.seal_reports(GRACE_EPOCH, &[create_report(EPOCH, 999)]);
    let mut random = StdRng::seed_from_u64(1);
    let junk = [0, 1, 31, 32, 47, 48, 512].map(|size_bytes| vec![random.random(); size_bytes]);
    let low_order_point = vec![0; 512];
    for envelope in junk
        .into_iter()
        .chain([low_order_point, other_epoch[0].clone()])
    {
        envelopes.insert(random.random_range(0..envelopes.len()), envelope);
    }
    let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
    assert_eq!(get_verdict(&response), (204, Some("committed")));
    assert!(
        response
            .headers()
            .keys()
            .eq(valid_response.headers().keys())
    );

    let fixture = &mixing.fixture;
    assert_eq!(fixture.count_accepted_reports(), 150);
    let grace_counters = fixture
        .cluster
        .shards
        .lock_epoch(GRACE_EPOCH)
        .sum_counters();
    assert_eq!(grace_counters.accepted, 0);
    assert_eq!(fixture.read_metric("padding_envelopes_total"), 160 - 148);
    let rejected_counts = ["envelope", "length", "unknown_metric"].map(|reason| {
        fixture.read_metric(&format!("rejected_reports_total{{reason=\"{reason}\"}}"))
    });
    assert_eq!(rejected_counts, [4 + 9, 1, 1]);
}

#[tokio::test]
async fn batch_without_a_report_is_committed() {
    let mixing = MixingFixture::start().await;
    for envelopes in [mixing.seal_reports(EPOCH, &[]), vec![vec![1; 128]]] {
        let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
        assert_eq!(get_verdict(&response), (204, Some("committed")));
    }
}

#[tokio::test]
async fn collector_with_stale_metrics_gives_no_verdict() {
    let mixing = MixingFixture::start().await;
    let report = Measurement::new(2, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    let envelopes = mixing.seal_reports(EPOCH, &[report]);
    let post_envelopes = async || mixing.post_envelopes(EPOCH, REVISION + 1, &envelopes).await;
    assert_eq!(get_verdict(&post_envelopes().await), (503, None));
    assert_problem(post_envelopes().await, 503, "has revision 2").await;
    let fixture = &mixing.fixture;
    fixture.update_view(|view| (view.metrics, view.revision) = (METRICS.to_vec(), REVISION + 1));
    wait_until(async || post_envelopes().await.status() == 204).await;
    assert_eq!(fixture.count_accepted_reports(), 1);
}

#[tokio::test]
async fn stale_collector_gives_no_verdict_to_a_relay_that_is_stale_too() {
    let mixing = MixingFixture::start().await;
    let report = Measurement::new(2, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    for revision_lag in [None, Some(1)] {
        *mixing.fixture.cluster.revision_lag.write() = revision_lag;
        // The answer does not depend on the envelopes.
        for reports in [vec![report.clone()], create_reports(1), Vec::new()] {
            let envelopes = mixing.seal_reports(EPOCH, &reports);
            let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
            assert_eq!(get_verdict(&response), (503, None));
        }
    }
}

#[tokio::test]
async fn collector_that_lacks_a_recovery_calls_no_epoch_closed() {
    let mixing = MixingFixture::start().await;
    let (epoch, recovered_revision) = (Epoch::new(EPOCH.number() - 3), REVISION + (1 << 16));
    let envelopes = mixing.seal_reports(epoch, &[]);
    let response = mixing.post_envelopes(epoch, recovered_revision, &envelopes);
    assert_eq!(get_verdict(&response.await), (503, None));
}

#[tokio::test]
async fn batch_for_another_key_is_not_committed() {
    let mixing = MixingFixture::start().await;
    let (fixture, key) = (&mixing.fixture, mixing.configuration.envelope_key);
    let batch = encode_batch(&mixing.seal_reports(EPOCH, &create_reports(1)));
    for (key, expected, expected_count) in [
        (EnvelopeKey([7; 32]), (503, Some("unknown-key")), 0),
        (key, (204, Some("committed")), 1),
    ] {
        let query = BatchQuery {
            epoch: EPOCH,
            revision: REVISION,
            key: Some(key),
            accepts_provisional: false,
        };
        let url = fixture.build_url(&format!("{ENVELOPES_PATH}?{query}"));
        let request = fixture.client.post(url).bearer_auth(RELAY_TOKEN);
        let response = request.body(batch.clone()).send().await.unwrap();
        assert_eq!(get_verdict(&response), expected);
        assert_eq!(fixture.count_accepted_reports(), expected_count);
    }
}

#[tokio::test]
async fn verdict_is_provisional_without_the_revision_and_never_final() {
    let mixing = MixingFixture::start().await;
    let (fixture, key) = (&mixing.fixture, mixing.configuration.envelope_key);
    let batch = encode_batch(&mixing.seal_reports(EPOCH, &create_reports(1)));
    let [provisional, committed] =
        ["provisional", "committed"].map(|name| format!("{name}; revision={REVISION}"));
    let closed_epoch = Epoch::new(EPOCH.number() - 3);
    for (revision_lag, epoch, key, expected, expected_count) in [
        (None, closed_epoch, key, (410, None), 0),
        (None, EPOCH, EnvelopeKey([7; 32]), (503, None), 0),
        (Some(1), EPOCH, key, (503, None), 0),
        (None, EPOCH, key, (204, Some(provisional.as_str())), 1),
        (Some(0), EPOCH, key, (204, Some(committed.as_str())), 1),
    ] {
        *fixture.cluster.revision_lag.write() = revision_lag;
        let query = BatchQuery {
            epoch,
            revision: REVISION,
            key: Some(key),
            accepts_provisional: true,
        };
        let url = fixture.build_url(&format!("{ENVELOPES_PATH}?{query}"));
        let request = fixture.client.post(url).bearer_auth(RELAY_TOKEN);
        let response = request.body(batch.clone()).send().await.unwrap();
        assert_eq!(get_verdict(&response), expected);
        assert_eq!(fixture.count_accepted_reports(), expected_count);
        let verdict = expected
            .1
            .and_then(|text| DeliveryResult::from_header(text.as_bytes()));
        assert_eq!(
            verdict.map(|result| result.to_string()).as_deref(),
            expected.1
        );
    }
}

#[tokio::test]
async fn draining_epoch_takes_envelopes_and_refuses_direct_reports() {
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    fixture.update_view(|view| view.epochs.get_mut(&EPOCH).unwrap().is_draining = true);
    wait_until(async || {
        let request = fixture.client.post(fixture.build_url("/v1/reports"));
        let request = request
            .bearer_auth(RELAY_TOKEN)
            .body(create_report(EPOCH, 0));
        request.send().await.unwrap().status() == 410
    })
    .await;
    let envelopes = mixing.seal_reports(EPOCH, &create_reports(3));
    let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
    assert_eq!(get_verdict(&response), (204, Some("committed")));
    assert_eq!(fixture.count_accepted_reports(), 3);
}

#[tokio::test]
async fn sync_needs_a_relay_token_and_a_valid_name() {
    let fixture = Fixture::start_with_config(CollectorConfig::default());
    let post_sync = async |token, name_size_bytes| {
        let mut sync = RelaySync::default();
        (sync.report.name, sync.spool.disk_id) = ("a".repeat(name_size_bytes), u64::MAX);
        let request = fixture.client.post(fixture.build_url(RELAY_SYNC_PATH));
        let request = request.body(serde_json::to_vec(&sync).unwrap());
        request.bearer_auth(token).send().await.unwrap()
    };
    assert_eq!(post_sync(SUBMITTER_TOKEN, 1).await.status(), 401);
    assert_eq!(post_sync(RELAY_TOKEN, 64 << 10).await.status(), 413);
    for size_bytes in [0, 401] {
        assert_problem(
            post_sync(RELAY_TOKEN, size_bytes).await,
            400,
            "expected 1 to 400",
        )
        .await;
    }
    let body = post_sync(RELAY_TOKEN, 400).await.bytes().await.unwrap();
    // The mock returns the disk ID as the version.
    let directive: RelayDirective = serde_json::from_slice(&body).unwrap();
    assert_eq!(directive.version, u64::MAX);
}

#[tokio::test]
async fn relay_of_release_0_3_0_or_earlier_is_refused_with_the_upgrade_step() {
    let fixture = Fixture::start_with_config(CollectorConfig::default());
    let (client, body) = (&fixture.client, r#"{"report":{"name":"a"},"spool":{}}"#);
    for request in [
        client.post(fixture.build_url(RELAY_SYNC_PATH)).body(body),
        (client.get(fixture.build_url(CONFIGURATION_PATH))).header("asterism-relay-report", "{}"),
    ] {
        let response = request.bearer_auth(RELAY_TOKEN).send().await.unwrap();
        assert_problem(response, 400, "must be upgraded").await;
    }
}

#[tokio::test]
async fn only_a_closed_epoch_has_the_verdict_closed() {
    let mixing = MixingFixture::start().await;
    let envelopes = mixing.seal_reports(EPOCH, &create_reports(1));
    let closed = (410, Some("closed"));
    let no_quorum = IntakeOutcome::Unavailable(Unavailable::NoQuorum);
    for (epoch, outcome, expected) in [
        (
            Epoch::new(EPOCH.number() - 3),
            IntakeOutcome::Accepted,
            closed,
        ),
        (
            Epoch::new(EPOCH.number() - 2),
            IntakeOutcome::Accepted,
            closed,
        ),
        (
            Epoch::new(EPOCH.number() + 1),
            IntakeOutcome::Accepted,
            (425, None),
        ),
        (EPOCH, IntakeOutcome::Closed, closed),
        (EPOCH, IntakeOutcome::NotStarted, (503, None)),
        (EPOCH, no_quorum, (503, None)),
    ] {
        let outcomes = &mixing.fixture.cluster.shards.outcomes;
        outcomes.lock().insert(epoch, outcome);
        let response = mixing.post_envelopes(epoch, REVISION, &envelopes).await;
        assert_eq!(get_verdict(&response), expected, "{epoch} {outcome:?}");
    }
}

#[tokio::test]
async fn requests_need_a_token_and_a_valid_query() {
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    let envelopes = mixing.seal_reports(EPOCH, &create_reports(1));
    for request in [
        mixing.build_request(EPOCH, REVISION, &envelopes),
        // Not even a closed epoch gives such a sender a verdict.
        mixing.build_request(Epoch::new(0), REVISION, &envelopes),
        fixture.client.get(fixture.build_url(CONFIGURATION_PATH)),
    ] {
        let with_unknown_token = request.try_clone().unwrap().bearer_auth("0".repeat(32));
        for request in [request, with_unknown_token] {
            assert_eq!(get_verdict(&request.send().await.unwrap()), (401, None));
        }
    }
    let request = mixing.build_request(EPOCH, REVISION, &envelopes);
    let response = request.bearer_auth(SUBMITTER_TOKEN).send().await.unwrap();
    assert_eq!(get_verdict(&response), (401, None));
    let response = fixture.post_body(ENVELOPES_PATH, encode_batch(&envelopes));
    assert_problem(response.await, 400, "epoch=NUMBER").await;
    assert_eq!(fixture.count_accepted_reports(), 0);
}

#[tokio::test]
async fn slow_batch_and_its_retry_count_once() {
    let mixing = MixingFixture::start().await;
    let (fixture, shards) = (&mixing.fixture, &mixing.fixture.cluster.shards);
    let envelopes = mixing.seal_reports(EPOCH, &create_reports(20));
    shards.is_paused.send_replace(true);
    let first_attempt = async {
        let request = mixing.build_request(EPOCH, REVISION, &envelopes);
        request.bearer_auth(RELAY_TOKEN).send().await
    };
    // The relay gives up while the commit is pending.
    let timeout = async {
        wait_until(async || fixture.read_metric("intake_bytes_total") > 0).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    tokio::select! {
        response = first_attempt => panic!("{response:?} came before the commit"),
        () = timeout => {}
    }
    shards.is_paused.send_replace(false);
    let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
    assert_eq!(get_verdict(&response), (204, Some("committed")));
    fixture
        .wait_for_metric("acknowledged_reports_total", 40)
        .await;
    let counters = shards.lock_epoch(EPOCH).sum_counters();
    assert_eq!((counters.accepted, counters.duplicate), (20, 20));
}

#[tokio::test]
async fn scarce_disk_space_refuses_the_flooded_metric_and_then_the_batches_of_an_old_relay() {
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    let flooded = create_report(EPOCH, 0);
    assert_eq!(
        fixture
            .post_batch(&create_singletons(0, EPOCH, 0..5000))
            .await,
        [204; 5000]
    );

    set_disk_pressure(fixture, 5);
    let names_metric = |cause: &Cause| cause.message.contains("metric first");
    wait_until(async || fixture.cluster.causes.read().iter().any(names_metric)).await;
    let expected = format!(
        "{} exceeds its share in epoch {EPOCH} while free disk",
        METRICS[0].id()
    );
    assert_problem(
        fixture.post_body("/v1/reports", flooded.clone()).await,
        503,
        &expected,
    )
    .await;
    let other_metric = Measurement::new(1, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    let reports = [flooded, other_metric, create_report(GRACE_EPOCH, 0)];
    assert_eq!(fixture.post_batch(&reports).await, [503, 204, 204]);
    let envelopes = mixing.seal_reports(EPOCH, &reports[..2]);
    let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
    assert_eq!(get_verdict(&response), (204, Some("committed")));

    set_disk_pressure(fixture, 55);
    assert_eq!(fixture.post_batch(&reports).await, [503, 204, 204]);
    let response = mixing.post_envelopes(EPOCH, REVISION, &envelopes).await;
    assert_problem(response, 503, "epoch 100 exceeds its share while free disk").await;

    set_disk_pressure(fixture, 0);
    assert_eq!(fixture.post_batch(&reports).await, [204; 3]);
}

#[tokio::test]
async fn flooded_metric_waits_at_the_relay_while_the_rest_of_its_batch_counts() {
    use ScarceResource::{Credit, CriticalDiskSpace, DiskSpace};
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    fixture
        .post_batch(&create_singletons(0, EPOCH, 0..5000))
        .await;
    let count_accepted = || {
        fixture
            .cluster
            .shards
            .lock_epoch(EPOCH)
            .sum_counters()
            .accepted
    };
    let post_reports = async |reports: &[Vec<u8>]| mixing.post_reports(reports).await;
    let (deferred, committed) = (
        Some("provisional; revision=0"),
        Some("committed; revision=2"),
    );
    for (client, resource, pressure_percent, is_draining, verdict, accepted_count) in [
        (1, Credit, 0, false, committed, 2),
        (2, DiskSpace, 5, false, deferred, 1),
        (3, CriticalDiskSpace, 55, false, deferred, 1),
        (4, DiskSpace, 100, true, committed, 2),
        (5, CriticalDiskSpace, 100, true, deferred, 1),
    ] {
        *fixture.cluster.disk_pressure_percent.write() = pressure_percent;
        *fixture.cluster.scarce_resource.write() = Some(resource);
        fixture.update_view(|view| view.epochs.get_mut(&EPOCH).unwrap().is_draining = is_draining);
        // Neither the verdict nor its absence depends on the envelopes.
        wait_until(async || get_verdict(&post_reports(&[]).await).1 == verdict).await;
        let initial_count = count_accepted();
        let other_metric = Measurement::new(1, EPOCH, ["a", "b", "c"]).seal_report(client, 0);
        for report in [create_report(EPOCH, client), other_metric] {
            assert_eq!(
                get_verdict(&post_reports(&[report]).await).1,
                verdict,
                "client={client}"
            );
        }
        wait_until(async || count_accepted() == initial_count + accepted_count).await;
    }
}

#[tokio::test]
async fn drain_of_a_short_epoch_leaves_half_of_the_space_despite_the_flood_of_a_long_one() {
    let mixing = MixingFixture::start().await;
    let fixture = &mixing.fixture;
    let settings = fixture.cluster.view.borrow().settings.clone();
    let mut week = settings.schedules().create_named("weekly", 600, 2).unwrap();
    week.origin_s = settings.schedule.origin_s;
    let long_epoch = Schedule::from(&week).epoch_at(settings.schedule.start_ms(EPOCH));
    set_sealed_sizes(fixture, long_epoch, &[100]);
    fixture.update_view(|view| {
        view.settings.named_schedules.push(week);
        view.current_epoch.raise_to(long_epoch);
        view.epochs.insert(long_epoch, view.epochs[&EPOCH].clone());
    });
    for (pressure_percent, is_draining, expected) in [
        (5, false, "provisional; revision=0"),
        (50, true, "committed; revision=2"),
        (55, true, "provisional; revision=0"),
    ] {
        *fixture.cluster.disk_pressure_percent.write() = pressure_percent;
        fixture.update_view(|view| view.epochs.get_mut(&EPOCH).unwrap().is_draining = is_draining);
        wait_until(async || get_verdict(&mixing.post_reports(&[]).await).1 == Some(expected)).await;
    }
}

#[tokio::test]
async fn restarted_collector_still_refuses_the_flooded_metric() {
    let mut mixing = MixingFixture::start().await;
    let create_flooded_report =
        |index: u32| Measurement::new(0, EPOCH, [&index.to_string(), "b", "c"]).seal_report(0, 0);
    let reports = Vec::from_iter((1..6000).map(create_flooded_report));
    mixing.fixture.post_batch(&reports).await;
    set_disk_pressure(&mixing.fixture, 5);

    mixing.fixture.restart_collector();
    let other_metric = Measurement::new(1, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    let reports = [create_flooded_report(0), other_metric];
    let response = mixing.post_reports(&reports).await;
    assert_eq!(get_verdict(&response).1, Some("provisional; revision=0"));
    assert_eq!(mixing.fixture.count_accepted_reports(), 6000);

    // Without a relay's batch, the periodic read finds the flood.
    mixing.fixture.restart_collector();
    wait_until(async || mixing.fixture.post_batch(&reports).await == [503, 204]).await;
}

#[tokio::test]
async fn batch_without_an_admitted_report_waits_for_a_commit_like_any_other() {
    let mixing = MixingFixture::start().await;
    let (fixture, flooded) = (&mixing.fixture, create_report(EPOCH, 0));
    fixture
        .post_batch(&create_singletons(0, EPOCH, 0..5000))
        .await;
    set_disk_pressure(fixture, 5);
    let other_metric = Measurement::new(1, EPOCH, ["a", "b", "c"]).seal_report(0, 0);
    let padding = mixing
        .seal_reports(EPOCH, std::slice::from_ref(&flooded))
        .split_off(1);
    assert!(!padding.is_empty());
    let shards = &fixture.cluster.shards;
    let failure = IntakeOutcome::Unavailable(Unavailable::NoQuorum);
    for (outcome, expected_status) in [(IntakeOutcome::Accepted, 204), (failure, 503)] {
        shards.outcomes.lock().insert(EPOCH, outcome);
        let responses = tokio::join!(
            mixing.post_reports(std::slice::from_ref(&other_metric)),
            mixing.post_reports(std::slice::from_ref(&flooded)),
            mixing.post_envelopes(EPOCH, REVISION, &padding),
        );
        let statuses = <[_; 3]>::from(responses).map(|response| response.status());
        assert_eq!(statuses, [expected_status; 3]);
    }
}

#[tokio::test]
async fn refused_reports_do_not_count_toward_the_share_of_disk_space() {
    let fixture = Fixture::start();
    let reports = create_singletons(0, EPOCH, 0..5000);
    // Without the shards' sizes, the collector's own charges count.
    *fixture.cluster.shards.is_feed_down.lock() = true;
    *fixture.cluster.min_commit_timeout.write() = Duration::MAX;
    let response = fixture.post_body("/v1/reports/batch", encode_batch(&reports));
    assert_eq!(response.await.status(), 503);
    *fixture.cluster.min_commit_timeout.write() = Duration::ZERO;
    set_disk_pressure(&fixture, 55);
    assert_eq!(fixture.post_batch(&reports[..1]).await, [204]);
}

#[tokio::test]
async fn relay_drains_into_a_cluster_that_is_too_slow_for_direct_reports() {
    let mixing = MixingFixture::start().await;
    let (fixture, reports) = (&mixing.fixture, create_reports(20));
    *fixture.cluster.min_commit_timeout.write() = Duration::from_secs(10);
    *fixture.cluster.backpressure.write() = Some(Unavailable::Overloaded);
    let envelopes = mixing.seal_reports(EPOCH, &reports);
    let (relay_response, direct_response) = tokio::join!(
        mixing.post_envelopes(EPOCH, REVISION, &envelopes),
        fixture.post_body("/v1/reports", reports[0].clone()),
    );
    assert_eq!(get_verdict(&relay_response), (204, Some("committed")));
    assert_eq!(direct_response.status(), 503);
}
