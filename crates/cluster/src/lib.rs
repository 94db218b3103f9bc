//! Replication, epoch lifecycle and membership.
//!
//! [`Node`] is deterministic: it takes each [`Event`] with the time, and returns each effect as an
//! [`Action`]. Blocking work leaves it as a [`Job`], so it has no disk. [`start_node`] drives it with
//! threads, sockets and the system clock, and the fault simulation with virtual ones.
//!
//! The node dispatches to components that own their state. A module imports only from the rows
//! below its own, and reaches one above through a return value or a `context::Signal`.
//!
//! | Module | Job |
//! |---|---|
//! | `runtime` | Threads, sockets, clocks, metrics and the disk |
//! | `node` | Routes events, messages and job results |
//! | `status` | Derives the view, the pings and the health status from the components |
//! | `report_log` | Writes each intake to the report log before `ingest` gets it |
//! | `requests`, `ingest` | Select the node for a read, a command or an intake |
//! | `rebuild` | Replays the report log into an epoch's shards |
//! | `control`, `rollback` | Decide which time may close an epoch, and whether this disk may vote |
//! | `files` | Serves, downloads, verifies and deletes snapshots and results |
//! | `facts` | Keeps the metadata and the result files in the report log |
//! | `replica` | Consensus, apply, checkpoints and channels |
//! | `disk_monitor` | Free space and disk failures |
//! | `reserve_file`, `reserve_disk` | Space that is released on a full disk, to this node's writes only |
//! | `peers`, `metadata_sync` | The other nodes, and this node's copy of the metadata |
//! | `state_file`, `boot` | Save the node state and the metadata, and read the data directory at the start |
//! | `context` | The time, random numbers, and the queues of the components' effects |
//! | `resource_budget` | The limits on memory and disk space of each kind of work |
//! | `calls`, `store_calls` | Requests to other nodes and to the report log's store that await a response |
//! | `latency_demand` | Whether the driver may handle events once per tick |
//! | `event` | The inputs and the outputs of the node |
//! | `job` | All blocking work |
//! | The others | Formats and state machines: `history`, `log`, `metadata`, `message`, `node_state` and so on |

mod boot;
mod calls;
mod checkpoint;
mod context;
mod control;
#[cfg(test)]
mod decoder_tests;
mod disk_monitor;
mod erasing_disk;
mod event;
mod facts;
mod files;
#[cfg(fuzzing)]
pub mod fuzzing;
mod history;
mod ids;
mod ingest;
mod inventory;
mod job;
mod latency_demand;
mod layout;
mod log;
mod message;
mod metadata;
mod metadata_copy;
mod metadata_sync;
mod node;
mod node_state;
mod peers;
mod rebuild;
mod recovery;
mod replica;
mod report_log;
mod requests;
mod reserve_disk;
mod reserve_file;
mod resource_budget;
mod revision_reader;
mod rollback;
mod runtime;
mod spare_inodes;
mod state_file;
mod status;
mod store_calls;
mod stored;
mod time;
mod tuning;
mod version;

pub use boot::{NodeError, NodeOptions, initialize_disk};
pub use event::{Action, Event, Reply};
pub use facts::read_recovery_public_key;
pub use ids::{LogId, RaftGroupId};
pub use job::{Job, JobQueue, JobResult, execute_job};
pub use node::Node;
pub use report_log::LogGauges;
pub use runtime::{RunningNode, has_cluster_state, initialize_data_directory, start_node};
pub use status::NodeGauges;
pub use store_calls::{StoreCall, StoreResult};
pub use time::Timestamp;
pub use tuning::{TICK_INTERVAL_MS, Tuning};
