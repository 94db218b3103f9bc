//! Runs jobs on pools of threads. Any thread serves any queue, but only one at a time.
//!
//! A thread takes further queues until none is ready, so the short jobs of many replicas can share
//! one wake-up. Threads exist only while they are in use. Each has its own heap, so the memory budget
//! limits those of the shards.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use super::time_slice::{TimeSlice, set_time_slice};
use crate::ids::RaftGroupId;
use crate::job::JobQueue;

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Per pool. Further queues wait, as when a node opens a thousand epochs.
const MAX_THREAD_COUNT: usize = 256;
/// If all running jobs of a pool are this old, they may be blocked on the disk. One more then starts
/// beyond the limit.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

type BoxedJob = Box<dyn FnOnce() + Send>;

pub(super) struct JobThreads {
    logs: Arc<Pool>,
    replicas: Arc<Pool>,
    files: Arc<Pool>,
}

struct Pool {
    thread_name: &'static str,
    time_slice: TimeSlice,
    /// See [`STALL_TIMEOUT`].
    job_limit: usize,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    /// The waiting jobs of each queue that is ready or has a running job.
    queues: HashMap<JobQueue, VecDeque<BoxedJob>>,
    /// The queues with a waiting job and without a running one.
    ready_queues: VecDeque<JobQueue>,
    /// The last has run most recently, so its caches and its heap are warm.
    idle_threads: Vec<Thread>,
    /// The threads that are woken or spawned, and have not yet looked for a job.
    starting_count: usize,
    thread_count: usize,
    /// Of the running jobs, oldest first.
    start_times: Vec<Instant>,
}

impl PoolState {
    /// Returns how many further jobs may start.
    fn count_free_slots(&self, job_limit: usize) -> usize {
        let free_count = job_limit.saturating_sub(self.start_times.len() + self.starting_count);
        let is_stalled = || {
            self.starting_count == 0
                && (self.start_times.last()).is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
        };
        if free_count == 0 {
            is_stalled().into()
        } else {
            free_count
        }
    }
}

impl JobThreads {
    /// `shard_job_limit` is the number of shard replicas that may run a job at once.
    pub fn new(shard_job_limit: usize) -> Self {
        let create_pool = |thread_name, time_slice, job_limit| {
            Arc::new(Pool {
                thread_name,
                time_slice,
                job_limit,
                state: Mutex::default(),
            })
        };
        Self {
            logs: create_pool("log", TimeSlice::Short, MAX_THREAD_COUNT),
            replicas: create_pool("replica", TimeSlice::Default, shard_job_limit),
            files: create_pool("files", TimeSlice::Default, MAX_THREAD_COUNT),
        }
    }

    /// The job starts by the next [`Self::start_ready_jobs`].
    pub fn queue_job(&self, queue: JobQueue, job: BoxedJob) {
        let pool = match queue {
            JobQueue::Log(_) => &self.logs,
            JobQueue::Replica(RaftGroupId::Shard(..)) => &self.replicas,
            _ => &self.files,
        };
        let state = &mut *pool.state.lock();
        let entry = state.queues.entry(queue);
        if let Entry::Vacant(_) = entry {
            state.ready_queues.push_back(queue);
        }
        entry.or_default().push_back(job);
    }

    /// Starts a thread for each ready queue. If `shares_thread`, the shards get one together, so a
    /// long job delays the others until a call without it.
    pub fn start_ready_jobs(&self, shares_thread: bool) {
        self.logs.start_threads(usize::MAX);
        self.files.start_threads(usize::MAX);
        (self.replicas).start_threads(if shares_thread { 1 } else { usize::MAX });
    }
}

impl Drop for JobThreads {
    /// The queued jobs still run.
    fn drop(&mut self) {
        self.start_ready_jobs(false);
    }
}

impl Pool {
    fn start_threads(self: &Arc<Self>, max_count: usize) {
        let mut state = self.state.lock();
        let count = (state.ready_queues.len().min(max_count))
            .saturating_sub(state.starting_count)
            .min(state.count_free_slots(self.job_limit));
        let first_index = state.idle_threads.len().saturating_sub(count);
        let woken_threads = state.idle_threads.split_off(first_index);
        let spawn_count = (count - woken_threads.len()).min(MAX_THREAD_COUNT - state.thread_count);
        state.starting_count += woken_threads.len() + spawn_count;
        state.thread_count += spawn_count;
        drop(state);
        woken_threads.iter().for_each(Thread::unpark);
        (0..spawn_count).for_each(|_| self.spawn_thread());
    }

