//! Keeps the application's code off the client's threads.
//!
//! UniFFI resumes a foreign caller inside `Waker::wake`. A Kotlin coroutine without a dispatcher, such
//! as `suspend fun main`, then continues on the waking thread for as long as it likes.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread;

/// Returns the output of `future`, whose caller is woken by a thread that has no other work.
pub async fn wake_on_new_thread<F: Future>(future: F) -> F::Output {
    let mut future = pin!(future);
    poll_fn(|context| {
        let waker = Arc::new(ThreadWaker(context.waker().clone())).into();
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

struct ThreadWaker(Waker);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        let waker = self.0.clone();
        if thread::Builder::new().spawn(|| waker.wake()).is_err() {
            self.0.wake_by_ref();
        }
    }
}
