//! Executes the node's requests to the report log's store, on threads of their own. A store that
//! hangs therefore blocks neither consensus nor the disk jobs.

use std::sync::Arc;

use asterism_report_log::Store;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::UnboundedSender;

use super::handle::Input;
use crate::event::Event;
use crate::store_calls::StoreCall;

const WORKER_THREAD_COUNT: usize = 2;
/// Limits the threads that a hung mount keeps.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;

pub(super) struct StoreThreads {
    store: Arc<dyn Store>,
    /// Present until the drop.
    runtime: Option<Runtime>,
    completions: UnboundedSender<Input>,
}

impl StoreThreads {
    pub fn start(
        store: Arc<dyn Store>,
        completions: UnboundedSender<Input>,
    ) -> std::io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name("report-log")
            .worker_threads(WORKER_THREAD_COUNT)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        Ok(Self {
            store,
            runtime: Some(runtime),
            completions,
        })
    }

    pub fn start_call(&self, call: StoreCall) {
        let (store, completions) = (self.store.clone(), self.completions.clone());
        let runtime = self.runtime.as_ref().expect("only the drop takes it");
        runtime.spawn(async move {
            let result = store.execute_request((call.create_request)()).await;
            // A node that has stopped awaits no result.
            let _ = completions.send(Box::new(move || Event::StoreResult(call.call_id, result)));
        });
    }
}

impl Drop for StoreThreads {
    /// Dropping the runtime would wait for a hung request.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
