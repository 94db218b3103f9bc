//! How well a collector can link two reports of one client by everything except their content.
//!
//! Each client has one session a day, at a uniformly random time. The collector is given one report,
//! and knows every parameter. For each report of another metric it computes the probability that
//! both have one origin, and guesses the most probable. The table shows how many guesses it takes
//! for one success. This is a model of the delays. The fault simulation checks the real spool's.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 24.0 * HOUR_S;
/// A report shows its slot, which is the hour of its upload.
const SLOT_S: f64 = HOUR_S;
/// Envelopes leave in the last seven eighths of the default `max_delay`.
const WINDOW_S: f64 = 420.0;
const REPEAT_WINDOW_S: f64 = 128.0 * 480.0 - 60.0;
/// The share of uploads that are stored twice, because their receipt is lost.
const DUPLICATE_RATE: f64 = 0.01;
const TRIAL_COUNT: usize = 1000;
const FLEETS: [Fleet; 4] = [
    Fleet::new(1e3, 3),
    Fleet::new(1e5, 3),
    Fleet::new(4e7, 3),
    Fleet::new(4e8, 30),
];

#[derive(Clone, Copy)]
struct Fleet {
    client_count: f64,
    relay_count: usize,
}

/// What the collector can infer from one arrival: its relay, and a range of upload times.
#[derive(Clone, Copy)]
struct Observation {
    relay_index: usize,
    start_s: f64,
    end_s: f64,
}

/// The observations of two reports of one upload.
type Pair = [Observation; 2];

/// Where and when an upload is stored for the second time. A client takes the next of its URLs, but
/// cannot choose among the relays that share one.
#[derive(Clone, Copy)]
enum Retry {
    NextRelayAtOnce,
    OtherRelayAtOnce,
    SameRelayNextDay,
    AnyRelayNextDay,
}

fn main() {
    println!("| Clients, relays | 1,000, 3 | 100,000, 3 | 40 M, 3 | 400 M, 30 |");
    println!("|---|---|---|---|---|");
    for (name, delay_s) in [("10 minutes", 600.0), ("10 seconds", 6.0)] {
        let name = format!("Oblivious HTTP, {name} online");
        print_row(&name, &FLEETS[..3], |fleet, rng| {
            Fleet::new(fleet.client_count, 1).measure_uploads(delay_s, f64::MAX, rng)
        });
    }
    print_row("Mixing relays", &FLEETS, |fleet, rng| {
        fleet.measure_uploads(WINDOW_S, SLOT_S, rng)
    });
    for (name, retry) in [
        ("at once at the next relay", Retry::NextRelayAtOnce),
        ("at once at any other relay", Retry::OtherRelayAtOnce),
        ("a day later at the same relay", Retry::SameRelayNextDay),
        ("a day later at any relay", Retry::AnyRelayNextDay),
    ] {
        print_row(&format!("Stored again {name}"), &FLEETS, |fleet, rng| {
            fleet.measure_duplicates(retry, REPEAT_WINDOW_S, rng)
        });
    }
}

fn print_row(name: &str, fleets: &[Fleet], measure_fleet: impl Fn(Fleet, &mut StdRng) -> f64) {
    let guess_counts = fleets
        .iter()
        .map(|&fleet| measure_fleet(fleet, &mut StdRng::seed_from_u64(1)));
    let cells = Vec::from_iter(guess_counts.map(|count| format!("{count:.1}")));
    println!("| {name} | {} |", cells.join(" | "));
}

impl Fleet {
    const fn new(client_count: f64, relay_count: usize) -> Self {
        Self {
            client_count,
            relay_count,
        }
    }

    fn measure_uploads(self, delay_s: f64, slot_s: f64, rng: &mut StdRng) -> f64 {
        let times = self.generate_upload_times(1.0, rng).into_iter();
        let pairs = Vec::from_iter(times.map(|time| observe_upload(0, time, delay_s, slot_s, rng)));
        count_guesses(&[pairs], rng)
    }

    /// The collector sees which reports are duplicates, so only those are candidates.
    fn measure_duplicates(self, retry: Retry, repeat_delay_s: f64, rng: &mut StdRng) -> f64 {
        let times = self.generate_upload_times(DUPLICATE_RATE, rng).into_iter();
        let copies: (Vec<_>, Vec<_>) = times
            .map(|time| {
                let next_day_time = time + DAY_S * rng.random_range(0.5..1.5);
                let (relay_index, retry_time) = match retry {
                    Retry::NextRelayAtOnce => (1, time),
                    Retry::OtherRelayAtOnce => (rng.random_range(1..self.relay_count), time),
                    Retry::SameRelayNextDay => (0, next_day_time),
                    Retry::AnyRelayNextDay => {
                        (rng.random_range(0..self.relay_count), next_day_time)
                    }
                };
                (
                    observe_upload(0, time, WINDOW_S, SLOT_S, rng),
                    // The second copy has the slot of the first, which says nothing new.
                    observe_upload(relay_index, retry_time, repeat_delay_s, f64::MAX, rng),
                )
            })
            .unzip();
        count_guesses(&[copies.0, copies.1], rng)
    }

    /// Returns the ascending times of `fraction` of the uploads to relay 0, over many slots. The
    /// collector knows the relay of each report, so uploads to other relays are no candidates.
    fn generate_upload_times(self, fraction: f64, rng: &mut StdRng) -> Vec<f64> {
        let daily_count = fraction * self.client_count / self.relay_count as f64;
        let day_count = (1e5 / daily_count).max(4.0 * SLOT_S / DAY_S);
        let times = (0..(daily_count * day_count) as usize)
            .map(|_| rng.random_range(0.0..day_count * DAY_S));
        let mut times = Vec::from_iter(times);
        times.sort_unstable_by(f64::total_cmp);
        times
    }
}

fn observe_upload(
    relay_index: usize,
    time_s: f64,
    delay_s: f64,
    slot_s: f64,
    rng: &mut StdRng,
) -> Pair {
    let slot_start_s = time_s - time_s % slot_s;
    [(); 2].map(|()| {
        let arrival_s = time_s + rng.random_range(0.0..delay_s);
        Observation {
            relay_index,
            start_s: (arrival_s - delay_s).max(slot_start_s),
            end_s: arrival_s.min(slot_start_s + slot_s),
        }
    })
}

/// Each list of `copies` has one pair per upload, in the order of the uploads.
fn count_guesses(copies: &[Vec<Pair>], rng: &mut StdRng) -> f64 {
    let upload_count = copies[0].len();
    let compute_weight = |given: usize, candidate: usize| -> f64 {
        let weigh_copy = |pairs: &Vec<Pair>| {
            let (given, candidate) = (pairs[given][0], pairs[candidate][1]);
            let overlap_s = given.end_s.min(candidate.end_s) - given.start_s.max(candidate.start_s);
            f64::from(given.relay_index == candidate.relay_index) * overlap_s.max(0.0)
                / (candidate.end_s - candidate.start_s)
        };
        copies.iter().map(weigh_copy).product()
    };
    // No candidate is further away than a quarter of the simulated period.
    let radius = upload_count / 4;
    let measure_success = |_| {
        let given = rng.random_range(radius..upload_count - radius);
        let weights = (given - radius..given + radius).map(|other| compute_weight(given, other));
        let (max_weight, total_weight) = weights.fold((0.0, 0.0), |(max, total), weight| {
            (weight.max(max), total + weight)
        });
        max_weight / total_weight
    };
    TRIAL_COUNT as f64 / (0..TRIAL_COUNT).map(measure_success).sum::<f64>()
}