    fn spawn_thread(self: &Arc<Self>) {
        let pool = self.clone();
        std::thread::Builder::new()
            .name(self.thread_name.into())
            .spawn(move || pool.run_jobs())
            .expect("the node cannot run without threads");
    }

    fn run_jobs(&self) {
        set_time_slice(self.time_slice);
        let mut state = self.state.lock();
        loop {
            state.starting_count -= 1;
            while state.count_free_slots(self.job_limit) > 0
                && let Some(queue) = state.ready_queues.pop_front()
            {
                let start_time = Instant::now();
                state.start_times.push(start_time);
                while let Some(job) = state.queues.get_mut(&queue).and_then(VecDeque::pop_front) {
                    MutexGuard::unlocked(&mut state, job);
                }
                let index = state.start_times.partition_point(|&time| time < start_time);
                state.start_times.remove(index);
                state.queues.remove(&queue);
            }
            if !wait_until_woken(&mut state) {
                state.thread_count -= 1;
                return;
            }
        }
    }
}

/// Returns false after [`IDLE_TIMEOUT`].
fn wait_until_woken(state: &mut MutexGuard<'_, PoolState>) -> bool {
    let (thread, deadline) = (std::thread::current(), Instant::now() + IDLE_TIMEOUT);
    state.idle_threads.push(thread.clone());
    while let Some(index) = (state.idle_threads.iter()).rposition(|idle| idle.id() == thread.id()) {
        let Some(timeout) = deadline.checked_duration_since(Instant::now()) else {
            state.idle_threads.remove(index);
            return false;
        };
        MutexGuard::unlocked(state, || std::thread::park_timeout(timeout));
    }
    true
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use asterism_protocol::Epoch;
    use asterism_shard::ShardId;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    fn get_replica_queue(index: u16) -> JobQueue {
        JobQueue::Replica(RaftGroupId::Shard(Epoch::new(0), ShardId(index)))
    }

    #[test]
    fn jobs_of_one_queue_run_in_order_and_never_at_once() {
        let (threads, (sender, receiver)) = (JobThreads::new(4), mpsc::channel());
        let next_numbers = Arc::new([0, 0, 0].map(Mutex::new));
        for number in 0..3000 {
            let (sender, next_numbers, index) = (sender.clone(), next_numbers.clone(), number % 3);
            let job = move || {
                let mut next_number = next_numbers[usize::from(index)].try_lock().unwrap();
                assert_eq!(*next_number, number / 3);
                std::thread::yield_now();
                *next_number += 1;
                sender.send(()).unwrap();
            };
            threads.queue_job(get_replica_queue(index), Box::new(job));
            threads.start_ready_jobs(false);
        }
        (0..3000).for_each(|_| receiver.recv_timeout(TIMEOUT).unwrap());
    }

    #[test]
    fn shards_share_the_limited_threads_unless_all_are_blocked() {
        let (threads, (sender, receiver)) = (JobThreads::new(4), mpsc::channel());
        let blocker = Arc::new(Mutex::new(()));
        let _guard = blocker.lock();
        for index in 0..100 {
            let (sender, blocker) = (sender.clone(), blocker.clone());
            let job = move || {
                drop((index < 4).then(|| blocker.lock()));
                let _ = sender.send(());
            };
            threads.queue_job(get_replica_queue(index), Box::new(job));
        }
        threads.start_ready_jobs(false);
        assert_eq!(threads.replicas.state.lock().thread_count, 4);
        let deadline = Instant::now() + TIMEOUT;
        while receiver.recv_timeout(Duration::from_millis(10)).is_err() {
            assert!(Instant::now() < deadline, "blocked jobs stop all shards");
            threads.start_ready_jobs(false);
        }
    }

    #[test]
    fn replicas_share_a_thread_until_a_job_blocks_it() {
        let (threads, (sender, receiver)) = (JobThreads::new(4), mpsc::channel());
        let blocker = Arc::new(Mutex::new(()));
        let _guard = blocker.lock();
        for index in 0..4 {
            let (sender, blocker) = (sender.clone(), blocker.clone());
            let job = move || {
                sender.send(std::thread::current().id()).unwrap();
                drop((index == 2).then(|| blocker.lock()));
            };
            threads.queue_job(get_replica_queue(index), Box::new(job));
        }
        threads.start_ready_jobs(true);
        let thread_ids = [(); 3].map(|()| receiver.recv_timeout(TIMEOUT).unwrap());
        assert_eq!(thread_ids, [thread_ids[0]; 3]);
        threads.start_ready_jobs(false);
        assert_ne!(receiver.recv_timeout(TIMEOUT).unwrap(), thread_ids[0]);
    }
}
