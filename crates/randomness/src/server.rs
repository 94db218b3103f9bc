//! One replica's listeners and background tasks.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use asterism_http::{DEFAULT_MAX_CONNECTIONS, Listener, ServerLimits, WorkerPool, service_fn};
use asterism_oprf::ServerKey;
use asterism_protocol::{Epoch, KeysDocument, Schedule, ScheduleId};
use asterism_storage::StorageError;
use asterism_witness::Witness;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::registry::Registry;
use tokio::task::JoinError;
use tokio_util::sync::CancellationToken;

use crate::admin::{AdminApi, Peers};
use crate::metrics::{RequestMetrics, StatusMetrics};
use crate::public_api::PublicApi;
use crate::replica::{KeyError, Replica, STATE_FILE_NAME};
use crate::setup::open_disk;
use crate::{Clock, RandomnessConfig, RandomnessError, Result, SystemClock};

/// An idle replica destroys a key at most this long after its epoch ends.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// About 2,000 incomplete requests.
const REQUEST_MEMORY_BYTES: usize = 128 << 20;

/// Runs one replica until `shutdown` is cancelled. The admin listener serves `registry`.
pub async fn serve(
    config: RandomnessConfig,
    data_directory: &Path,
    registry: Registry,
    shutdown: CancellationToken,
) -> Result<()> {
    let limits = ServerLimits::for_clients(DEFAULT_MAX_CONNECTIONS, REQUEST_MEMORY_BYTES);
    let server = Server {
        listener: Listener::bind(&config.listener)?.with_limits(limits),
        admin_listener: Listener::bind(&config.admin_listener)?,
        clock: Arc::new(SystemClock),
        config,
    };
    server.run(data_directory, registry, shutdown).await
}

/// The parts of [`serve`], for callers that bind the sockets or supply the time themselves.
pub struct Server {
    /// The replica's settings.
    pub config: RandomnessConfig,
    /// The socket for clients.
    pub listener: Listener,
    /// The socket for peers and the operator.
    pub admin_listener: Listener,
    /// The source of time.
    pub clock: Arc<dyn Clock>,
}

impl Server {
    /// See [`serve`].
    pub async fn run(
        self,
        data_directory: &Path,
        mut registry: Registry,
        shutdown: CancellationToken,
    ) -> Result<()> {
        let Self {
            config,
            listener,
            admin_listener,
            clock,
        } = self;
        config.validate()?;
        check_stored_schedules(&config, data_directory)?;
        let open_replica = |schedule: Schedule| {
            let directory = match schedule.id.is_default() {
                true => data_directory.to_owned(),
                false => get_schedule_directory(data_directory, schedule.id),
            };
            Replica::open(
                &config,
                schedule,
                Arc::new(open_disk(&directory)?),
                clock.read_time(),
            )
        };
        let replicas = config
            .schedules()
            .iter()
            .map(open_replica)
            .collect::<Result<Vec<_>>>()?;
        let replica = SharedReplica::new(replicas, clock);
        let peers = Arc::new(Peers::new(&config, replica.clone())?);

        let metrics = registry.sub_registry_with_prefix("randomness");
        listener.register_metrics(metrics);
        let public_api = Arc::new(PublicApi::new(
            replica.clone(),
            &config,
            peers.get_secret(),
            RequestMetrics::new(metrics),
            Witness::start(Arc::new(open_disk(data_directory)?))
                .map_err(|error| StorageError::io(data_directory, error))?,
        )?);
        let api = public_api.clone();
        let listener =
            listener.with_overload_check(move || api.evaluator.should_refuse_connection());
        let admin_api = Arc::new(AdminApi::new(
            replica.clone(),
            peers.clone(),
            StatusMetrics::new(metrics),
            registry,
        ));
        tracing::info!(
            url = listener.url(),
            admin_url = admin_listener.url(),
            "randomness replica started"
        );

        let admin_service = service_fn(move |request| {
            let api = admin_api.clone();
            async move { Ok::<_, Infallible>(api.handle_request(request).await) }
        });
        let serve_admin = admin_listener.serve(move |_| admin_service.clone(), shutdown.clone());
        let create_client_service = move |address| {
            let api = public_api.clone();
            service_fn(move |request| {
                let api = api.clone();
                async move { Ok::<_, Infallible>(api.handle_request(request, address).await) }
            })
        };
        let serve_clients = async {
            // The file may predate a reseed or the end of an epoch.
            peers.poll_all_schedules().await;
            let pool = WorkerPool::for_clients()?;
            let (workers, shutdown) = (pool.workers.clone(), shutdown.clone());
            let accept_loop = listener.serve_on_workers(workers, create_client_service, shutdown);
            pool.run_accept_loop(accept_loop).await
        };
        let run_timers = async {
            let timers =
                futures::future::join(peers.poll_periodically(), tick_periodically(&replica));
            shutdown.run_until_cancelled(timers).await;
            Ok(())
        };
        tokio::try_join!(serve_admin, serve_clients, run_timers)?;
        replica.iterate_schedules().try_for_each(|mut replica| {
            replica.save_timeout = None;
            replica.save_state()
        })
    }
}

