mod carriers;
mod identity;

use asterism_cluster_api::{AdminCommand, ClusterStatus, Deletion, NodeId};
use asterism_envelope::{RelayDirective, RelayEpochState, RelayReport, RelaySync};
use asterism_protocol::{Attribute, Metric};
use asterism_storage::FormatVersion;

use super::*;
use crate::ids::DiskId;
use crate::metadata::tests::{create_metadata, run_controller};
use crate::metadata::{
    ClusterTime, GroupReport, NodeObservation, NodeReport, ObserverState, RecoveryChanges,
    ResultId, Tombstone, compute_status,
};
use crate::recovery::NodeSurvey;

/// It starts at 100 s, and its grace period ends at `CLOSE_S`.
const EPOCH: Epoch = Epoch::new(1);
const CLOSE_S: u64 = 210;

/// One node, and relays whose names are letters.
struct Fixture {
    metadata: Metadata,
    tracker: RelayTracker,
    relays: BTreeMap<char, RelaySync>,
    time_s: u64,
    has_leaders: bool,
}

impl Fixture {
    fn new(names: &str) -> Self {
        let mut fixture = Self {
            metadata: create_metadata(1, None).unwrap(),
            tracker: RelayTracker::default(),
            relays: BTreeMap::new(),
            time_s: 0,
            has_leaders: true,
        };
        fixture.run_at(100, names);
        fixture
    }

    fn get_relay(&mut self, name: char) -> &mut RelaySync {
        self.relays.entry(name).or_insert_with(|| RelaySync {
            report: RelayReport {
                name: name.into(),
                ..RelayReport::default()
            },
            spool: SpoolReport {
                is_synchronized: true,
                accepts_uploads: true,
                stored_epochs: [EPOCH].into(),
                drained_epochs: [EPOCH].into(),
                ..SpoolReport::default()
            },
            ..RelaySync::default()
        })
    }

    fn replace_disk(&mut self, name: char) {
        let spool = &mut self.get_relay(name).spool;
        (spool.disk_id, spool.is_synchronized) = (spool.disk_id + 1, false);
    }

    /// Lets the relays in `names` report at `time_s`, and commits all that follows.
    fn run_at(&mut self, time_s: u64, names: &str) -> ClusterStatus {
        let now_ms = time_s * 1000;
        self.time_s = time_s;
        self.tracker.record_collector_start(now_ms);
        for name in names.chars() {
            let sync = self.get_relay(name).clone();
            self.tracker.record_sync(sync, now_ms);
        }
        let mut report = NodeReport::default();
        report.health.relays =
            self.tracker
                .create_observations(Some(&self.metadata), false, now_ms);
        report.health.causes = self.tracker.list_causes();
        report.metadata_version = self.metadata.version;
        for (group, _) in self
            .metadata
            .iterate_placements()
            .filter(|_| self.has_leaders)
        {
            let group_report = GroupReport {
                term: 1,
                voter_count: 1,
                healthy_replicas: vec![NodeId(1)],
                is_settled: true,
                is_check_pending: false,
            };
            report.led_groups.insert(group, group_report);
        }
        let observations = create_observations(&report, now_ms);
        self.metadata = run_controller(self.metadata.clone(), &observations);
        let observer_state = ObserverState {
            observer: NodeId(1),
            unix_ms: now_ms,
            report_ages_ms: BTreeMap::new(),
            settling_epochs: BTreeSet::new(),
            electing_groups: BTreeSet::new(),
        };
        compute_status(&self.metadata, &observations, &observer_state)
    }

    /// Like `run_at`, and then synchronizes each relay whose peers are all in `names`.
    fn run_and_synchronize(&mut self, time_s: u64, names: &str) {
        self.run_at(time_s, names);
        for name in names.chars() {
            let peers = self.get_directive(name).peers;
            self.get_relay(name).spool.is_synchronized |=
                peers.iter().all(|peer| names.contains(peer));
        }
        self.run_at(time_s + 1, names);
    }

    fn apply_change(&mut self, change: Change) {
        self.metadata = self.metadata.apply_changes(vec![change]).unwrap();
    }

    fn remove_relay(&mut self, name: char, is_forced: bool) {
        let name = name.into();
        self.apply_change(Change::Admin(AdminCommand::RemoveRelay { name, is_forced }));
    }

    fn recover_metadata(&mut self, survey: Option<NodeSurvey>) {
        self.metadata = self.metadata.create_recovered(
            crate::recovery::Generation::default().get_next(),
            NodeId(1),
            &BTreeSet::new(),
            &BTreeMap::from_iter(survey.map(|survey| (NodeId(1), survey))),
            None,
            &mut rand::SeedableRng::seed_from_u64(0),
        );
    }

    /// Returns the metadata in which an earlier release has counted three relays of release 0.2.
    fn with_old_relays() -> Self {
        let mut fixture = Self::new("");
        fixture.apply_change(Change::SetOldRelayCount(EPOCH, 3));
        fixture
    }

    fn get_directive(&mut self, name: char) -> RelayDirective {
        let sync = self.get_relay(name).clone();
        (self.metadata).create_relay_directive(&sync, &self.tracker, self.time_s * 1000)
    }

    fn describe_epoch(&self) -> &'static str {
        let record = &self.metadata.epochs[&EPOCH];
        match (
            record.state,
            record.drain.is_some(),
            record.has_lost_reports,
        ) {
            (EpochState::Closing, false, false) => "complete",
            (EpochState::Closing, false, true) => "incomplete",
            (EpochState::Grace, true, false) => "draining",
            (EpochState::Open | EpochState::Grace, false, false) => "open",
            (EpochState::Open, false, true) => "open, incomplete",
            other => panic!("unexpected state {other:?}"),
        }
    }
}

