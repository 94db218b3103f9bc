//! Detects a `fork` during another thread's call.
//!
//! The child inherits that call's locks and a partly updated client, but not the thread that would
//! complete it. So the child must not touch the client at all.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const PROCESS_ID_SHIFT: u32 = 32;

/// The number of calls in progress, below the ID of their process. It needs no lock of its own.
#[derive(Default)]
pub(crate) struct CallCounter(AtomicU64);

/// A call in progress. It must outlive every lock that the call takes.
pub(crate) struct Call<'a>(&'a CallCounter);

impl CallCounter {
    /// Fails if a call of another process is in progress, which lasts forever in a child.
    pub fn begin_call(&self) -> io::Result<Call<'_>> {
        let idle_value = u64::from(std::process::id()) << PROCESS_ID_SHIFT;
        let add_call = |value: u64| {
            let own_value = idle_value + u64::from(value as u32);
            (own_value == value || own_value == idle_value).then_some(own_value + 1)
        };
        match self.0.try_update(SeqCst, SeqCst, add_call) {
            Ok(_) => Ok(Call(self)),
            Err(_) => Err(io::Error::other(
                "this process was forked during another thread's call, so only its parent can use this client",
            )),
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        (self.0.0).fetch_sub(1, SeqCst);
    }
}
