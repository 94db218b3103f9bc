//! Drives a [`Node`] with real threads, sockets, disks and clocks.
//!
//! One thread runs the node and its peer connections, so a Raft message never crosses threads.
//! Jobs run on pools of further threads.

mod clock;
mod driver;
mod handle;
mod job_threads;
mod metrics;
mod store;
mod time_slice;
mod wake_delay;

use std::path::Path;
use std::sync::Arc;

use asterism_cluster_api::{Cluster, ClusterConfig, Genesis, NodeId};
use asterism_report_log::Store;
use asterism_storage::{Disk, OsDisk};
use asterism_transport::TransportOptions;
use prometheus_client::registry::Registry;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::boot::{NodeError, NodeOptions, initialize_disk};
use crate::ids::DiskId;
use crate::node::Node;
use crate::node_state::NodeState;
use crate::resource_budget::ResourceBudget;
use crate::stored::WithPath;
use crate::tuning::Tuning;

/// Prepares the empty data directory of one of the initial nodes in `genesis`.
pub fn initialize_data_directory(
    data_directory: &Path,
    node_id: NodeId,
    genesis: &Genesis,
) -> Result<(), NodeError> {
    initialize_disk(open_disk(data_directory)?, node_id, genesis)
}

/// Returns whether `data_directory` is initialized, or its node has ever joined a cluster.
pub fn has_cluster_state(data_directory: &Path, node_id: NodeId) -> Result<bool, NodeError> {
    let Some(state) = NodeState::read_file(&*open_disk(data_directory)?)? else {
        return Ok(false);
    };
    if state.node_id != node_id {
        return Err(NodeError::WrongNode {
            actual: state.node_id,
            expected: node_id,
        });
    }
    Ok(state.disk_id == DiskId::INITIAL
        || state.bootstrapped_version > 0
        || !state.replicas.is_empty())
}

/// Starts a node, and returns once its logs are read and its peer listener is bound.
///
/// After `shutdown` is cancelled, the node transfers its leaderships and stops. Cancel it only
/// after the collector has drained.
pub fn start_node(
    config: ClusterConfig,
    transport: TransportOptions,
    data_directory: &Path,
    report_log: Option<Arc<dyn Store>>,
    registry: &mut Registry,
    shutdown: CancellationToken,
) -> Result<RunningNode, NodeError> {
    let disk = open_disk(data_directory)?;
    let budget = ResourceBudget::new(&config);
    let options = NodeOptions {
        node_id: NodeId(transport.node_id),
        tuning: Tuning::for_budget(&budget),
        config,
        disk: disk.clone(),
        has_report_log: report_log.is_some(),
        seed: rand::random(),
        sleep: std::thread::sleep,
    };
    let gauges = metrics::register_metrics(registry);
    let (started_sender, started) = std::sync::mpsc::channel();
    let (stopped_sender, stopped) = oneshot::channel();
    let run_node = move || {
        time_slice::set_time_slice(time_slice::TimeSlice::Short);
        let start_driver = || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.on_thread_park(wake_delay::delay_wake_up);
            let runtime = builder.enable_all().build().map_err(NodeError::Thread)?;
            let (driver, handle) = runtime.block_on(driver::Driver::start(
                Node::open(options)?,
                disk,
                report_log,
                transport,
                gauges,
                budget.get_job_limit(),
            ))?;
            Ok((runtime, driver, handle))
        };
        // A send fails only if the caller no longer waits.
        match start_driver() {
            Ok((runtime, driver, handle)) => {
                let _ = started_sender.send(Ok(handle));
                let result = runtime.block_on(driver.run_until_stopped(shutdown));
                drop(runtime);
                let _ = stopped_sender.send(result);
            }
            Err(error) => drop(started_sender.send(Err::<_, NodeError>(error))),
        }
    };
    std::thread::Builder::new()
        .name("node".into())
        .spawn(run_node)
        .map_err(NodeError::Thread)?;
    let handle = started.recv().map_err(|_| NodeError::Stopped)??;
    Ok(RunningNode {
        cluster: Arc::new(handle),
        stopped,
    })
}

/// A node that [`start_node`] has started.
pub struct RunningNode {
    cluster: Arc<dyn Cluster>,
    stopped: oneshot::Receiver<Result<(), NodeError>>,
}

impl RunningNode {
    /// Returns the interface for the HTTP services.
    pub fn cluster(&self) -> Arc<dyn Cluster> {
        self.cluster.clone()
    }

    /// Waits until the node has shut down or failed.
    pub async fn wait_until_stopped(self) -> Result<(), NodeError> {
        self.stopped.await.map_err(|_| NodeError::Stopped)?
    }
}

fn open_disk(data_directory: &Path) -> Result<Arc<dyn Disk>, NodeError> {
    Ok(Arc::new(
        OsDisk::new(data_directory).with_path(data_directory)?,
    ))
}