fn create_observations(report: &NodeReport, unix_ms: u64) -> Observations<'_> {
    let node = NodeObservation {
        disk_id: DiskId::INITIAL,
        unix_ms,
        report: Some(report),
    };
    Observations {
        nodes: [(NodeId(1), node)].into(),
        time: Some(ClusterTime::default().raise_to(unix_ms)),
        ..Observations::default()
    }
}

fn list_relay_codes(status: &ClusterStatus) -> Vec<&str> {
    let codes = status.health.causes.iter().map(|cause| cause.code.as_str());
    codes
        .filter(|code| code.contains("relay") || code.contains("drain"))
        .collect()
}

#[test]
fn epoch_closes_once_no_two_missing_relays_share_copies() {
    for (names, drained_names, expected) in [
        ("abc", "abc", "complete"),
        ("abc", "ab", "complete"),
        ("abc", "a", "draining"),
        ("abcdef", "bcef", "complete"),
        ("abcdef", "bdef", "draining"),
        ("abcdef", "bcde", "draining"),
        ("a", "", "draining"),
        ("", "", "complete"),
    ] {
        let mut fixture = Fixture::new(names);
        // A claim from before the announcement does not count.
        fixture.run_at(CLOSE_S - 5, names);
        assert_eq!(fixture.describe_epoch(), "open");
        fixture.run_at(CLOSE_S, drained_names);
        assert_eq!(
            fixture.describe_epoch(),
            expected,
            "{drained_names} of {names}"
        );
    }
}

#[test]
fn neighbors_of_an_earlier_ring_still_share_copies() {
    let mut fixture = Fixture::new("ad");
    fixture.run_at(140, "abcdef");
    let directive = fixture.get_directive('a');
    assert_eq!(directive.successors, ["b", "c"]);
    assert!(directive.peers.contains("d"));
    fixture.run_at(CLOSE_S, "bcef");
    assert_eq!(fixture.describe_epoch(), "draining");
    fixture.run_at(CLOSE_S + 5, "d");
    assert_eq!(fixture.describe_epoch(), "complete");
    // The next epoch had its key while they were neighbors.
    assert!(fixture.get_directive('a').peers.contains("d"));
    (fixture.relays.values_mut())
        .for_each(|sync| sync.spool.drained_epochs = [Epoch::new(2)].into());
    fixture.run_at(CLOSE_S + 100, "abcdef");
    assert!(!fixture.get_directive('a').peers.contains("d"));
}

#[test]
fn pair_of_an_earlier_ring_ends_once_both_relays_confirm_for_the_current_version() {
    for (claimants, version_lag, is_peer) in [("ad", 0, false), ("a", 0, true), ("ad", 1, true)] {
        let mut fixture = Fixture::new("ad");
        fixture.run_at(140, "abcdef");
        for name in claimants.chars() {
            let directive = fixture.get_directive(name);
            assert_eq!(directive.former_peers.len(), 1);
            let sync = fixture.get_relay(name);
            sync.unused_peers = directive.peers;
            sync.directive_version = directive.version - version_lag;
        }
        fixture.run_at(141, "abcdef");
        let peers = fixture.get_directive('a').peers;
        assert_eq!(peers.len(), 4 + usize::from(is_peer));
        assert_eq!(fixture.get_directive('d').peers.contains("a"), is_peer);
        fixture.run_at(CLOSE_S, "bcef");
        assert_eq!(fixture.describe_epoch() == "draining", is_peer);
    }
}

