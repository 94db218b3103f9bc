//! Lets the events of a busy descriptor accumulate, so that they share a wake-up and warm caches.
//!
//! A descriptor that is registered with the runtime wakes the thread for each event, even if no
//! task waits for it. So a busy one is deregistered, and a timer polls it (`journal/client-path.md`).

use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep, sleep};

/// The rate of events is measured over at least this time.
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// Longer intervals end at a multiple of this, so that several descriptors share a wake-up.
pub(crate) const TICK: Duration = Duration::from_millis(5);

/// How long the events of a descriptor may wait for each other.
#[derive(Clone, Copy)]
pub(crate) struct BatchLimits {
    /// The interval between two polls is the time in which this many events arrive.
    pub event_count: u32,
    pub max_interval: Duration,
}

impl BatchLimits {
    /// Each event is handled at once.
    pub const NONE: Self = Self {
        event_count: 0,
        max_interval: Duration::ZERO,
    };

    /// Returns the interval between two polls, if `event_count` events arrived in `duration`. It is
    /// zero if a batch would have at most one event on average.
    fn compute_interval(self, event_count: u32, duration: Duration) -> Duration {
        match self.max_interval * event_count > duration {
            true => (duration * self.event_count / event_count).min(self.max_interval),
            false => Duration::ZERO,
        }
    }
}

/// A descriptor, and the decision when to read its events.
pub(crate) struct BatchedSource<T: AsRawFd> {
    /// `None` only while the registration changes.
    source: Option<Source<T>>,
    limits: BatchLimits,
    timer: Pin<Box<Sleep>>,
    is_ready: bool,
    interval: Duration,
    window_start: Instant,
    window_event_count: u32,
}

enum Source<T: AsRawFd> {
    Registered(AsyncFd<T>),
    Timed(T),
}

impl<T: AsRawFd> BatchedSource<T> {
    /// `source` must own its descriptor. The runtime of the first poll must serve all others.
    pub fn new(source: T, limits: BatchLimits) -> Self {
        Self {
            source: Some(Source::Timed(source)),
            limits,
            timer: Box::pin(sleep(Duration::ZERO)),
            is_ready: true,
            interval: Duration::ZERO,
            window_start: Instant::now(),
            window_event_count: 0,
        }
    }

    /// The caller must not replace the result.
    pub fn get_mut(&mut self) -> &mut T {
        match self.source.as_mut().expect("only a method takes it") {
            Source::Registered(source) => source.get_mut(),
            Source::Timed(source) => source,
        }
    }

    /// Is ready when events may be waiting, and then until [`Self::finish_batch`].
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if !self.is_ready {
            match &self.source {
                // An error means that the runtime is stopping, and drops this task.
                Some(Source::Registered(source)) => match ready!(source.poll_read_ready(context)) {
                    Ok(mut guard) => guard.clear_ready(),
                    Err(_) => return Poll::Pending,
                },
                _ => ready!(self.timer.as_mut().poll(context)),
            }
            self.is_ready = true;
        }
        Poll::Ready(())
    }

    pub fn count_events(&mut self, event_count: u32) {
        self.window_event_count = self.window_event_count.saturating_add(event_count);
    }

    /// Must be called when the descriptor has no further event.
    pub fn finish_batch(&mut self) {
        let now = Instant::now();
        if now >= self.window_start + RATE_WINDOW {
            let duration = now - std::mem::replace(&mut self.window_start, now);
            let event_count = std::mem::take(&mut self.window_event_count);
            self.interval = self.limits.compute_interval(event_count, duration);
        }
        self.is_ready = false;
        self.source = (self.source.take()).map(|source| match (source, self.interval.is_zero()) {
            (Source::Registered(source), false) => Source::Timed(source.into_inner()),
            (Source::Timed(source), true) => {
                // SAFETY: `source` owns its descriptor until it is dropped, and is never replaced.
                match unsafe { AsyncFd::register_with_interest(source, Interest::READABLE) } {
                    Ok(source) => Source::Registered(source),
                    // The timer replaces the registration until that succeeds.
                    Err(error) => Source::Timed(error.into_parts().0),
                }
            }
            (source, _) => source,
        });
        if matches!(self.source, Some(Source::Timed(_))) {
            let interval = self.interval.max(Duration::from_millis(1));
            self.timer.as_mut().reset(compute_deadline(now, interval));
        }
    }
}

/// Returns a time after `now`, and at most `interval` after it.
fn compute_deadline(now: Instant, interval: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let deadline = now + interval;
    let excess_ns = (deadline - *ORIGIN).as_nanos() % TICK.as_nanos();
    match interval >= TICK {
        true => deadline - Duration::from_nanos(excess_ns as u64),
        false => deadline,
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    use tokio::time::timeout;

    use super::*;

    const LIMITS: BatchLimits = BatchLimits {
        event_count: 8,
        max_interval: Duration::from_millis(20),
    };

    #[test]
    fn batch_interval_shrinks_as_the_rate_grows() {
        let intervals_ms = [0, 50, 51, 400, 800, 8000]
            .map(|count| LIMITS.compute_interval(count, Duration::from_secs(1)))
            .map(|interval| interval.as_millis());
        assert_eq!(intervals_ms, [0, 0, 20, 20, 10, 1]);
    }

    #[tokio::test]
    async fn source_is_polled_by_a_timer_only_while_it_is_busy() {
        let (mut writer, reader) = UnixStream::pair().unwrap();
        let mut source = BatchedSource::new(reader, LIMITS);
        source.count_events(1_000_000);
        sleep(RATE_WINDOW).await;
        source.finish_batch();
        assert!(matches!(source.source, Some(Source::Timed(_))));
        poll_fn(|context| source.poll_ready(context)).await;

        sleep(RATE_WINDOW).await;
        source.finish_batch();
        let readiness = poll_fn(|context| source.poll_ready(context));
        assert!(timeout(2 * LIMITS.max_interval, readiness).await.is_err());
        writer.write_all(b"a").unwrap();
        poll_fn(|context| source.poll_ready(context)).await;
        assert_eq!(source.get_mut().read(&mut [0; 2]).unwrap(), 1);
    }
}
