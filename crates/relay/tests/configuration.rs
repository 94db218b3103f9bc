//! Which signed configuration a relay serves, whatever the collectors offer.

use std::time::Duration;

use asterism_envelope::{EnvelopeKey, EpochConfiguration, SigningKey};
use asterism_protocol::{Epoch, EpochSchedule, PublicKeyBytes, Schedule, ScheduleId, Slot};
use asterism_relay::{ConfigurationCache, ConfigurationFault};
use asterism_spool::Now;

const MAX_DELAY: Duration = Duration::from_secs(480);
const SLOT_S: u64 = 3600;
const EPOCH_S: u64 = 168 * SLOT_S;

/// The epoch, slot, revision and envelope key of a document.
type Fields = (u32, u16, u32, u8);

struct TestCache(ConfigurationCache);

/// Returns the time `elapsed_s` after the start of epoch 7.
fn build_time(elapsed_s: u64) -> Now {
    Now {
        monotonic_ms: elapsed_s * 1000,
        unix_ms: EpochSchedule::default().start_ms(Epoch::new(7)) + elapsed_s * 1000,
    }
}

fn build_configuration((epoch, slot, revision, key_byte): Fields) -> EpochConfiguration {
    EpochConfiguration {
        schedule: EpochSchedule::default().into(),
        epoch: Epoch::new(epoch),
        slot: Slot(slot),
        revision,
        randomness_key: PublicKeyBytes([1; 32]),
        envelope_key: EnvelopeKey([key_byte; 32]),
        metric_ids: [].into(),
        retired_metric_ids: [].into(),
    }
}

impl TestCache {
    /// Returns a cache that has served the first document of epoch 7.
    fn new() -> Self {
        let mut cache = Self(ConfigurationCache::new(MAX_DELAY, vec![], build_time(0)));
        assert_eq!(cache.offer_and_serve((7, 0, 5, 1), 0), Ok((7, 0, 5, 1)));
        cache
    }

    fn restart_relay(&mut self, elapsed_s: u64) {
        self.0 = ConfigurationCache::new(MAX_DELAY, self.0.list_documents(), build_time(elapsed_s));
    }

    fn offer_document(&mut self, configuration: EpochConfiguration, elapsed_s: u64) {
        let document = configuration.sign(&[SigningKey::from_seed(&[0; 32])]);
        _ = (self.0).offer_document(configuration, document.into(), build_time(elapsed_s));
    }

    fn serve_document(&mut self, now: Now) -> Result<Fields, ConfigurationFault> {
        let document = self.0.serve_documents(now, drop)?.1.remove(0);
        let served = EpochConfiguration::parse_unverified(&document).unwrap();
        let key_byte = served.envelope_key.0[0];
        Ok((
            served.epoch.number(),
            served.slot.0,
            served.revision,
            key_byte,
        ))
    }

    /// Offers a document of epoch 8, and returns the byte of the randomness key that is served.
    fn offer_randomness_key(
        &mut self,
        (slot, key_byte): (u16, u8),
        elapsed_s: u64,
    ) -> Result<u8, ConfigurationFault> {
        let mut configuration = build_configuration((8, slot, 5, 1));
        configuration.randomness_key.0[0] = key_byte;
        self.offer_document(configuration, elapsed_s);
        let document = self
            .0
            .serve_documents(build_time(elapsed_s), drop)?
            .1
            .remove(0);
        let served = EpochConfiguration::parse_unverified(&document).unwrap();
        Ok(served.randomness_key.0[0])
    }

    fn offer_and_serve(
        &mut self,
        fields: Fields,
        elapsed_s: u64,
    ) -> Result<Fields, ConfigurationFault> {
        self.offer_document(build_configuration(fields), elapsed_s);
        self.serve_document(build_time(elapsed_s))
    }
}

