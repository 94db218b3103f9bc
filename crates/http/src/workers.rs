//! The threads that serve connections.
//!
//! Waking a thread costs about as much as a small request, so the pool minimizes wake-ups:
//!
//! - Each thread has its own single-threaded runtime, so no thread wakes another to steal work.
//! - Connections are packed on as few threads as the load needs, and migrate when it changes.
//! - A collector's thread that runs out of work sleeps briefly, so that one wake-up serves many
//!   requests. Only [`run_without_wake_delay`] ends that sleep early.
//!
//! `journal/collector-threads.md` has the measurements.

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::ListenerError;

/// Minimum time between two wake-ups of a thread. Only `Thread::unpark` shortens it.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);
const RESIZE_INTERVAL: Duration = Duration::from_millis(50);
/// Below this load, a timer for the next sample would cost about as much as the requests.
const MAX_IDLE_LOAD: f64 = 0.05;
/// The pool grows if its active threads are busier than this.
const MAX_UTILIZATION: f64 = 0.9;
/// A resized pool has at most this utilization.
const TARGET_UTILIZATION: f64 = 0.75;
/// The pool shrinks to the mean load of this many intervals.
const SHRINK_INTERVAL_COUNT: u32 = 20;
/// Enough for several times the reference peak. Each thread holds a few descriptors.
const MAX_CLIENT_THREAD_COUNT: usize = 16;

/// Dropping the pool stops its threads and their tasks.
pub struct WorkerPool {
    /// The handle through which tasks are assigned.
    pub workers: Arc<Workers>,
    _stop_guard: DropGuard,
}

/// The threads of a [`WorkerPool`].
pub struct Workers {
    /// The runtime of each thread. The first is always active.
    pub runtimes: Vec<Handle>,
    /// Task `n` belongs on runtime `n % active_count`.
    active_count: AtomicUsize,
    /// True while the next sample of the load waits for `activity` instead of a timer.
    is_idle: AtomicBool,
    activity: Notify,
}

impl WorkerPool {
    /// Starts a pool for a public listener, with up to one thread per core. It has no wake delay,
    /// which would save up to 5% of the CPU time for 16 ms of session p99 (`journal/relay-cost.md`).
    pub fn for_clients() -> Result<Self, ListenerError> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self::start_with_hook("client", core_count.min(MAX_CLIENT_THREAD_COUNT), || {})
            .map_err(ListenerError::Thread)
    }

    /// Starts threads named `NAME-INDEX`, and on the first a task that follows their load.
    pub fn start(name: &str, thread_count: usize) -> io::Result<Self> {
        Self::start_with_hook(name, thread_count, delay_wake_up)
    }

    fn start_with_hook(name: &str, thread_count: usize, park_hook: fn()) -> io::Result<Self> {
        let stop = CancellationToken::new();
        let stop_guard = stop.clone().drop_guard();
        let runtimes = (0..thread_count)
            .map(|index| start_thread(format!("{name}-{index}"), park_hook, stop.clone()))
            .collect::<io::Result<_>>()?;
        let workers = Arc::new(Workers::new(runtimes));
        workers.runtimes[0].spawn(stop.run_until_cancelled_owned(workers.clone().follow_load()));
        Ok(Self {
            workers,
            _stop_guard: stop_guard,
        })
    }

    /// Runs an accept loop on the first thread, and then stops the pool. One wake-up there serves
    /// both new and established connections.
    pub async fn run_accept_loop<T: Send + 'static>(
        self,
        accept_loop: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let task = self.workers.runtimes[0].spawn(accept_loop);
        task.await
            .expect("the accept loop does not panic, and its runtime lives until now")
    }
}

impl Workers {
    fn new(runtimes: Vec<Handle>) -> Self {
        Self {
            runtimes,
            active_count: AtomicUsize::new(1),
            is_idle: AtomicBool::new(false),
            activity: Notify::new(),
        }
    }

    /// Runs `task` on the thread of [`Self::select_runtime`], and moves it when that changes.
    pub fn assign_task(self: &Arc<Self>, task_number: usize, mut task: BoxFuture<'static, ()>) {
        let workers = self.clone();
        let index = self.select_runtime(task_number);
        self.runtimes[index].spawn(async move {
            let must_migrate = std::future::poll_fn(|context| {
                if workers.select_runtime(task_number) != index {
                    return Poll::Ready(true);
                }
                task.as_mut().poll(context).map(|()| false)
            });
            if must_migrate.await {
                workers.assign_task(task_number, task);
            }
        });
    }

    /// Returns the index of the runtime on which a task belongs now.
    pub fn select_runtime(&self, task_number: usize) -> usize {
        if self.is_idle.load(Relaxed) && self.is_idle.swap(false, Relaxed) {
            self.activity.notify_one();
        }
        task_number % self.active_count.load(Relaxed)
    }

    /// Returns `number` or the next, whichever selects the thread with fewer connections. A thread
    /// that falls behind, such as the first with its further work, thus gets fewer new ones.
    pub(crate) fn balance_task_number(
        &self,
        number: usize,
        count_connections: impl Fn(usize) -> usize,
    ) -> usize {
        std::cmp::min_by_key(number, number.wrapping_add(1), |&number| {
            count_connections(self.select_runtime(number))
        })
    }

