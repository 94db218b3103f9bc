//! Snapshots and result files: their queries, transfer, verification and deletion.

mod deleter;
mod downloader;
mod key_eraser;
mod read_prober;
mod result_store;
mod scrub_requests;
mod scrubber;
mod uploader;

pub(crate) use deleter::Deleter;
pub(crate) use downloader::{DownloadTargets, Downloader};
pub(crate) use read_prober::ReadProber;
pub(crate) use result_store::{ResultSource, ResultStore};
pub(crate) use scrubber::Scrubber;
pub(crate) use uploader::Uploader;
