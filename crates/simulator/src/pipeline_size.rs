//! Chooses the numbers of threads, connections and buffered reports.

use asterism_protocol::EpochSchedule;

use crate::{RandomnessMode, SimulationOptions};

const DEFAULT_CHUNK_SIZE: usize = 1000;
/// Larger chunks repeat more prefixes, so they seal faster. They are used only where the stream is
/// fast enough to empty the queue within a short grace period.
const BULK_CHUNK_SIZE: usize = 16_000;
const MIN_BULK_BATCH_SIZE: usize = 100;
const QUEUED_CHUNKS_PER_GENERATOR: usize = 2;
/// The chunk that a generator is sealing, and at most one that a sender is sending.
const HELD_CHUNKS_PER_GENERATOR: usize = 2;
/// An open loop is sealed this far ahead, to cover the OPRF work at the start of an epoch.
const MAX_LOOKAHEAD_S: f64 = 5.0;
const MAX_LOOKAHEAD_BYTES: usize = 512 << 20;
/// With one report per request, sending costs more CPU than sealing.
const MAX_SINGLE_REPORT_SENDER_COUNT: usize = 8;
/// Reports in flight per collector in a closed loop, unless that needs too many connections.
const IN_FLIGHT_REPORT_COUNT: usize = 32_000;
/// The default limit over all collectors. It is below the usual number of ephemeral ports.
const MAX_TOTAL_CONNECTION_COUNT: usize = 16_000;
/// An open loop starts with enough connections for this latency.
const INITIAL_LATENCY_S: f64 = 0.05;

#[derive(Clone, Copy)]
pub(crate) struct PipelineSize {
    pub generator_count: usize,
    pub sender_count: usize,
    /// The number of reports that a generator seals at a time: a whole number of requests.
    pub chunk_size: usize,
    pub queued_chunk_count: usize,
    /// Per sender thread and collector.
    pub connection_count: usize,
    /// The part of `connection_count` that is opened before the schedule starts.
    pub initial_connection_count: usize,
}

impl PipelineSize {
    pub fn new(
        options: &SimulationOptions,
        schedule: &EpochSchedule,
        collector_count: usize,
    ) -> Self {
        // At a low rate, reports sealed far ahead would still be queued when their epoch closes.
        let lookahead_s = MAX_LOOKAHEAD_S.min(schedule.grace_period_s as f64 / 4.0);
        let report_size_bytes = options.get_schema().max_report_size_bytes();
        let lookahead_count = options.rate.map(|rate| {
            ((rate * lookahead_s) as usize).min(MAX_LOOKAHEAD_BYTES / report_size_bytes)
        });
        let buffered_request_count = lookahead_count.unwrap_or(usize::MAX) / options.batch_size;
        let concurrent_request_count =
            buffered_request_count / (QUEUED_CHUNKS_PER_GENERATOR + HELD_CHUNKS_PER_GENERATOR);
        let generator_count = concurrent_request_count.clamp(1, options.thread_count);
        let is_bulk = options.randomness == RandomnessMode::KeyedHash
            && options.batch_size >= MIN_BULK_BATCH_SIZE;
        let max_chunk_size = if is_bulk {
            BULK_CHUNK_SIZE
        } else {
            DEFAULT_CHUNK_SIZE
        };
        let requests_per_chunk =
            (concurrent_request_count / generator_count).min(max_chunk_size / options.batch_size);
        let chunk_size = requests_per_chunk.max(1) * options.batch_size;
        let queued_chunk_count = lookahead_count.map_or(
            generator_count * QUEUED_CHUNKS_PER_GENERATOR,
            |report_count| {
                (report_count / chunk_size)
                    .saturating_sub(generator_count * HELD_CHUNKS_PER_GENERATOR)
                    .max(1)
            },
        );

        // A closed loop keeps every connection busy. An open loop needs most only during a stall.
        let closed_loop_count = (IN_FLIGHT_REPORT_COUNT / options.batch_size).clamp(4, 512);
        let default_count = closed_loop_count * if options.rate.is_some() { 8 } else { 1 };
        let connection_count = options
            .connection_count
            .unwrap_or(default_count.min(MAX_TOTAL_CONNECTION_COUNT.div_ceil(collector_count)));
        let min_sender_count = match options.batch_size {
            1 => generator_count.min(MAX_SINGLE_REPORT_SENDER_COUNT),
            _ => 1,
        };
        let sender_count = generator_count
            .div_ceil(2)
            .max(min_sender_count)
            .min(connection_count);
        let connection_count = connection_count / sender_count;
        let keep_alive_rate = options.rate.filter(|_| !options.no_keep_alive);
        let request_rate = keep_alive_rate.unwrap_or(0.0)
            / (options.batch_size * sender_count * collector_count) as f64;
        Self {
            generator_count,
            sender_count,
            chunk_size,
            queued_chunk_count,
            connection_count,
            initial_connection_count: connection_count
                .min((request_rate * INITIAL_LATENCY_S).ceil() as usize),
        }
    }
}
