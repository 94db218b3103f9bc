//! The thread that opens the client and applies the application's calls in their order.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use asterism_client::{self as native, Recorder, Recording};
use futures::channel::oneshot;
use futures::future::{FutureExt, Shared};
use tokio::runtime::{self, Runtime};

use crate::waking::wake_on_new_thread;
use crate::{ClientError, ClientEvent, ClientListener, Result};

/// Bounds the recordings and events that wait while the disk or the listener hangs.
const MAX_QUEUE_LENGTH: usize = 65_536;
/// After a failed open, recordings are lost for this long before one causes another attempt.
const OPEN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The listener gets at most one failed open in this time.
const OPEN_NOTICE_INTERVAL: Duration = Duration::from_secs(10);
/// A client that was released, or whose process is exiting, unlocks its directory within this time.
const LOCK_TIMEOUT: Duration = SHUTDOWN_TIMEOUT.saturating_add(Duration::from_secs(1));
/// A name resolution cannot be aborted, so a shutdown stops waiting for it.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Settings {
    pub open_client: Box<dyn Fn() -> Result<native::Client, native::ClientError> + Send>,
    /// The application's latest preference, which also applies to a client that opens later.
    pub is_enabled: Option<bool>,
    pub listener: Option<Arc<dyn ClientListener>>,
    pub sends_automatically: bool,
}

/// The application's end of the queue. Dropping it stops the worker after the queued calls.
pub struct WorkerHandle {
    queue: Queue,
    thread_id: ThreadId,
    /// `fork` copies this handle, but not the thread.
    process_id: u32,
    is_stopped: AtomicBool,
    /// Completes when the worker has unlocked the directory.
    worker_end: Shared<oneshot::Receiver<()>>,
}

#[derive(Clone)]
struct Queue {
    sender: mpsc::Sender<Message>,
    /// Counts the recordings and events only, so that an opt-out is never refused.
    length: Arc<AtomicUsize>,
}

enum Message {
    Apply(Recording),
    Notify(ClientEvent),
    Run(Box<dyn FnOnce(&mut Worker) + Send>),
    Stop(Reply<()>),
}

type Reply<T> = oneshot::Sender<Result<T>>;

struct Worker {
    settings: Settings,
    queue: Queue,
    runtime: Runtime,
    opened: Option<(Arc<native::Client>, Recorder)>,
    failed_open_time: Option<Instant>,
    open_notice_time: Option<Instant>,
    /// The first failure of a queued call since the last save.
    call_error: Option<ClientError>,
}

impl WorkerHandle {
    pub fn start(settings: Settings) -> Result<Self> {
        let convert_error =
            |error| ClientError::Unavailable(format!("cannot start a thread: {error}"));
        let (sender, receiver) = mpsc::channel();
        let queue = Queue {
            sender,
            length: Arc::default(),
        };
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("asterism-sender")
            .enable_all()
            .build()
            .map_err(convert_error)?;
        let worker = Worker {
            settings,
            queue: queue.clone(),
            runtime,
            opened: None,
            failed_open_time: None,
            open_notice_time: None,
            call_error: None,
        };
        let builder = thread::Builder::new().name("asterism-worker".into());
        let (end_sender, worker_end) = oneshot::channel();
        let run_worker = move || {
            worker.run(receiver);
            drop(end_sender);
        };
        let handle = builder.spawn(run_worker).map_err(convert_error)?;
        Ok(Self {
            queue,
            thread_id: handle.thread().id(),
            process_id: std::process::id(),
            is_stopped: AtomicBool::new(false),
            worker_end: worker_end.shared(),
        })
    }

    pub fn queue_recording(&self, recording: Recording) -> Result<()> {
        self.check_running()?;
        self.queue.send_counted(Message::Apply(recording))
    }

    pub fn queue_enabled(&self, is_enabled: bool) -> Result<()> {
        self.check_running()?;
        let task = move |worker: &mut Worker| worker.set_enabled(is_enabled);
        self.queue.send(Message::Run(Box::new(task)))
    }

