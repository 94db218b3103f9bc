//! The entries of a shard's log: `u8(version) || u8(kind) || body`.

use std::fmt;

use asterism_protocol::Metric;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;
use crate::codec::{Reader, write_prefixed, write_varint};

/// Every entry has the lowest version that can express it.
const FORMAT_VERSION: u8 = 1;
/// Adds `elapsed_ms` at the start of an `Exchange`.
const TIMED_FORMAT_VERSION: u8 = 2;
const HEADER_SIZE_BYTES: usize = 2;
const KIND_DEFINE_METRICS: u8 = 0;
const KIND_INTAKE: u8 = 1;
const KIND_EXCHANGE: u8 = 2;
const KIND_CLOSE_INTAKE: u8 = 3;
const KIND_SECRETS: u8 = 4;

/// An input of the state machine.
#[derive(Clone, PartialEq, Eq)]
pub enum Command {
    /// Appends to the metric list. It is idempotent, and may overlap the known metrics.
    DefineMetrics {
        /// The index of `metrics[0]`, at most the number of known metrics.
        first_index: u32,
        /// Consecutive entries of the cluster's metric list.
        metrics: Vec<Metric>,
    },
    /// Reports encoded by [`IntakeBuilder`](crate::IntakeBuilder). Ignored after `CloseIntake`.
    Intake(Bytes),
    /// Applies input from other shards, does a bounded amount of deferred work, and flushes.
    Exchange {
        /// The time since the leader's previous `Exchange`, which is the shard's only clock. `None`
        /// stands for [`compute_exchange_interval_ms`], and is all that a replica of 0.1 can apply.
        elapsed_ms: Option<u32>,
        /// Each batch is applied if it is the next of its channel, and ignored otherwise.
        deliveries: Vec<ChannelBatch>,
        /// For some destinations, the sequence through which they have applied this shard's batches.
        acknowledgements: Vec<(ShardId, u64)>,
    },
    /// Refuses further reports and starts the barrier rounds.
    CloseIntake,
    /// Reveals the groups in one part of [`split_secrets`](crate::split_secrets). After
    /// `CloseIntake`, it reveals only the groups whose secret is pending.
    Secrets(Bytes),
}

/// A unit of the exactly-once FIFO channel from one shard to another.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelBatch {
    /// The sending shard.
    pub source: ShardId,
    /// The receiving shard.
    pub destination: ShardId,
    /// The batch's number in its channel, from 1.
    pub sequence: u64,
    /// Opaque messages, at most about 1 MiB.
    pub payload: Bytes,
}

/// Reason why bytes are not a [`Command`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// The input is shorter than the header.
    #[error("command length is {0} bytes, expected at least {HEADER_SIZE_BYTES}")]
    Truncated(usize),
    /// Another release wrote the command.
    #[error("command format version is {0}, expected {FORMAT_VERSION} or {TIMED_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// The kind is unknown, or the body does not match it.
    #[error("command of kind {0} is malformed")]
    Malformed(u8),
}

impl Command {
    /// Returns the log entry of this command.
    pub fn encode(&self) -> Bytes {
        let mut output = vec![FORMAT_VERSION];
        match self {
            Self::DefineMetrics {
                first_index,
                metrics,
            } => {
                output.push(KIND_DEFINE_METRICS);
                output = postcard::to_extend(&(first_index, metrics), output)
                    .expect("metrics serialize into a vector without error");
            }
            Self::Intake(reports) => {
                output.push(KIND_INTAKE);
                output.extend_from_slice(reports);
            }
            Self::Exchange {
                elapsed_ms,
                deliveries,
                acknowledgements,
            } => {
                output.push(KIND_EXCHANGE);
                if let Some(elapsed_ms) = *elapsed_ms {
                    output[0] = TIMED_FORMAT_VERSION;
                    write_varint(&mut output, elapsed_ms.into());
                }
                encode_exchange(deliveries, acknowledgements, &mut output);
            }
            Self::CloseIntake => output.push(KIND_CLOSE_INTAKE),
            Self::Secrets(secrets) => {
                output.push(KIND_SECRETS);
                output.extend_from_slice(secrets);
            }
        }
        output.into()
    }

