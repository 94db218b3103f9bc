//! Runs a [`VersionTable`] on a thread, where the reports that wait share one fsync.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, UNIX_EPOCH};

use asterism_storage::Disk;
use tokio::sync::oneshot;

use crate::{Verdict, VersionReport, VersionTable, WitnessError};

const MAX_QUEUE_LENGTH: usize = 4096;
/// Limits the fsyncs that many relays, or a stranger, can cause on the server's disk.
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(20);

/// A running witness. Its thread ends when it is dropped.
#[derive(Debug)]
pub struct Witness(mpsc::SyncSender<Request>);

struct Request {
    report: VersionReport,
    source: Option<u64>,
    reply: oneshot::Sender<Result<Verdict, WitnessError>>,
}

impl Witness {
    /// Keeps its file in the root of `disk`, which it does not access before the first report.
    pub fn start(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUE_LENGTH);
        let builder = std::thread::Builder::new().name("witness".into());
        builder.spawn(move || serve_requests(&*disk, &receiver))?;
        Ok(Self(sender))
    }

    /// Returns the body of the response to a request with `body`. See [`VersionTable::apply_report`] for
    /// `source`.
    pub async fn handle_request(
        &self,
        body: &[u8],
        source: Option<u64>,
    ) -> Result<Vec<u8>, WitnessError> {
        let report = VersionReport::decode(body).ok_or(WitnessError::Malformed)?;
        let (reply, verdict) = oneshot::channel();
        let request = Request {
            report,
            source,
            reply,
        };
        (self.0.try_send(request)).map_err(|_| WitnessError::Overloaded)?;
        let verdict = verdict.await.map_err(|_| WitnessError::Overloaded)?;
        verdict.map(Verdict::encode)
    }
}

fn serve_requests(disk: &dyn Disk, requests: &mpsc::Receiver<Request>) {
    let (mut table, mut has_failed) = (None, false);
    while let Ok(first_request) = requests.recv() {
        let table = table.get_or_insert_with(|| VersionTable::load(disk));
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let batch = [first_request].into_iter().chain(requests.try_iter());
        let answers = Vec::from_iter(batch.take(MAX_QUEUE_LENGTH).map(|request| {
            let verdict = table.apply_report(&request.report, request.source, unix_s);
            (request.reply, verdict)
        }));
        let (start_time, result) = (Instant::now(), table.save(disk));
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!(%error, "the relays must rely on their other witnesses");
        }
        has_failed = result.is_err();
        for (reply, verdict) in answers {
            // The relay may have timed out.
            _ = reply.send(result.clone().and(verdict));
        }
        std::thread::sleep(MIN_SAVE_INTERVAL.saturating_sub(start_time.elapsed()));
    }
}
