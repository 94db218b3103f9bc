//! Spreads the connections of a listener over the fast paths of its worker threads.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use super::{FastPath, FastPathHandler, FastPathRequest, MAX_HANDSHAKES_PER_ROUND, SharedResponse};
use crate::batching::{BatchLimits, TICK};
use crate::connection::ConnectionService;
use crate::{Connection, ServerLimits, Workers, service_fn};

/// Each request of a session waits for a batch of the spool or of an evaluation anyway.
const REQUEST_BATCH_LIMITS: BatchLimits = BatchLimits {
    event_count: 32,
    max_interval: TICK,
};

pub(crate) struct ServiceDispatcher {
    threads: Arc<Threads>,
    /// The connections on each thread's fast path.
    connection_counts: Vec<Arc<AtomicUsize>>,
    /// The number of the current group of connections, and its task number.
    group: (usize, usize),
}

struct Threads {
    workers: Arc<Workers>,
    /// The listener's connection limit bounds these queues.
    queues: Vec<UnboundedSender<Connection>>,
}

impl ServiceDispatcher {
    /// Starts a fast path on each thread of `workers`.
    pub fn start(
        workers: Arc<Workers>,
        limits: ServerLimits,
        shutdown: &CancellationToken,
    ) -> io::Result<Self> {
        let (queues, receivers): (_, Vec<_>) =
            workers.runtimes.iter().map(|_| unbounded_channel()).unzip();
        let threads = Arc::new(Threads { workers, queues });
        let mut connection_counts = Vec::new();
        for (thread_index, receiver) in receivers.into_iter().enumerate() {
            let _runtime_guard = threads.workers.runtimes[thread_index].enter();
            let handler = ServiceHandler {
                threads: threads.clone(),
                thread_index,
            };
            let fast_path = FastPath::with_batch_limits(handler, limits, REQUEST_BATCH_LIMITS)?;
            connection_counts.push(fast_path.connection_count.clone());
            tokio::spawn(fast_path.serve_connections(receiver, shutdown.clone()));
        }
        Ok(Self {
            threads,
            connection_counts,
            group: (0, 0),
        })
    }

    /// Consecutive connections go to one thread, which computes their handshakes together.
    pub fn dispatch_connection(&mut self, mut connection: Connection, service: ConnectionService) {
        let group_number = connection.sequence_number() as usize / MAX_HANDSHAKES_PER_ROUND;
        if group_number != self.group.0 {
            let count_connections = |index: usize| self.connection_counts[index].load(Relaxed);
            let workers = &self.threads.workers;
            let task_number = workers.balance_task_number(group_number, count_connections);
            self.group = (group_number, task_number);
        }
        connection.set_service(service, self.group.1);
        self.threads.assign_connection(connection);
    }
}

impl Threads {
    fn assign_connection(&self, connection: Connection) {
        let task_number = connection.task_number();
        if connection.supports_fast_path() {
            // This fails only during shutdown, and then closes the idle connection.
            let _ = self.queues[self.workers.select_runtime(task_number)].send(connection);
            return;
        }
        let service = (connection.service().cloned()).expect("`dispatch_connection` has set it");
        let service = service_fn(move |request| service(request).map(Ok::<_, Infallible>));
        (self.workers).assign_task(task_number, connection.serve(service).boxed());
    }
}

struct ServiceHandler {
    threads: Arc<Threads>,
    thread_index: usize,
}

impl FastPathHandler for ServiceHandler {
    const BATCH_PATH: Option<&str> = None;

    fn handle_requests(&mut self, _: &[FastPathRequest<'_>]) -> Vec<SharedResponse> {
        unreachable!("BATCH_PATH is None")
    }

    fn should_migrate(&self, connection: &Connection) -> bool {
        (self.threads.workers).select_runtime(connection.task_number()) != self.thread_index
    }

    fn take_connection(&self, connection: Connection) {
        self.threads.assign_connection(connection);
    }
}