    /// Parses a log entry without copying its payloads.
    pub fn decode(encoded: Bytes) -> Result<Self, CommandError> {
        let &[version, kind] = encoded
            .first_chunk()
            .ok_or(CommandError::Truncated(encoded.len()))?;
        if !matches!(version, FORMAT_VERSION | TIMED_FORMAT_VERSION) {
            return Err(CommandError::UnsupportedVersion(version));
        }
        let body = encoded.slice(HEADER_SIZE_BYTES..);
        let command = match kind {
            KIND_DEFINE_METRICS => {
                postcard::from_bytes(&body)
                    .ok()
                    .map(|(first_index, metrics)| Self::DefineMetrics {
                        first_index,
                        metrics,
                    })
            }
            KIND_INTAKE => Some(Self::Intake(body)),
            KIND_EXCHANGE => decode_exchange(&body, version),
            KIND_CLOSE_INTAKE if body.is_empty() => Some(Self::CloseIntake),
            KIND_SECRETS => Some(Self::Secrets(body)),
            _ => None,
        };
        command.ok_or(CommandError::Malformed(kind))
    }
}

/// Returns the interval between a busy shard's `Exchange` commands.
///
/// It grows with `shard_count` to keep batches large. The upper limit keeps the 11 hops of a reveal
/// through 8 layers below 3 seconds.
pub fn compute_exchange_interval_ms(shard_count: u16) -> u64 {
    (2 * u64::from(shard_count)).clamp(50, 250)
}

fn encode_exchange(
    deliveries: &[ChannelBatch],
    acknowledgements: &[(ShardId, u64)],
    output: &mut Vec<u8>,
) {
    const MAX_BATCH_HEADER_BYTES: usize = 32;
    write_varint(output, acknowledgements.len() as u64);
    for &(destination, sequence) in acknowledgements {
        write_varint(output, destination.0.into());
        write_varint(output, sequence);
    }
    output.reserve(
        deliveries
            .iter()
            .map(|batch| MAX_BATCH_HEADER_BYTES + batch.payload.len())
            .sum(),
    );
    for batch in deliveries {
        write_varint(output, batch.source.0.into());
        write_varint(output, batch.destination.0.into());
        write_varint(output, batch.sequence);
        write_prefixed(output, &batch.payload);
    }
}

fn decode_exchange(body: &Bytes, version: u8) -> Option<Command> {
    let mut reader = Reader(body);
    let elapsed_ms = match version {
        FORMAT_VERSION => None,
        _ => Some(reader.read_varint()?),
    };
    let acknowledgements = (0..reader.read_varint::<u64>()?)
        .map(|_| Some((ShardId(reader.read_varint()?), reader.read_varint()?)))
        .collect::<Option<_>>()?;
    let mut deliveries = Vec::new();
    while !reader.is_empty() {
        deliveries.push(ChannelBatch {
            source: ShardId(reader.read_varint()?),
            destination: ShardId(reader.read_varint()?),
            sequence: reader.read_varint()?,
            payload: body.slice_ref(reader.read_prefixed()?),
        });
    }
    Some(Command::Exchange {
        elapsed_ms,
        deliveries,
        acknowledgements,
    })
}

// Payloads contain shares, so both implementations print only their sizes.
impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::DefineMetrics {
                first_index,
                metrics,
            } => {
                write!(formatter, "DefineMetrics({first_index}, {metrics:?})")
            }
            Self::Intake(reports) => write!(formatter, "Intake({} bytes)", reports.len()),
            Self::Exchange {
                elapsed_ms,
                deliveries,
                acknowledgements,
            } => {
                write!(
                    formatter,
                    "Exchange({elapsed_ms:?}, {deliveries:?}, {acknowledgements:?})"
                )
            }
            Self::CloseIntake => formatter.write_str("CloseIntake"),
            Self::Secrets(secrets) => write!(formatter, "Secrets({} bytes)", secrets.len()),
        }
    }
}

impl fmt::Debug for ChannelBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ChannelBatch")
            .field("source", &self.source)
            .field("destination", &self.destination)
            .field("sequence", &self.sequence)
            .field("payload_bytes", &self.payload.len())
            .finish()
    }
}