    pub async fn save(&self) -> Result<()> {
        self.run_task(|worker, reply| _ = reply.send(worker.save(false)))
            .await
    }

    /// Runs `function` on the worker thread, after the earlier calls.
    pub async fn run_function<T: Send + 'static>(
        &self,
        function: impl FnOnce(&native::Client) -> T + Send + 'static,
    ) -> Result<T> {
        self.run_task(|worker, reply| _ = reply.send(worker.open().map(|client| function(&client))))
            .await
    }

    /// Starts a future after the earlier calls. Later calls do not wait for it. It is dropped when
    /// the caller is cancelled.
    pub async fn run_future<F: Future<Output: Send + 'static> + Send + 'static>(
        &self,
        create_future: impl FnOnce(Arc<native::Client>) -> F + Send + 'static,
    ) -> Result<F::Output> {
        self.run_task(|worker, mut reply| {
            let future = match worker.open() {
                Ok(client) => create_future(client),
                Err(error) => return drop(reply.send(Err(error))),
            };
            worker.runtime.spawn(async move {
                tokio::select! {
                    output = future => drop(reply.send(Ok(output))),
                    () = reply.cancellation() => {}
                }
            });
        })
        .await
    }

    pub async fn stop(&self) -> Result<()> {
        self.check_thread()?;
        if self.process_id != std::process::id() {
            return Ok(());
        }
        if self.is_stopped.swap(true, Ordering::SeqCst) {
            // The first caller may have been cancelled.
            _ = wake_on_new_thread(self.worker_end.clone()).await;
            return Ok(());
        }
        let (reply, receiver) = oneshot::channel();
        self.queue.send(Message::Stop(reply))?;
        wake_on_new_thread(receiver)
            .await
            .map_err(|_| create_stopped_error())?
    }

    async fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Worker, Reply<T>) + Send + 'static,
    ) -> Result<T> {
        self.check_running()?;
        self.check_thread()?;
        let (reply, receiver) = oneshot::channel();
        (self.queue).send(Message::Run(Box::new(|worker| task(worker, reply))))?;
        wake_on_new_thread(receiver)
            .await
            .map_err(|_| create_stopped_error())?
    }

    fn check_running(&self) -> Result<()> {
        if self.process_id != std::process::id() {
            let message = "the client belongs to the parent process; open one after the fork";
            return Err(ClientError::Unavailable(message.into()));
        }
        match self.is_stopped.load(Ordering::SeqCst) {
            true => Err(create_stopped_error()),
            false => Ok(()),
        }
    }

    fn check_thread(&self) -> Result<()> {
        let message = "a listener cannot wait for its client, whose worker thread it blocks";
        match thread::current().id() == self.thread_id {
            true => Err(ClientError::Unavailable(message.into())),
            false => Ok(()),
        }
    }
}

impl Drop for WorkerHandle {
    fn drop(&mut self) {
        if self.check_running().is_ok() {
            _ = self.queue.send(Message::Stop(oneshot::channel().0));
        }
    }
}

impl Queue {
    fn send(&self, message: Message) -> Result<()> {
        self.sender
            .send(message)
            .map_err(|_| create_stopped_error())
    }

    fn send_counted(&self, message: Message) -> Result<()> {
        let increment = |length| (length < MAX_QUEUE_LENGTH).then_some(length + 1);
        match (self.length).fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment) {
            Ok(_) => self.send(message),
            Err(length) => Err(ClientError::QueueFull(format!(
                "{length} calls already wait for the client's worker thread"
            ))),
        }
    }
}

impl Worker {
    fn run(mut self, receiver: mpsc::Receiver<Message>) {
        _ = self.open_with_timeout(LOCK_TIMEOUT);
        let reply = loop {
            let message = receiver.recv().expect("the worker has a sender");
            if matches!(message, Message::Apply(_) | Message::Notify(_)) {
                self.queue.length.fetch_sub(1, Ordering::Relaxed);
            }
            match message {
                Message::Apply(recording) => self.apply_recording(recording),
                Message::Notify(event) => self.settings.notify_listener(event),
                Message::Run(task) => task(&mut self),
                Message::Stop(reply) => break reply,
            }
        };
        let result = self.save(self.settings.listener.is_some());
        self.runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        drop(self.opened);
        for message in receiver.try_iter() {
            if let Message::Notify(event) = message {
                self.settings.notify_listener(event);
            }
        }
        // Releasing a callback runs foreign code, whose interpreter may exit after the reply.
        drop(self.settings);
        _ = reply.send(result);
    }