#[test]
fn each_slot_lasts_a_slot_duration_and_never_returns() {
    let mut cache = TestCache::new();
    for (slot, elapsed_s, expected_slot) in [
        (1, SLOT_S - 1, 0),
        (9, SLOT_S, 9),
        (10, 2 * SLOT_S - 1, 9),
        (8, 2 * SLOT_S, 9),
        (10, 2 * SLOT_S, 10),
    ] {
        let served = cache.offer_and_serve((7, slot, 5, 1), elapsed_s);
        assert_eq!(served, Ok((7, expected_slot, 5, 1)), "{elapsed_s} s");
    }
}

#[test]
fn restarted_relay_keeps_its_stored_slot_only_until_that_has_ended() {
    for (stored_slot, restart_s, expected_slot) in [
        (2, 3 * SLOT_S - 1, 2),
        (2, 3 * SLOT_S, 7),
        (0, 7 * SLOT_S, 7),
    ] {
        let mut cache = TestCache::new();
        let stored = Ok((7, stored_slot, 5, 1));
        assert_eq!(
            cache.offer_and_serve((7, stored_slot, 5, 1), 2 * SLOT_S),
            stored
        );
        cache.restart_relay(restart_s);
        assert_eq!(cache.serve_document(build_time(restart_s + 10)), stored);
        // The slot that replaces it lasts a slot's duration again.
        for slot in [7, 8] {
            let served = cache.offer_and_serve((7, slot, 5, 1), restart_s + 20);
            assert_eq!(served, Ok((7, expected_slot, 5, 1)), "{restart_s} s");
        }
    }
}

#[test]
fn metric_list_changes_once_per_max_delay_and_does_not_extend_the_slot() {
    let mut cache = TestCache::new();
    for (revision, elapsed_s, expected) in [(6, 479, 5), (6, 480, 6), (7, 959, 6), (5, 960, 6)] {
        let served = cache.offer_and_serve((7, 0, revision, 1), elapsed_s);
        assert_eq!(served, Ok((7, 0, expected, 1)), "{elapsed_s} s");
    }
    let get_max_slot = |elapsed_s| cache.0.list_queries(build_time(elapsed_s))[0].1;
    assert_eq!(
        [SLOT_S - 1, SLOT_S].map(get_max_slot),
        [Some(Slot(0)), None]
    );
}

#[test]
fn next_epoch_starts_by_the_relays_clock_also_after_a_restart_without_collectors() {
    let mut cache = TestCache::new();
    (cache.0).observe_collector_time(build_time(EPOCH_S).unix_ms, build_time(1));
    assert_eq!(cache.offer_and_serve((8, 0, 5, 2), 1), Ok((7, 0, 5, 1)));
    cache.restart_relay(2);
    // No client has the keys of epoch 8 yet, so they may change.
    let served = cache.offer_and_serve((8, 0, 5, 3), EPOCH_S - 3);
    assert_eq!(served, Ok((7, 0, 5, 1)));
    // No session starts with a key that is about to be destroyed.
    let served = cache.serve_document(build_time(EPOCH_S - 2));
    assert_eq!(served, Ok((8, 0, 5, 3)));
    cache.restart_relay(EPOCH_S);
    let served = cache.serve_document(build_time(EPOCH_S + 2));
    assert_eq!(served, Ok((8, 0, 5, 3)));
    let served = cache.serve_document(build_time(2 * EPOCH_S));
    assert_eq!(served, Err(ConfigurationFault::Missing));
}

#[test]
fn fast_clock_of_the_relay_does_not_start_the_next_epoch() {
    let mut cache = TestCache::new();
    (cache.0).observe_collector_time(build_time(0).unix_ms, build_time(0));
    cache.offer_document(build_configuration((8, 0, 5, 2)), 0);
    let now = Now {
        monotonic_ms: 1000,
        ..build_time(EPOCH_S)
    };
    assert_eq!(cache.serve_document(now), Ok((7, 0, 5, 1)));
}