fn get_schedule_directory(data_directory: &Path, id: ScheduleId) -> PathBuf {
    data_directory.join(format!("schedule-{id}"))
}

/// Nothing would advance the seed of a schedule that `config` lacks, so it would yield ended keys.
fn check_stored_schedules(config: &RandomnessConfig, data_directory: &Path) -> Result<()> {
    let ids = (1..=ScheduleId::MAX.number()).filter_map(|number| number.try_into().ok());
    for id in ids.filter(|&id| config.named_schedules.iter().all(|each| each.id != id)) {
        let directory = get_schedule_directory(data_directory, id);
        if directory.join(STATE_FILE_NAME).exists() {
            return Err(RandomnessError::Config(format!(
                "named_schedules lacks id {id}, but {} has the seed of that schedule; use the service's current config.toml",
                directory.display()
            )));
        }
    }
    Ok(())
}

/// A replica's keys of each schedule. They are brought up to the current time whenever they are locked.
pub(crate) struct SharedReplica {
    /// By schedule ID.
    replicas: Vec<Mutex<Replica>>,
    clock: Arc<dyn Clock>,
}

impl SharedReplica {
    pub fn new(replicas: impl IntoIterator<Item = Replica>, clock: Arc<dyn Clock>) -> Arc<Self> {
        let replicas = replicas.into_iter().map(Mutex::new).collect();
        Arc::new(Self { replicas, clock })
    }

    /// Locks the default schedule.
    pub fn lock(&self) -> MutexGuard<'_, Replica> {
        self.lock_schedule(ScheduleId::DEFAULT)
            .expect("the default schedule exists")
    }

    pub fn lock_schedule(&self, id: ScheduleId) -> Option<MutexGuard<'_, Replica>> {
        Some(self.lock_entry(self.replicas.get(usize::from(id.number()))?))
    }

    /// Locks each schedule in turn, the default one first.
    pub fn iterate_schedules(&self) -> impl Iterator<Item = MutexGuard<'_, Replica>> {
        self.replicas.iter().map(|entry| self.lock_entry(entry))
    }

    pub fn get_key(&self, epoch: Epoch) -> Result<Arc<ServerKey>, KeyError> {
        let replica = self.lock_schedule(epoch.schedule_id());
        let result = replica.map_or(Err(KeyError::NotStarted(epoch)), |each| each.get_key(epoch));
        // Relays check a replica's health with a request for the last epoch.
        if let Err(KeyError::NotStarted(_)) = result {
            self.check_health()?;
        }
        result
    }

    /// Fails unless it serves the current key of each schedule. A named schedule without any key is left
    /// out, so that adding one stops no replica.
    pub fn check_health(&self) -> Result<(), KeyError> {
        for replica in self.iterate_schedules() {
            let is_named = !replica.schedule().id.is_default();
            match replica.check_keys() {
                Err(KeyError::MissingState | KeyError::Unseeded) if is_named => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// A named schedule that only waits for the peers is left out, so that the others stay usable.
    pub fn get_keys_document(&self) -> Result<KeysDocument, KeyError> {
        let mut document = self.lock().get_keys_document()?;
        for entry in &self.replicas[1..] {
            match self.lock_entry(entry).get_keys_document() {
                Err(KeyError::MissingState | KeyError::Unseeded | KeyError::Unverified(_)) => {}
                result => document.named_schedules.push(result?),
            }
        }
        Ok(document)
    }

    fn lock_entry<'a>(&self, entry: &'a Mutex<Replica>) -> MutexGuard<'a, Replica> {
        let mut replica = entry.lock();
        replica.handle_time(self.clock.read_time());
        replica
    }
}

/// One blocking task runs all ticks until this future is dropped. The calling task also accepts admin
/// connections, and a timer with a task per tick would wake three threads each time.
pub(crate) async fn tick_periodically(replica: &Arc<SharedReplica>) {
    let (replica, (_stop_guard, stop)) = (replica.clone(), mpsc::channel::<()>());
    let task = tokio::task::spawn_blocking(move || {
        while stop.recv_timeout(TICK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            (replica.iterate_schedules()).for_each(Replica::save_state_if_due);
        }
    });
    if let Err(Ok(panic)) = task.await.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}