    /// Returns the client, which it opens unless an earlier attempt has succeeded.
    fn open(&mut self) -> Result<Arc<native::Client>> {
        self.open_with_timeout(Duration::ZERO)
    }

    /// Waits up to `lock_timeout` while another client has the directory. The calls stay queued.
    fn open_with_timeout(&mut self, lock_timeout: Duration) -> Result<Arc<native::Client>> {
        if let Some((client, _)) = &self.opened {
            return Ok(client.clone());
        }
        let deadline = Instant::now() + lock_timeout;
        let result = loop {
            match (self.settings.open_client)() {
                Err(native::ClientError::Store(error))
                    if error.kind() == ErrorKind::ResourceBusy && Instant::now() < deadline =>
                {
                    thread::sleep(OPEN_RETRY_DELAY)
                }
                result => break result,
            }
        };
        let client = result.inspect_err(|error| {
            self.failed_open_time = Some(Instant::now());
            if (self.open_notice_time).is_none_or(|time| time.elapsed() >= OPEN_NOTICE_INTERVAL) {
                self.open_notice_time = self.failed_open_time;
                self.settings.notify_listener(error.into());
            }
        })?;
        let (drop_queue, error_queue) = (self.queue.clone(), self.queue.clone());
        let client = client
            .with_drop_handler(move |drop| {
                _ = drop_queue.send_counted(Message::Notify(drop.into()))
            })
            .with_error_handler(move |error| {
                _ = error_queue.send_counted(Message::Notify(error.into()))
            });
        let client = Arc::new(client);
        self.opened = Some((client.clone(), client.recorder()));
        if let Some(is_enabled) = self.settings.is_enabled {
            self.set_enabled(is_enabled);
        }
        if self.settings.sends_automatically {
            let sender = client.clone();
            self.runtime.spawn(async move { sender.run().await });
        }
        Ok(client)
    }

    fn apply_recording(&mut self, recording: Recording) {
        if (self.failed_open_time).is_none_or(|time| time.elapsed() >= OPEN_RETRY_DELAY) {
            _ = self.open();
        }
        match &self.opened {
            Some((_, recorder)) => self.handle_call_result(recorder.apply(recording)),
            None => {
                let message = "a measurement was lost, because the directory could not be opened";
                self.call_error
                    .get_or_insert(ClientError::Store(message.into()));
            }
        }
    }

    fn set_enabled(&mut self, is_enabled: bool) {
        self.settings.is_enabled = Some(is_enabled);
        match (&self.opened, is_enabled) {
            (Some((client, _)), true) => self.handle_call_result(client.enable()),
            (Some((client, _)), false) => self.handle_call_result(client.disable()),
            (None, _) => _ = self.open(),
        }
    }

    /// A shutdown `ignores_refusals` that the listener has received, because a full queue is ordinary.
    fn save(&mut self, ignores_refusals: bool) -> Result<()> {
        let result = self.open().and_then(|client| match client.save() {
            Err(native::ClientError::QueuedCall(_)) if ignores_refusals => Ok(()),
            result => Ok(result?),
        });
        result.and(self.call_error.take().map_or(Ok(()), Err))
    }

    fn handle_call_result(&mut self, result: Result<(), native::ClientError>) {
        if let Err(error) = result {
            self.settings.notify_listener((&error).into());
            self.call_error.get_or_insert(error.into());
        }
    }
}

impl Settings {
    fn notify_listener(&self, event: ClientEvent) {
        if let Some(listener) = &self.listener {
            _ = listener.on_event(event);
        }
    }
}

fn create_stopped_error() -> ClientError {
    ClientError::Unavailable("the client is shut down".into())
}