#[test]
fn verdict_names_each_dependency_on_a_zone() {
    for (first_zones, zones, expected) in [
        ("      ", "      ", None),
        ("xxyyzz", "xxyyzz", None),
        ("xxyyz ", "xxyyz ", Some(r#"Relay "f" has no zone"#)),
        ("xxxyyy", "xxxyyy", Some("expected at least 3")),
        ("      ", "xxyyzz", Some(r#""a" and "b" in zone "x""#)),
    ] {
        let mut fixture = Fixture::new("");
        let [_, status] = [first_zones, zones].map(|zones| {
            for (name, zone) in ('a'..).zip(zones.chars()) {
                fixture.get_relay(name).zone = zone.to_string().trim().into();
            }
            fixture.run_at(110, "abcdef")
        });
        assert_eq!(status.relays[0].zone, zones[..1].trim());
        let cause = status.health.find_cause(CauseCode::RelayZoneDependency);
        assert_eq!(cause.is_some(), expected.is_some(), "{zones}");
        assert!((cause.zip(expected)).is_none_or(|(cause, text)| cause.message.contains(text)));
    }
}

#[test]
fn empty_disk_counts_as_missing_until_it_is_synchronized() {
    let mut fixture = Fixture::new("abc");
    fixture.replace_disk('b');
    assert_eq!(fixture.get_directive('b').role, RelayRole::Joining);
    let status = fixture.run_at(CLOSE_S, "bc");
    assert_eq!(fixture.get_directive('b').role, RelayRole::Member);
    assert_eq!(status.epochs[0].pending_relays, ["a", "b"]);
    fixture.get_relay('b').spool.is_synchronized = true;
    fixture.run_at(CLOSE_S + 1, "bc");
    assert_eq!(fixture.describe_epoch(), "complete");
}

#[test]
fn two_lost_disks_are_a_loss_only_if_they_overlap_on_neighbors() {
    for (name, is_synchronized, is_lost) in
        [('b', false, true), ('b', true, false), ('d', false, false)]
    {
        let mut fixture = Fixture::new("abcdef");
        fixture.replace_disk('a');
        fixture.run_at(110, "abcdef");
        fixture.get_relay('a').spool.is_synchronized = is_synchronized;
        fixture.run_at(111, "abcdef");
        fixture.replace_disk(name);
        let status = fixture.run_at(120, "abcdef");
        assert_eq!(status.epochs[0].is_incomplete, is_lost);
        assert_eq!(
            list_relay_codes(&status) == ["relay_envelopes_lost"],
            is_lost
        );
    }
}

#[test]
fn lost_disks_mark_the_next_epoch_only_if_it_started_during_an_outage_of_the_cluster() {
    for (time_s, expected) in [(195, [true, false]), (205, [true, true])] {
        let mut fixture = Fixture::new("abc");
        fixture.run_at(190, "abc");
        fixture.replace_disk('a');
        fixture.replace_disk('b');
        fixture.run_at(time_s, "abc");
        let epochs = fixture.run_at(206, "abc").epochs;
        let marks = Vec::from_iter(epochs.iter().map(|entry| entry.is_incomplete));
        assert_eq!(marks, expected);
    }
}

#[test]
fn disk_that_may_be_old_is_a_loss_also_after_the_forced_removal_of_its_peer() {
    let mut fixture = Fixture::new("abc");
    fixture.remove_relay('a', true);
    assert_eq!(fixture.describe_epoch(), "open");
    fixture.get_relay('b').spool.is_synchronized = false;
    fixture.run_at(110, "bc");
    assert_eq!(fixture.describe_epoch(), "open, incomplete");
}

#[test]
fn boot_during_the_outage_of_a_peer_is_no_loss_if_the_disk_has_the_id_of_that_outage() {
    for (outage_id, expected) in [(7, "open"), (6, "open, incomplete")] {
        let mut fixture = Fixture::new("abc");
        fixture.get_relay('b').spool.outage_ids = [("a".into(), 7)].into();
        fixture.run_at(110, "bc");
        let spool = &mut fixture.get_relay('b').spool;
        (spool.is_synchronized, spool.outage_ids) = (false, [("a".into(), outage_id)].into());
        fixture.run_at(120, "bc");
        let outage_ids = fixture.get_directive('b').outage_ids;
        assert_eq!(outage_ids.get("a"), (outage_id == 7).then_some(&7));
        fixture.remove_relay('a', true);
        assert_eq!(fixture.describe_epoch(), expected);
    }
}

#[test]
fn two_versions_of_a_disk_are_committed_after_each_change_of_its_outage_ids() {
    let mut fixture = Fixture::new("");
    fixture.get_relay('b').spool.disk_id = 5;
    fixture.run_at(100, "abc");
    let versions = [101, 102, 103, 104, 105, 106, 107].map(|time_s| {
        let relay = fixture.get_relay('b');
        let outage = (102..105).contains(&time_s).then(|| ("a".into(), 7));
        (relay.checked_disk_version, relay.spool.outage_ids) =
            (time_s, BTreeMap::from_iter(outage));
        fixture.run_at(time_s, "bc");
        fixture.get_directive('b').committed_disk_version
    });
    assert_eq!(versions, [0, 102, 103, 103, 105, 106, 106]);
    fixture.replace_disk('b');
    assert_eq!(fixture.get_directive('b').committed_disk_version, 0);
    fixture.run_at(120, "bc");
    assert_eq!(fixture.get_directive('b').committed_disk_version, 0);
}

#[test]
fn close_waits_until_each_counted_relay_of_release_0_2_is_a_member() {
    for (names, expected) in [("", "draining"), ("ab", "draining"), ("abc", "complete")] {
        let mut fixture = Fixture::with_old_relays();
        fixture.run_at(CLOSE_S, names);
        assert_eq!(fixture.describe_epoch(), expected, "{names}");
    }
}

#[test]
fn next_epoch_keeps_its_key_and_waits_for_the_relays_after_an_outage_of_any_length() {
    const NEXT_EPOCH: Epoch = Epoch::new(2);
    let mut fixture = Fixture::new("abc");
    assert!(!fixture.metadata.epochs.contains_key(&NEXT_EPOCH));
    let RelayEpochState::Open(key) = fixture.get_directive('a').epochs[&NEXT_EPOCH] else {
        panic!("the next epoch is not open");
    };
    fixture.run_at(5000, "");
    let state = fixture.get_directive('a').epochs[&NEXT_EPOCH];
    assert_eq!(state, RelayEpochState::Draining(key));
    let hash_key = fixture.metadata.epochs[&NEXT_EPOCH].hash_key;
    fixture.apply_change(Change::CloseEpoch(NEXT_EPOCH, Vec::new()));
    let bytes = crate::stored::encode_replicated(FormatVersion::CURRENT, &fixture.metadata);
    assert!(bytes.windows(32).all(|window| window != hash_key));
}

#[test]
fn recovery_from_before_a_removal_does_not_return_the_relay_to_the_ring() {
    // The recovered state lacks the removals of d, e and f, and the join of f. Relay d is stopped.
    let mut fixture = Fixture::new("abcde");
    fixture.recover_metadata(None);
    for name in ['e', 'f'] {
        fixture.get_relay(name).spool.is_removed = true;
        assert_eq!(fixture.get_directive(name).role, RelayRole::Removed);
    }
    let status = fixture.run_at(120, "abcef");
    assert!(
        fixture
            .metadata
            .build_ring()
            .iterate_names()
            .eq(["a", "b", "c"])
    );
    assert_eq!(list_relay_codes(&status), ["relay_silent"]);
}

#[test]
fn recovery_marks_an_epoch_whose_lost_close_may_not_have_waited_for_the_relays() {
    for (drained_names, is_incomplete) in [("a", true), ("abc", false)] {
        let mut fixture = Fixture::new("abc");
        fixture.run_at(CLOSE_S, drained_names);
        let mut tombstone = Tombstone::default();
        tombstone.insert(EPOCH);
        let shards = fixture.metadata.epochs[&EPOCH].iterate_shards();
        let results = BTreeSet::from_iter(shards.map(|(shard, _)| ResultId {
            epoch: EPOCH,
            shard,
            digest: Default::default(),
        }));
        fixture.recover_metadata(Some(NodeSurvey {
            unreadable_epochs: Default::default(),
            is_store_empty: None,
            disk_id: DiskId::INITIAL,
            unix_ms: CLOSE_S * 1000,
            metadata: None,
            stored_members: Default::default(),
            tombstone,
            replicas: BTreeMap::new(),
            results,
            key_counts: BTreeMap::new(),
            stored_metadata: None,
            unlogged_results: Default::default(),
            waiting_groups: Default::default(),
            awaited_nodes: Default::default(),
            version: Some(FormatVersion::CURRENT),
        }));
        let entry = &fixture.run_at(CLOSE_S + 1, "abc").epochs[0];
        assert_eq!(
            (entry.state, entry.is_incomplete),
            (EpochState::Closed, is_incomplete)
        );
    }
}

#[test]
fn version_continues_above_that_of_a_relay_only_within_its_generation() {
    for (lead, expected) in [(0, "open"), (40, "open, incomplete"), (1 << 32, "open")] {
        let mut fixture = Fixture::new("abc");
        let relay_version = fixture.metadata.version + lead;
        fixture.get_relay('a').directive_version = relay_version;
        fixture.run_at(110, "abc");
        assert_eq!(fixture.describe_epoch(), expected);
        let is_followed = fixture.get_directive('a').version >= relay_version;
        assert_eq!(is_followed, lead < 1 << 32);
    }
}

#[test]
fn skipped_epochs_get_a_record_only_if_a_relay_has_a_lost_version() {
    for (lead, expected) in [(0, None), (40, Some((EpochState::Closed, true)))] {
        let mut fixture = Fixture::new("abc");
        fixture.run_at(750, "");
        fixture.get_relay('a').directive_version = fixture.metadata.version + lead;
        fixture.run_at(751, "abc");
        for epoch in (3..7).map(Epoch::new) {
            let record = fixture.metadata.epochs.get(&epoch);
            let actual = record.map(|record| (record.state, record.has_lost_reports));
            assert_eq!(actual, expected, "epoch {epoch}");
        }
    }
}

#[test]
fn metric_that_only_a_relay_remembers_is_reported_without_a_recovery() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('a').spool.revision = fixture.metadata.get_revision() + 1;
    fixture.get_relay('a').directive_version = fixture.metadata.version + 1;
    let health = fixture.run_at(110, "abc").health;
    assert!(health.find_cause(CauseCode::MetricsLost).is_some());
}

#[test]
fn lost_metric_shows_a_rollback_whose_version_the_cluster_has_passed() {
    let next_generation = 1 << directive::METRIC_COUNT_BITS;
    for (revision_lead, expected) in [
        (0, (false, "open")),
        (1, (true, "open, incomplete")),
        (next_generation + 1, (false, "open")),
    ] {
        let mut fixture = Fixture::new("abc");
        fixture.get_relay('a').spool.revision = fixture.metadata.get_revision() + revision_lead;
        let health = fixture.run_at(110, "abc").health;
        let has_cause = health.find_cause(CauseCode::MetricsLost).is_some();
        assert_eq!((has_cause, fixture.describe_epoch()), expected);
    }
}

/// Returns the description of an unmarked epoch after a registration.
fn register_beside_lost_metrics(lost_count: u32, is_rolled_back: bool, name: &str) -> String {
    let mut fixture = Fixture::new("abc");
    if is_rolled_back {
        let cause = asterism_cluster_api::Cause::new(CauseCode::RelayEnvelopesLost, "");
        fixture.apply_change(Change::RecordIncident(cause));
    }
    fixture.apply_change(Change::SetExpectedMetricCount(lost_count));
    let attributes = vec![asterism_protocol::Attribute::new("value", 16)];
    let metric = asterism_protocol::Metric::new(name, 50, attributes).unwrap();
    fixture.apply_change(Change::Admin(AdminCommand::ApplyMetrics(vec![metric])));
    fixture.describe_epoch().to_string()
}

#[test]
fn registration_while_a_metric_is_lost_marks_the_open_epoch() {
    assert_eq!(register_beside_lost_metrics(0, true, "other"), "open");
    assert_eq!(register_beside_lost_metrics(1, false, "other"), "open");
    assert_eq!(
        register_beside_lost_metrics(1, true, "other"),
        "open, incomplete"
    );
}

/// Only a cluster without a report log can lose a metric, and it knows no more than their number.
#[test]
#[should_panic(expected = "a complete epoch is marked")]
fn known_issue_registration_of_the_lost_metric_marks_a_later_epoch() {
    let description = register_beside_lost_metrics(1, true, "lost");
    assert_eq!(description, "open", "a complete epoch is marked");
}

#[test]
fn second_process_with_the_same_name_does_not_displace_a_member() {
    let mut fixture = Fixture::new("abc");
    fixture.replace_disk('a');
    for (time_s, expected) in [(102, RelayRole::Joining), (103, RelayRole::Member)] {
        fixture.run_at(time_s, "a");
        assert_eq!(fixture.get_directive('a').role, expected);
    }
}

#[test]
fn drain_timeout_raises_a_cause_and_only_the_operator_gives_reports_up() {
    for is_forced in [false, true] {
        let mut fixture = Fixture::new("abc");
        fixture.apply_change(Change::Admin(AdminCommand::SetDrainTimeout(10)));
        for time_s in CLOSE_S..CLOSE_S + 30 {
            let status = fixture.run_at(time_s, "a");
            assert_eq!(fixture.describe_epoch(), "draining");
            let has_cause = list_relay_codes(&status).contains(&"drain_timed_out");
            assert_eq!(has_cause, time_s > CLOSE_S + 10);
        }
        let state = fixture.get_directive('b').epochs[&EPOCH];
        assert!(matches!(state, RelayEpochState::Draining(_)));
        if is_forced {
            fixture.apply_change(Change::Recover(RecoveryChanges {
                undrained_epoch: Some(EPOCH),
                ..RecoveryChanges::default()
            }));
        }
        let status = fixture.run_at(CLOSE_S + 30, "abc");
        let expected = match is_forced {
            true => ("incomplete", vec!["relay_envelopes_lost"]),
            false => ("complete", vec![]),
        };
        assert_eq!(
            (fixture.describe_epoch(), list_relay_codes(&status)),
            expected
        );
    }
}

#[test]
fn drain_is_overdue_after_ten_minutes() {
    let mut fixture = Fixture::new("abc");
    for (time_s, expected) in [(CLOSE_S + 599, false), (CLOSE_S + 601, true)] {
        let status = fixture.run_at(time_s, "a");
        let is_overdue = list_relay_codes(&status).contains(&"drain_overdue");
        assert_eq!(is_overdue, expected);
    }
}

#[test]
fn drain_time_in_the_log_of_release_0_3_still_ends_the_wait() {
    let mut fixture = Fixture::new("abc");
    fixture.apply_change(Change::Admin(AdminCommand::SetDrainTimeout(1)));
    fixture.run_at(CLOSE_S, "a");
    fixture.apply_change(Change::CountDrainTime(EPOCH, CLOSE_S * 1000 + 1000));
    assert_eq!(fixture.describe_epoch(), "incomplete");
}

#[test]
fn relays_that_are_down_delay_only_the_epochs_that_they_may_know() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('a').spool.drained_epochs = (1..9).map(Epoch::new).collect();
    for time_s in (120..=520).step_by(20) {
        fixture.run_at(time_s, "a");
    }
    let draining_epochs = (1..=4).filter(|&epoch| fixture.metadata.is_draining(Epoch::new(epoch)));
    assert_eq!(Vec::from_iter(draining_epochs), [1, 2]);
    assert!(
        fixture
            .get_directive('b')
            .epochs
            .keys()
            .eq(&[EPOCH, Epoch::new(2)])
    );
    fixture.run_at(521, "ab");
    assert!(
        fixture
            .get_directive('b')
            .epochs
            .contains_key(&Epoch::new(5))
    );
    fixture.run_at(620, "a");
    assert!(fixture.metadata.relays["b"].is_missing(Epoch::new(5)));
}

#[test]
fn former_neighbors_delay_only_the_epochs_of_their_ring() {
    let mut fixture = Fixture::new("ad");
    fixture.run_at(140, "abcdef");
    for name in "bcef".chars() {
        fixture.get_relay(name).spool.drained_epochs = (1..9).map(Epoch::new).collect();
    }
    for name in "ad".chars() {
        fixture.get_relay(name).spool.drained_epochs.clear();
    }
    for time_s in (160..=420).step_by(20) {
        fixture.run_at(time_s, "abcdef");
    }
    let draining_epochs = (1..=3).filter(|&epoch| fixture.metadata.is_draining(Epoch::new(epoch)));
    assert_eq!(Vec::from_iter(draining_epochs), [1, 2]);
}

#[test]
fn former_disk_counts_as_missing_and_is_told_that_it_is_old() {
    let mut fixture = Fixture::new("abc");
    let former_spool = fixture.get_relay('a').spool.clone();
    fixture.replace_disk('a');
    fixture.run_at(110, "abc");
    fixture.get_relay('a').spool.is_synchronized = true;
    fixture.run_at(111, "abc");
    assert_eq!(fixture.get_directive('a').disk.unwrap().version, 0);
    fixture.get_relay('a').spool = former_spool;
    fixture.run_at(CLOSE_S, "ac");
    assert_eq!(fixture.describe_epoch(), "draining");
    assert_eq!(fixture.get_directive('a').disk.unwrap().version, u64::MAX);
    let spool = &mut fixture.get_relay('a').spool;
    (spool.disk_id, spool.is_synchronized) = (9, false);
    fixture.run_at(CLOSE_S + 5, "ac");
    assert_eq!(fixture.get_directive('a').disk.unwrap().version, 0);
    fixture.get_relay('a').spool.is_synchronized = true;
    fixture.run_at(CLOSE_S + 6, "ac");
    assert_eq!(fixture.describe_epoch(), "complete");
}

#[test]
fn relay_that_is_added_beside_a_dead_one_does_not_delay_the_close() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('d').spool.is_synchronized = false;
    fixture.run_and_synchronize(110, "abd");
    assert!(fixture.get_directive('d').peers.contains("c"));
    fixture.run_at(CLOSE_S, "abd");
    assert_eq!(fixture.describe_epoch(), "complete");
}

#[test]
fn relay_that_stops_before_it_has_a_peer_does_not_delay_the_close() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('d').spool.is_synchronized = false;
    fixture.run_at(110, "abd");
    fixture.run_at(CLOSE_S, "ab");
    assert_eq!(fixture.describe_epoch(), "complete");
    assert!(fixture.get_directive('d').peers.is_empty());
    assert!(!fixture.get_directive('a').peers.contains("d"));
}