#[test]
fn changed_key_or_schedule_ends_the_epoch_for_good() {
    let conflict = ConfigurationFault::Conflict(Epoch::new(7));
    let mut other_schedule = build_configuration((14, 0, 5, 1));
    other_schedule.schedule.length_s /= 2;
    for configuration in [build_configuration((7, 0, 5, 2)), other_schedule] {
        let mut cache = TestCache::new();
        cache.restart_relay(1);
        for epoch in 9..100 {
            cache.offer_document(build_configuration((epoch, 0, 5, 1)), 1);
        }
        cache.offer_document(configuration, 2);
        assert_eq!(
            cache.offer_and_serve((7, 2, 5, 1), 2 * SLOT_S),
            Err(conflict)
        );
        assert_eq!(
            cache.offer_and_serve((8, 0, 5, 3), EPOCH_S),
            Ok((8, 0, 5, 3))
        );
        assert_eq!(cache.0.check_keys(Epoch::new(7)), Err(conflict));
    }
}

#[test]
fn missed_reseed_changes_the_randomness_key_once_and_only_with_the_slot() {
    let mut cache = TestCache::new();
    cache.offer_document(build_configuration((8, 0, 5, 1)), 1);
    for (offered, elapsed_s, expected) in [
        ((0, 1), 0, Ok(1)),
        ((0, 2), SLOT_S - 1, Ok(1)),
        ((1, 2), SLOT_S - 1, Ok(1)),
        ((0, 2), SLOT_S, Ok(1)),
        ((1, 2), SLOT_S, Ok(2)),
        // A collector that lags still offers the provisional key.
        ((0, 1), 2 * SLOT_S, Ok(2)),
        (
            (2, 3),
            2 * SLOT_S,
            Err(ConfigurationFault::Conflict(Epoch::new(8))),
        ),
    ] {
        let served = cache.offer_randomness_key(offered, EPOCH_S + elapsed_s);
        assert_eq!(served, expected, "{offered:?} at {elapsed_s} s");
    }
}

#[test]
fn relay_that_was_down_during_a_reseed_never_serves_the_outdated_key() {
    let mut cache = TestCache::new();
    cache.offer_document(build_configuration((8, 0, 5, 1)), 1);
    cache.restart_relay(EPOCH_S + 60);
    let served = cache.serve_document(build_time(EPOCH_S + 60));
    assert_eq!(served, Err(ConfigurationFault::Missing));
    assert_eq!(cache.offer_randomness_key((0, 2), EPOCH_S + 60), Ok(2));
    assert_eq!(cache.offer_randomness_key((0, 3), EPOCH_S + 600), Ok(2));
}

#[test]
fn named_schedule_that_was_served_must_have_its_current_document() {
    let (mut cache, id) = (TestCache::new(), ScheduleId::try_from(1).unwrap());
    let schedule = Schedule {
        id,
        origin_s: build_time(0).unix_ms / 1000,
        length_s: 86_400,
        grace_period_s: 3600,
    };
    let build_named_configuration = |index, key_byte| EpochConfiguration {
        schedule,
        epoch: id.get_epoch(index),
        ..build_configuration((0, 0, 5, key_byte))
    };
    let check_schedules = |cache: &mut TestCache, elapsed_s| {
        cache
            .0
            .serve_documents(build_time(elapsed_s), drop)
            .unwrap();
        cache.0.check_named_schedules(build_time(elapsed_s))
    };
    // A schedule that is being added has no document yet.
    cache.0.observe_epochs([id.get_epoch(0)]);
    assert_eq!(check_schedules(&mut cache, 0), Ok(vec![]));
    cache.offer_document(build_named_configuration(0, 1), 0);
    assert_eq!(check_schedules(&mut cache, 0), Ok(vec![id.get_epoch(0)]));
    let expected = Err(ConfigurationFault::MissingNamed(id));
    assert_eq!(check_schedules(&mut cache, 86_400), expected);
    cache.offer_document(build_named_configuration(1, 1), 86_400);
    assert_eq!(
        check_schedules(&mut cache, 86_400),
        Ok(vec![id.get_epoch(1)])
    );
    cache.offer_document(build_named_configuration(1, 2), 86_400);
    let expected = Err(ConfigurationFault::Conflict(id.get_epoch(1)));
    assert_eq!(check_schedules(&mut cache, 86_400), expected);
}
