//! Gives each connection to the fast path of a worker thread, or to a task that runs hyper.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use asterism_http::{
    Connection, FastPath, FastPathHandler, FastPathRequest, ServerLimits, SharedResponse, Workers,
    service_fn,
};
use futures::FutureExt;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use crate::Collector;
use crate::server::routes::REPORT_PATH;

pub(crate) struct Dispatcher {
    collector: Arc<Collector>,
    workers: Arc<Workers>,
    /// One queue per thread. The listener's connection limit bounds them.
    fast_paths: Vec<UnboundedSender<Connection>>,
    http2_connection_count: AtomicUsize,
}

impl Dispatcher {
    pub fn start(
        collector: Arc<Collector>,
        workers: Arc<Workers>,
        limits: ServerLimits,
        shutdown: &CancellationToken,
    ) -> io::Result<Arc<Self>> {
        let (fast_paths, queues): (_, Vec<_>) =
            workers.runtimes.iter().map(|_| unbounded_channel()).unzip();
        let dispatcher = Arc::new(Self {
            collector,
            workers,
            fast_paths,
            http2_connection_count: AtomicUsize::new(0),
        });
        for (thread_index, queue) in queues.into_iter().enumerate() {
            let _runtime_guard = dispatcher.workers.runtimes[thread_index].enter();
            let handler = ReportHandler {
                dispatcher: dispatcher.clone(),
                thread_index,
            };
            tokio::spawn(
                FastPath::new(handler, limits)?.serve_connections(queue, shutdown.clone()),
            );
        }
        Ok(dispatcher)
    }

    pub fn dispatch_connection(self: &Arc<Self>, connection: Connection) {
        let number = connection.sequence_number() as usize;
        if connection.is_http2() {
            // A few of these carry all of the load, so consecutive numbers must spread them.
            let number = self.http2_connection_count.fetch_add(1, Relaxed);
            let collector = self.collector.clone();
            let task = async move {
                let handle_request = |request| collector.handle_request(request);
                connection.serve_http2(handle_request).await;
            };
            self.workers.assign_task(number, task.boxed());
        } else if connection.supports_fast_path() {
            // This fails only during shutdown, and then closes the idle connection.
            let _ = self.fast_paths[self.workers.select_runtime(number)].send(connection);
        } else if connection.needs_handshake() {
            let dispatcher = self.clone();
            let task = async move {
                if let Some(connection) = connection.complete_handshake().await {
                    dispatcher.dispatch_connection(connection);
                }
            };
            self.workers.assign_task(number, task.boxed());
        } else {
            let task = serve_connection(self.collector.clone(), connection);
            self.workers.assign_task(number, task.boxed());
        }
    }
}

async fn serve_connection(collector: Arc<Collector>, connection: Connection) {
    let collector = &*collector;
    let service =
        service_fn(move |request| collector.handle_request(request).map(Ok::<_, Infallible>));
    connection.serve(service).await;
}

struct ReportHandler {
    dispatcher: Arc<Dispatcher>,
    thread_index: usize,
}

impl FastPathHandler for ReportHandler {
    const BATCH_PATH: Option<&str> = Some(REPORT_PATH);

    fn handle_requests(&mut self, requests: &[FastPathRequest<'_>]) -> Vec<SharedResponse> {
        self.dispatcher.collector.serve_reports(requests)
    }

    fn should_migrate(&self, connection: &Connection) -> bool {
        let number = connection.sequence_number() as usize;
        self.dispatcher.workers.select_runtime(number) != self.thread_index
    }

    fn take_connection(&self, connection: Connection) {
        self.dispatcher.dispatch_connection(connection);
    }
}