#[test]
fn readmitted_relays_lose_nothing_with_the_disks_that_they_had_emptied() {
    let mut fixture = Fixture::new("abcd");
    for name in ['c', 'd'] {
        fixture.remove_relay(name, false);
        let spool = &mut fixture.get_relay(name).spool;
        (spool.is_removed, spool.has_handed_over) = (true, true);
    }
    fixture.run_at(110, "abcd");
    for name in ['c', 'd'] {
        fixture.apply_change(Change::Admin(AdminCommand::AddRelay(name.into())));
    }
    // The last reports of the former disks are still recent.
    fixture.run_at(111, "ab");
    for name in ['c', 'd'] {
        fixture.replace_disk(name);
        fixture.get_relay(name).spool.is_removed = false;
    }
    fixture.run_and_synchronize(120, "abcd");
    assert_eq!(fixture.describe_epoch(), "open");
    assert!(
        fixture
            .metadata
            .build_ring()
            .iterate_names()
            .eq(["a", "b", "c", "d"])
    );
}

#[test]
fn close_does_not_wait_for_a_relay_of_release_0_2_that_was_removed_by_force() {
    for (removed_names, new_names, expected) in [
        ("c", "ab", "complete"),
        ("cc", "a", "draining"),
        ("bc", "a", "incomplete"),
    ] {
        let mut fixture = Fixture::with_old_relays();
        (removed_names.chars()).for_each(|name| fixture.remove_relay(name, true));
        fixture.run_at(140, new_names);
        fixture.run_at(CLOSE_S, new_names);
        assert_eq!(fixture.describe_epoch(), expected, "{removed_names}");
    }
}

