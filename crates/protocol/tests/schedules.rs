//! Epoch numbers, calendar months and the names of periods.

use asterism_protocol::{
    Epoch, EpochSchedule, NamedSchedule, Schedule, ScheduleError, ScheduleId, Schedules, Slot,
};
use serde_json::{Value, json};

const DAY_S: u64 = 86_400;
/// 2027-01-10T05:00:00Z, a Sunday.
const NOW_MS: u64 = 1_799_557_200_000;

fn create_schedule(id: u8, origin_s: u64, length_s: u64) -> Schedule {
    Schedule {
        id: id.try_into().unwrap(),
        origin_s,
        length_s,
        grace_period_s: DAY_S,
    }
}

#[test]
fn epoch_arithmetic_stays_in_its_schedule() {
    for number in 0..=ScheduleId::MAX.number() {
        let id = ScheduleId::try_from(number).unwrap();
        let (first, last) = id.get_epochs().into_inner();
        assert_eq!((first.schedule_id(), last.schedule_id()), (id, id));
        assert_eq!((first.previous(), first.saturating_sub(5)), (None, first));
        assert_eq!((last.next(), first.next().index()), (last, 1));
        let foreign = Epoch::new(last.number() + 1);
        assert_ne!(foreign.schedule_id(), id);
        assert!(first.precedes(last) && !last.precedes(foreign));
        assert_eq!(last.iterate_through(foreign).count(), 0);
        assert_eq!(first.iterate_through(first.next()).count(), 2);
    }
    assert!(Epoch::new(u32::MAX).schedule_id() > ScheduleId::MAX);
    assert!(ScheduleId::try_from(8).is_err());
}

#[test]
fn epoch_of_another_schedule_never_closes() {
    let daily = create_schedule(1, 0, DAY_S);
    let weekly = EpochSchedule::default();
    assert_eq!(weekly.close_ms(daily.epoch_at(NOW_MS)), u64::MAX);
    assert_eq!(daily.close_ms(weekly.epoch_at(NOW_MS)), u64::MAX);
}

#[test]
fn months_follow_the_gregorian_calendar() {
    let monthly = create_schedule(2, 0, Schedule::CALENDAR_MONTH);
    let mut start_ms = 0;
    for index in 0..12 * 900 {
        let (year, month) = (1970 + index / 12, index % 12 + 1);
        let is_leap_year = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
        let day_count = match month {
            2 => 28 + u64::from(is_leap_year),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        };
        let (epoch, end_ms) = (
            monthly.id.get_epoch(index),
            start_ms + day_count * DAY_S * 1000,
        );
        assert_eq!(monthly.start_ms(epoch), start_ms);
        assert_eq!(monthly.end_ms(epoch), end_ms);
        assert_eq!(monthly.epoch_at(start_ms), epoch);
        assert_eq!(monthly.epoch_at(end_ms - 1), epoch);
        assert_eq!(monthly.slot_at(epoch, end_ms - 1), Slot(167));
        assert_eq!(monthly.format_period(epoch), format!("{year}-{month:02}"));
        start_ms = end_ms;
    }
    assert_eq!(monthly.epoch_at(u64::MAX), monthly.id.get_epoch(u64::MAX));
}

#[test]
fn periods_have_iso_8601_names() {
    let weekly = Schedule::from(EpochSchedule::default());
    for (schedule, days_ago, expected) in [
        (weekly, 0, "2027-W01"),
        (weekly, 7, "2026-W53"),
        (weekly, 7 * 53, "2026-W01"),
        (create_schedule(1, 0, DAY_S), 0, "2027-01-10"),
        (create_schedule(1, 0, 7 * DAY_S), 0, "2027-01-07"),
        (create_schedule(1, 0, 3600), 0, "2027-01-10T05:00:00Z"),
    ] {
        let epoch = schedule.epoch_at(NOW_MS - days_ago * DAY_S * 1000);
        assert_eq!(schedule.format_period(epoch), expected);
    }
}

#[test]
fn epochs_and_carriers_match_the_test_vectors() {
    let vectors: Value = serde_json::from_str(include_str!("data/schedule-vectors.json")).unwrap();
    let named: Vec<NamedSchedule> =
        serde_json::from_value(vectors["named_schedules"].clone()).unwrap();
    let schedules = Schedules::new(
        serde_json::from_value(vectors["schedule"].clone()).unwrap(),
        &named,
    );
    for case in vectors["cases"].as_array().unwrap() {
        let unix_ms = case["unix_s"].as_u64().unwrap() * 1000;
        let epochs = Vec::from_iter(schedules.iter().map(|schedule| schedule.epoch_at(unix_ms)));
        let actual = schedules.iter().zip(&epochs).map(|(schedule, &epoch)| {
            json!({
                "epoch": epoch,
                "period": schedules.format_period(epoch),
                "slot": schedule.slot_at(epoch, unix_ms),
                "start_s": schedules.start_ms(epoch) / 1000,
                "close_s": schedules.close_ms(epoch) / 1000,
                "can_carry": Vec::from_iter(epochs.iter().filter(|&&other| schedules.can_carry(epoch, other))),
            })
        });
        assert_eq!(Value::from_iter(actual), case["epochs"]);
    }
}

#[test]
fn named_schedules_are_immutable_and_limited() {
    let (default, mut named) = (EpochSchedule::default(), Vec::new());
    for length_s in 1..=7 {
        let schedule = Schedules::new(default, &named)
            .create_named(&format!("s{length_s}"), length_s, 0)
            .unwrap();
        // Its epochs have the default schedule's phase, and their indexes fit.
        assert_eq!((schedule.origin_s - default.origin_s) % length_s, 0);
        assert!(Schedule::from(&schedule).epoch_at(NOW_MS).index() < 1 << 25);
        named.push(schedule);
    }
    let schedules = Schedules::new(default, &named);
    assert_eq!(schedules.create_named("s2", 2, 0).as_ref(), Ok(&named[1]));
    assert_eq!(
        schedules.create_named("s2", 3, 0),
        Err(ScheduleError::Conflict("s2".into()))
    );
    assert_eq!(
        schedules.create_named("s8", 8, 0),
        Err(ScheduleError::Count)
    );
    for name in ["", "default", "Daily", "a/b", &"a".repeat(33)] {
        assert_eq!(
            Schedules::new(default, &[]).create_named(name, 1, 0),
            Err(ScheduleError::Name(name.into()))
        );
    }
    assert!(Schedules::new(default, &named[1..]).validate().is_err());
}
