//! The proleptic Gregorian calendar in UTC, from 1970 on.

/// Seconds in a day. Unix time has no leap seconds.
pub(crate) const DAY_S: u64 = 86_400;

/// The calendar repeats after 400 years, which have this many days and months.
const CYCLE_DAY_COUNT: u64 = 146_097;
const CYCLE_MONTH_COUNT: u64 = 4800;

/// Returns the day on which the month with `month_index` starts. Both count from January 1, 1970.
pub(crate) fn get_first_day(month_index: u64) -> u64 {
    const DAYS_BEFORE_MONTH: [u64; 12] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334];
    let count_leap_years = |last_year: u64| last_year / 4 - last_year / 100 + last_year / 400;
    let (year_count, month) = (month_index / 12, month_index % 12);
    // A year's leap day precedes its March.
    let last_year = 1969 + year_count + u64::from(month >= 2);
    let leap_day_count = count_leap_years(last_year) - count_leap_years(1969);
    365 * year_count + leap_day_count + DAYS_BEFORE_MONTH[month as usize]
}

/// Returns the index of the month that contains `day`.
pub(crate) fn get_month_index(day: u64) -> u64 {
    // The mean length of a month gives the index with an error of at most 1.
    let estimate = day * CYCLE_MONTH_COUNT / CYCLE_DAY_COUNT;
    estimate + u64::from(get_first_day(estimate + 1) <= day)
        - u64::from(get_first_day(estimate) > day)
}

/// Formats the month with `month_index` as `2027-01`.
pub(crate) fn format_month(month_index: u64) -> String {
    format!("{}-{:02}", 1970 + month_index / 12, month_index % 12 + 1)
}

/// Formats `day` as `2027-01-10`.
pub(crate) fn format_date(day: u64) -> String {
    let month_index = get_month_index(day);
    let day_of_month = day - get_first_day(month_index) + 1;
    format!("{}-{day_of_month:02}", format_month(month_index))
}

/// Formats the week that starts on `day` as in ISO 8601, `2027-W01`, if `day` is a Monday.
pub(crate) fn format_week(day: u64) -> Option<String> {
    // A week belongs to the year of its Thursday, and day 0 was a Thursday.
    let thursday = Some(day + 3).filter(|day| day.is_multiple_of(7))?;
    let year_count = get_month_index(thursday) / 12;
    let week = (thursday - get_first_day(12 * year_count)) / 7 + 1;
    Some(format!("{}-W{week:02}", 1970 + year_count))
}

/// Formats `unix_s` as `2027-01-10T05:00:00Z`.
pub(crate) fn format_time(unix_s: u64) -> String {
    let (date, time_s) = (format_date(unix_s / DAY_S), unix_s % DAY_S);
    let (hour, minute, second) = (time_s / 3600, time_s / 60 % 60, time_s % 60);
    format!("{date}T{hour:02}:{minute:02}:{second:02}Z")
}