#[test]
fn added_relay_does_not_count_as_an_upgraded_relay_of_release_0_2() {
    let mut fixture = Fixture::with_old_relays();
    fixture.get_relay('d').report.relay_count = 4;
    fixture.run_at(140, "abd");
    fixture.run_at(CLOSE_S, "abd");
    assert_eq!(fixture.describe_epoch(), "draining");
    fixture.run_at(CLOSE_S + 1, "abcd");
    assert_eq!(fixture.describe_epoch(), "complete");
}

#[test]
fn retired_metric_is_accepted_in_the_epoch_whose_key_is_reserved() {
    let mut fixture = Fixture::new("abc");
    let metric = Metric::new("theme", 50, vec![Attribute::new("a", 1)]).unwrap();
    fixture.apply_change(Change::Admin(AdminCommand::ApplyMetrics(vec![
        metric.clone(),
    ])));
    fixture.apply_change(Change::Admin(AdminCommand::RetireMetric("theme".into())));
    assert!(fixture.metadata.reserved_keys.keys().eq([&Epoch::new(2)]));
    assert_eq!(
        fixture.metadata.retired_metrics[&metric.id()],
        Epoch::new(2)
    );
}

/// Old copies reserve a key of their own if they start during an outage of the store.
#[test]
fn logged_key_of_the_next_epoch_replaces_another_reserved_one() {
    let next_epoch = EPOCH.next();
    let mut own = Fixture::new("abc").metadata;
    let (logged, logged_key) = (own.create_snapshot(), own.reserved_keys[&next_epoch]);
    assert_eq!(own.check_merge(&logged, 150_000), Ok(()));
    own.reserved_keys.insert(next_epoch, [7; 32]);
    assert_eq!(
        own.check_merge(&logged, 150_000),
        Err(crate::metadata::MergeError::KeyMissing(next_epoch))
    );
    let keys = [(next_epoch, logged_key)].into();
    let combined = Metadata::combine_histories(Some(&own), (1, &logged), &keys);
    assert_eq!(combined.get_key(next_epoch), Some(&logged_key));
    assert_eq!(combined.check_merge(&logged, 150_000), Ok(()));
}

