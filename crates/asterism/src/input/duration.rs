//! Durations on the command line.

use std::time::Duration;

use anyhow::{Result, ensure};

/// `humantime` reads these as 30.44 and 365.25 days.
const CALENDAR_UNITS: [&str; 8] = ["M", "month", "months", "y", "yr", "yrs", "year", "years"];

/// Parses a duration such as `90s` or `1d 12h`. Months and years have no fixed length.
pub fn parse_duration(text: &str) -> Result<Duration> {
    for unit in text.split(|character: char| !character.is_alphabetic()) {
        ensure!(
            !CALENDAR_UNITS.contains(&unit),
            "the unit {unit:?} is a calendar month or year, which has no fixed length; use days \
             or weeks, such as 30d or 4w, or m for minutes"
        );
    }
    Ok(humantime::parse_duration(text)?)
}

#[cfg(test)]
mod tests {
    use super::parse_duration;

    #[test]
    fn only_units_of_a_fixed_length_are_accepted() {
        for text in [
            "1month", "3 months", "1M", "1d1M", "1y", "2years", "1yr", "0.5year",
        ] {
            let message = parse_duration(text).unwrap_err().to_string();
            assert!(message.contains("no fixed length"), "{text}: {message}");
        }
        for (text, expected_s) in [("1m", 60), ("1day 1min", 86_460), ("4w", 2_419_200)] {
            assert_eq!(parse_duration(text).unwrap().as_secs(), expected_s);
        }
    }
}
