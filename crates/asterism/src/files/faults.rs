//! Makes the changes of files fail in a test's thread.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::ops::Range;

thread_local! {
    static CHANGE_COUNT: Cell<usize> = const { Cell::new(0) };
    static FAILING_INDICES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

/// Runs `operation` while the changes with `failing_indices` fail. Also returns whether one did.
pub fn run_with_faults<T>(
    failing_indices: Range<usize>,
    operation: impl FnOnce() -> T,
) -> (T, bool) {
    CHANGE_COUNT.set(0);
    FAILING_INDICES.set((failing_indices.start, failing_indices.end));
    let output = operation();
    FAILING_INDICES.set((0, 0));
    (output, CHANGE_COUNT.get() > failing_indices.start)
}

pub(super) fn inject_fault() -> io::Result<()> {
    let (start, end) = FAILING_INDICES.get();
    match (start..end).contains(&CHANGE_COUNT.replace(CHANGE_COUNT.get() + 1)) {
        true => Err(ErrorKind::StorageFull.into()),
        false => Ok(()),
    }
}