    async fn follow_load(self: Arc<Self>) {
        let mut sizer = PoolSizer::new(self.runtimes.len());
        let (mut sampled_at, mut sampled_busy_time) = (Instant::now(), Duration::ZERO);
        let mut is_idle = false;
        loop {
            if !is_idle {
                tokio::time::sleep(RESIZE_INTERVAL).await;
            }
            while sampled_at.elapsed() < RESIZE_INTERVAL {
                self.is_idle.store(true, Relaxed);
                self.activity.notified().await;
            }
            let now = Instant::now();
            let busy_time: Duration = self
                .runtimes
                .iter()
                .map(|runtime| runtime.metrics().worker_total_busy_duration(0))
                .sum();
            let load = (busy_time - sampled_busy_time).div_duration_f64(now - sampled_at);
            (sampled_at, sampled_busy_time) = (now, busy_time);
            let active_count = sizer.handle_sample(load);
            self.active_count.store(active_count, Relaxed);
            is_idle = active_count == 1 && load < MAX_IDLE_LOAD;
        }
    }
}

/// Chooses the number of active threads. It grows at once and shrinks slowly.
struct PoolSizer {
    max_count: usize,
    active_count: usize,
    window_sample_count: u32,
    window_load_sum: f64,
}

impl PoolSizer {
    fn new(max_count: usize) -> Self {
        Self {
            max_count,
            active_count: 1,
            window_sample_count: 0,
            window_load_sum: 0.0,
        }
    }

    /// `load` is the busy time of all threads per unit of wall time.
    fn handle_sample(&mut self, load: f64) -> usize {
        let count_threads =
            |load: f64| ((load / TARGET_UTILIZATION).ceil() as usize).clamp(1, self.max_count);
        if load > MAX_UTILIZATION * self.active_count as f64 {
            self.active_count = count_threads(load);
        }
        self.window_load_sum += load;
        self.window_sample_count += 1;
        if self.window_sample_count == SHRINK_INTERVAL_COUNT {
            let mean_load = self.window_load_sum / f64::from(SHRINK_INTERVAL_COUNT);
            self.active_count = self.active_count.min(count_threads(mean_load));
            (self.window_sample_count, self.window_load_sum) = (0, 0.0);
        }
        self.active_count
    }
}

fn start_thread(name: String, park_hook: fn(), stop: CancellationToken) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_park(park_hook)
        .build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name)
        .spawn(move || runtime.block_on(stop.cancelled()))?;
    Ok(handle)
}

/// Runs before a thread waits for I/O. Events that arrive during the sleep wake nobody.
fn delay_wake_up() {
    thread_local! {
        static NEXT_WAKE_UP: Cell<Instant> = Cell::new(Instant::now());
    }
    let now = Instant::now();
    if now < NEXT_WAKE_UP.get() {
        std::thread::park_timeout(NEXT_WAKE_UP.get() - now);
    }
    NEXT_WAKE_UP.set(Instant::now() + WAKE_INTERVAL);
}

/// Runs `future` with a waker that also ends the sleep of this worker thread.
pub async fn run_without_wake_delay<T>(future: impl Future<Output = T>) -> T {
    struct UnparkingWaker(Waker, Thread);

    impl Wake for UnparkingWaker {
        fn wake(self: Arc<Self>) {
            self.0.wake_by_ref();
            self.1.unpark();
        }
    }

    let mut future = pin!(future);
    std::future::poll_fn(|context| {
        let waker = UnparkingWaker(context.waker().clone(), std::thread::current());
        let waker = Waker::from(Arc::new(waker));
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn pool_grows_at_once_and_shrinks_to_the_mean_load_of_a_window() {
        let mut sizer = PoolSizer::new(6);
        let counts = [0.85, 1.0, 2.5, 5.0].map(|load| sizer.handle_sample(load));
        assert_eq!(counts, [1, 2, 4, 6]);
        assert!((5..SHRINK_INTERVAL_COUNT).all(|_| sizer.handle_sample(1.0) == 6));
        assert_eq!(sizer.handle_sample(1.0), 2);
    }

    #[tokio::test]
    async fn task_migrates_when_the_active_count_changes() {
        let stop = CancellationToken::new();
        let _stop_guard = stop.clone().drop_guard();
        let runtimes = (0..2)
            .map(|index| {
                start_thread(format!("worker-{index}"), delay_wake_up, stop.clone()).unwrap()
            })
            .collect();
        let workers = Arc::new(Workers::new(runtimes));
        let (request_sender, mut requests) = mpsc::unbounded_channel();
        let (name_sender, mut thread_names) = mpsc::unbounded_channel();
        let task = async move {
            while let Some(()) = requests.recv().await {
                name_sender
                    .send(std::thread::current().name().unwrap().to_owned())
                    .unwrap();
            }
        };
        workers.assign_task(1, task.boxed());
        for (active_count, expected_name) in [(1, "worker-0"), (2, "worker-1"), (1, "worker-0")] {
            workers.active_count.store(active_count, Relaxed);
            // A poll that started before the change has ended once each runtime has run a task.
            for runtime in &workers.runtimes {
                runtime.spawn(async {}).await.unwrap();
            }
            request_sender.send(()).unwrap();
            assert_eq!(thread_names.recv().await.unwrap(), expected_name);
        }
    }

    #[test]
    fn new_task_avoids_the_active_thread_with_more_connections() {
        let runtimes = [(); 2].map(|()| Builder::new_current_thread().build().unwrap());
        let handles = runtimes.iter().map(|runtime| runtime.handle().clone());
        let workers = Workers::new(handles.collect());
        workers.active_count.store(2, Relaxed);
        assert_eq!(
            [4, 5].map(|number| workers.balance_task_number(number, |index| [1, 0][index])),
            [5, 5]
        );
    }
}