#[test]
fn deletion_waits_for_a_missing_relay_across_restarts_of_the_nodes() {
    for is_forced in [false, true] {
        let mut fixture = Fixture::new("abc");
        fixture.run_at(CLOSE_S, "ab");
        fixture.apply_change(Change::CloseEpoch(EPOCH, Vec::new()));
        fixture.apply_change(Change::ConfirmDeletion(EPOCH, NodeId(1)));
        fixture.tracker = RelayTracker::default();
        assert_eq!(
            fixture.run_at(220, "ab").epochs[0].pending_relays,
            ["a", "b", "c"]
        );
        (fixture.relays.values_mut()).for_each(|sync| sync.spool.stored_epochs.clear());
        let status = fixture.run_at(230, "ab");
        assert_eq!(status.epochs[0].deletion, Deletion::Pending);
        assert_eq!(status.epochs[0].pending_relays, ["c"]);
        assert!(
            status
                .relays
                .iter()
                .map(|relay| relay.is_up)
                .eq([true, true, false])
        );
        assert!(list_relay_codes(&fixture.run_at(1200, "ab")).contains(&"relay_deletion_overdue"));
        if is_forced {
            fixture.remove_relay('c', true);
        }
        let status = fixture.run_at(1201, if is_forced { "ab" } else { "abc" });
        assert_eq!(status.epochs[0].deletion, Deletion::Confirmed);
        assert!(!status.epochs[0].is_incomplete);
    }
}

