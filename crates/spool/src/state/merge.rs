//! The window of a segment, from those of its inputs.

use super::context::Context;
use crate::data::{FileId, Pool};
use crate::window::Window;

/// Returns a window that keeps the deadline of the oldest of the files `ids`.
pub(crate) fn merge_windows(context: &Context, pool: Pool, ids: &[FileId]) -> Window {
    let files = ids.iter().map(|&id| &context.files[id]);
    let is_deferred = files.clone().all(|file| file.window.is_deferred);
    // An input that stops waiting for sources starts its delay now. From its receipt, it has passed.
    let resumed_ms = context.now_ms() - context.settings.get_merge_period_ms() / 2;
    let get_received_ms = |window: Window| match window.is_deferred && !is_deferred {
        true => window.received_ms.max(resumed_ms),
        false => window.received_ms,
    };
    let received_ms =
        (files.clone().map(|file| get_received_ms(file.window))).fold(i64::MAX, i64::min);
    let mut window = Window::new(&context.settings, received_ms, pool.is_repeat, is_deferred);
    if context
        .sources
        .are_sufficient(&context.settings, pool.epoch)
    {
        window.end_deferral(&context.settings, pool.is_repeat, 0.0, context.now_ms());
    }
    // A takeover may have moved the window of a journal.
    if files
        .clone()
        .all(|file| file.window.is_deferred == window.is_deferred)
    {
        let start_times_ms = files.clone().map(|file| file.window.start_ms);
        window.start_ms = window.start_ms.max(start_times_ms.fold(i64::MAX, i64::min));
        let end_times_ms = files.clone().map(|file| file.window.end_ms);
        window.end_ms = window.end_ms.max(end_times_ms.fold(i64::MAX, i64::min));
    }
    // A large segment is not worth a rewrite, so it need not wait for further journals.
    let size_bytes: u64 = files.map(|file| file.size_bytes).sum();
    if !window.is_deferred && !context.settings.is_small_segment(size_bytes) {
        window.start_ms = window.start_ms.min(context.now_ms());
    }
    window
}