#[test]
fn expiry_keeps_the_record_of_unconfirmed_deletions() {
    let list_codes = |status: ClusterStatus| {
        let causes = status.health.causes.into_iter();
        let causes =
            causes.filter(|cause| cause.code.contains("deletion") && cause.epochs == [EPOCH]);
        Vec::from_iter(causes.map(|cause| cause.code))
    };
    let mut fixture = Fixture::new("abc");
    fixture.run_at(CLOSE_S, "ab");
    fixture.apply_change(Change::CloseEpoch(EPOCH, Vec::new()));
    for last_epoch in [EPOCH, Epoch::new(0)] {
        fixture.apply_change(Change::Admin(AdminCommand::ExpireResults(last_epoch)));
    }
    assert_eq!(
        list_codes(fixture.run_at(220, "ab")),
        ["deletion_pending"; 2]
    );
    let codes = list_codes(fixture.run_at(1200, "ab"));
    assert_eq!(codes, ["deletion_overdue", "relay_deletion_overdue"]);
    fixture.apply_change(Change::ConfirmDeletion(EPOCH, NodeId(1)));
    (fixture.relays.values_mut()).for_each(|sync| sync.spool.stored_epochs.clear());
    assert!(list_codes(fixture.run_at(1201, "abc")).is_empty());
}

#[test]
fn removed_relay_counts_as_missing_until_it_has_handed_over() {
    for (is_forced, expected) in [(false, "complete"), (true, "draining")] {
        let mut fixture = Fixture::new("abcd");
        fixture.remove_relay('b', is_forced);
        assert_eq!(fixture.get_directive('a').successors, ["c", "d"]);
        fixture.run_at(CLOSE_S, "cd");
        assert_eq!(fixture.describe_epoch(), "draining");
        let spool = &mut fixture.get_relay('b').spool;
        (spool.has_handed_over, spool.drained_epochs) = (true, BTreeSet::new());
        assert_eq!(fixture.run_at(CLOSE_S + 1, "bcd").relays.len(), 3);
        assert_eq!(fixture.describe_epoch(), expected);
        fixture.replace_disk('b');
        fixture.run_at(CLOSE_S + 5, "bcd");
        assert_eq!(fixture.get_directive('b').role, RelayRole::Removed);
        fixture.apply_change(Change::Admin(AdminCommand::AddRelay("b".into())));
        fixture.run_and_synchronize(CLOSE_S + 6, "bcd");
        assert_eq!(fixture.get_directive('a').successors, ["b", "c"]);
    }
}

#[test]
fn no_relay_waits_to_synchronize_with_a_removed_one() {
    for (is_synchronized, expected) in [(true, "open"), (false, "open, incomplete")] {
        let mut fixture = Fixture::new("abc");
        fixture.get_relay('b').spool.is_synchronized = is_synchronized;
        fixture.run_at(110, "bc");
        fixture.remove_relay('a', true);
        assert!(fixture.get_directive('b').peers.iter().eq(["c"]));
        assert_eq!(fixture.describe_epoch(), expected);
    }
}

#[test]
fn replacement_of_a_dead_relay_is_no_loss_once_its_peers_have_other_copies() {
    for (holders, expected) in [("bcd", "open"), ("abcd", "open, incomplete")] {
        let mut fixture = Fixture::new("abc");
        fixture.get_relay('d').spool.is_synchronized = false;
        fixture.run_at(110, "bcd");
        fixture.remove_relay('a', true);
        assert_eq!(fixture.describe_epoch(), "open");
        for (name, holders) in [('b', holders), ('c', "bd"), ('d', "bc")] {
            fixture.get_relay(name).spool.copy_holders =
                Some(holders.chars().map(String::from).collect());
        }
        fixture.run_at(120, "bcd");
        fixture.replace_disk('b');
        fixture.run_at(130, "bcd");
        assert_eq!(fixture.describe_epoch(), expected);
    }
}

#[test]
fn forced_removal_has_a_cause_until_the_peers_have_other_copies() {
    let has_cause = |status: ClusterStatus| {
        (status.health.causes.iter()).any(|cause| cause.code == "relay_single_copy")
    };
    let mut fixture = Fixture::new("abc");
    fixture.remove_relay('a', true);
    for (name, holder) in [('b', "c"), ('c', "b")] {
        assert!(has_cause(fixture.run_at(101, "bc")));
        fixture.get_relay(name).spool.copy_holders = Some([holder.into()].into());
    }
    assert!(!has_cause(fixture.run_at(102, "bc")));
}

#[test]
fn close_does_not_wait_for_two_destroyed_disks() {
    let mut fixture = Fixture::new("abcd");
    fixture.remove_relay('a', true);
    fixture.run_at(101, "bcd");
    assert_eq!(fixture.describe_epoch(), "open");
    fixture.remove_relay('b', true);
    fixture.run_at(CLOSE_S, "cd");
    assert_eq!(fixture.describe_epoch(), "incomplete");
}

#[test]
fn stop_of_an_epoch_closes_neither_it_nor_another() {
    let mut fixture = Fixture::new("abc");
    fixture.run_at(205, "abc");
    fixture.apply_change(Change::Recover(RecoveryChanges {
        stopped_epoch: Some(Epoch::new(2)),
        ..RecoveryChanges::default()
    }));
    fixture.get_relay('a').spool.stored_epochs = [0, 1, 2, 9].map(Epoch::new).into();
    let directive = fixture.get_directive('a');
    let epochs = directive.epochs.into_iter();
    let states = epochs.map(|(epoch, state)| (epoch.number(), state == RelayEpochState::Closed));
    assert_eq!(Vec::from_iter(states), [(0, true), (1, false), (3, false)]);
    assert_eq!(directive.incomplete_epochs, [Epoch::new(2)].into());
}

#[test]
fn reported_loss_marks_the_epoch() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('a').spool.lost_epochs.insert(EPOCH);
    fixture.run_at(101, "abc");
    assert_eq!(fixture.describe_epoch(), "open, incomplete");
}

#[test]
fn restarted_collector_expects_relays_that_it_has_never_heard() {
    let mut tracker = RelayTracker::default();
    tracker.record_collector_start(0);
    for (names, now_ms, expected) in [
        ("", 9999, &[][..]),
        ("", 10_000, &["no_relay"]),
        ("a", 10_000, &["collector_unused"]),
    ] {
        // Another collector hears the relays in `names`.
        let mut status = Fixture::new(names).run_at(100, names);
        let mut report = NodeReport::default();
        report.health.relays = tracker.create_observations(None, true, now_ms);
        let observations = create_observations(&report, now_ms);
        status.can_upload = can_upload(&observations, &status.relays);
        let causes = list_relay_causes(&create_metadata(1, None).unwrap(), &observations, &status);
        assert_eq!(
            Vec::from_iter(causes.iter().map(|cause| &cause.code)),
            expected
        );
    }
}

#[test]
fn only_a_forwarding_report_counts_as_activity_of_a_peer() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('b').spool.is_forwarding = true;
    fixture.run_at(101, "abc");
    fixture.run_at(111, "ac");
    let expected_times_ms = BTreeMap::from([("b".to_owned(), 10_000)]);
    assert_eq!(fixture.get_directive('a').peer_idle_ms, expected_times_ms);
    // The collector restarts.
    fixture.tracker = RelayTracker::default();
    fixture.run_at(112, "ac");
    assert_eq!(fixture.get_directive('a').peer_idle_ms, BTreeMap::new());
}

#[test]
fn verdict_tells_whether_clients_can_upload() {
    assert_eq!(Fixture::new("").run_at(110, "").can_upload, None);
    let mut fixture = Fixture::new("ab");
    assert!(list_relay_codes(&fixture.run_at(109, "a")).is_empty());
    assert_eq!(
        list_relay_codes(&fixture.run_at(110, "a")),
        ["relay_silent"]
    );
    fixture.get_relay('a').spool.accepts_uploads = false;
    assert_eq!(fixture.run_at(112, "a").can_upload, Some(true));
    fixture.get_relay('a').spool.is_below_min_sources = true;
    fixture.get_relay('a').report = RelayReport {
        name: "a".into(),
        fault: Some("full".to_owned()),
        has_single_copy: true,
        has_backlog: true,
        spool_usage_percent: 75,
        ..RelayReport::default()
    };
    let status = fixture.run_at(113, "a");
    assert_eq!(status.can_upload, Some(false));
    assert_eq!(
        list_relay_codes(&status).join(" "),
        "no_relay relay_unhealthy relay_single_copy relay_backlog relay_spool_filling relay_silent \
         relay_few_sources"
    );
}

#[test]
fn revision_from_before_a_recovery_blocks_no_batch_and_names_the_lost_metrics() {
    let mut fixture = Fixture::new("abc");
    fixture.get_relay('a').spool.revision = 1;
    let has_cause =
        |status: ClusterStatus| status.health.find_cause(CauseCode::MetricsLost).is_some();
    // The survivor hears the relay, but commits nothing before the recovery.
    let sync = fixture.get_relay('a').clone();
    fixture.tracker.record_sync(sync, 101_000);
    fixture.recover_metadata(None);
    let revision = fixture.metadata.get_revision();
    assert!(revision > 1);
    fixture.get_relay('a').spool.revision = revision;
    assert!(has_cause(fixture.run_at(102, "abc")));
    fixture.tracker = RelayTracker::default();
    assert!(has_cause(fixture.run_at(103, "abc")));
    assert_eq!(fixture.describe_epoch(), "open, incomplete");
}

#[test]
fn recovery_restores_a_removed_relay_only_if_a_later_directive_names_it() {
    for is_readmitted in [false, true] {
        let mut fixture = Fixture::new("abc");
        let version = fixture.metadata.version;
        fixture.remove_relay('c', true);
        let neighbor = fixture.get_relay('a');
        neighbor.directive_peers = vec!["b".into(), "c".into()];
        neighbor.directive_version = version + 2 * u64::from(is_readmitted);
        fixture.recover_metadata(None);
        assert_eq!(
            fixture.get_directive('a').peers.contains("c"),
            is_readmitted
        );
        let relay_count = fixture.run_at(101, "ab").relays.len();
        assert_eq!(relay_count, 2 + usize::from(is_readmitted));
        fixture.remove_relay('c', true);
        assert_eq!(fixture.run_at(102, "ab").relays.len(), 2);
    }
}

#[test]
fn stage_is_decoded_from_a_stored_bool() {
    use super::Stage;
    for (is_new, expected) in [(false, Stage::Established), (true, Stage::New)] {
        let bytes = crate::stored::encode_value(&is_new);
        assert!(postcard::from_bytes(&bytes) == Ok(expected));
    }
}

#[test]
fn double_loss_marks_the_next_epoch_once_the_clock_of_a_relay_announces_it() {
    // The next epoch starts at 200 s, and its record is created at 150 s.
    for (cluster_s, relay_s, expected) in [
        (199, 199, false),
        (199, 200, true),
        (160, 210, true),
        (110, 210, true),
    ] {
        for is_removed in [false, true] {
            let mut fixture = Fixture::new("abc");
            for name in ['a', 'b', 'c'] {
                fixture.get_relay(name).unix_ms = relay_s * 1000;
            }
            if is_removed {
                fixture.run_at(cluster_s, "abc");
                "ab".chars()
                    .for_each(|name| fixture.remove_relay(name, true));
                fixture.get_relay('c').spool.copy_holders = Some(BTreeSet::new());
            } else {
                "ab".chars().for_each(|name| fixture.replace_disk(name));
            }
            let names = if is_removed { "c" } else { "abc" };
            fixture.run_and_synchronize(cluster_s, names);
            fixture.run_at(201, names);
            let is_marked = fixture.metadata.epochs[&EPOCH.next()].has_lost_reports;
            assert_eq!(is_marked, expected, "{cluster_s} {relay_s} {is_removed}");
        }
    }
}
