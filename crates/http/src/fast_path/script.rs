//! Runs arbitrary bytes as a script of several clients, for the `http_connection` fuzz target and a
//! seeded test. The clients split, pipeline, damage and abandon their requests.
//!
//! Each response must belong to its request, a correct client must get all of its responses, and no
//! connection may stay open. Socket pairs deliver at once, so no result depends on time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{Semaphore, watch};
use tokio::task::yield_now;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::{FastPath, FastPathHandler, FastPathRequest, SharedResponse};
use crate::connection::{ConnectionContext, ConnectionService, ListenerState};
use crate::{Connection, Request, Response, ServerLimits, build_response, service_fn};

const CLIENT_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 200;
/// A server that does nothing in this many turns of the runtime has nothing left to do.
const MAX_IDLE_TURN_COUNT: usize = 16;
/// More than the buffer of a socket pair.
const LARGE_RESPONSE_BYTES: usize = 300_000;

/// Panics if the server misbehaves. `certificate` is for the name `a`, and both are in DER.
pub fn run_connection_script(script: &[u8], certificate: &[u8], private_key: &[u8]) {
    let certificate = CertificateDer::from(certificate.to_vec());
    let private_key = PrivatePkcs8KeyDer::from(private_key.to_vec()).into();
    let config = crate::tls::build_config(vec![certificate.clone()], private_key).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate).unwrap();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build().unwrap().block_on(async {
        let server = Server::start(Arc::new(config).into(), roots);
        let mut clients = [const { None::<Client> }; CLIENT_COUNT];
        let steps = script.as_chunks().0.iter().take(MAX_STEP_COUNT);
        for (step_index, &[operation, argument]) in steps.enumerate() {
            let slot = &mut clients[usize::from(operation) % CLIENT_COUNT];
            let client = slot.get_or_insert_with(|| server.connect_client(argument));
            let size_bytes = usize::from(argument).pow(2) * 9 / 8;
            match usize::from(operation) / CLIENT_COUNT {
                0..12 => client.queue_request(step_index, argument, size_bytes),
                12..20 => drop(client.exchange_bytes(argument.into())),
                20..40 => drop(client.exchange_bytes(size_bytes)),
                40..56 => yield_now().await,
                56..60 => server.resume.send_replace(()),
                // rustls does not permit a second alert, which a second fault could cause.
                60..=62 if client.is_faulty => {}
                60 => client.damage_output(argument),
                61 => client.update_keys(),
                62 => client.close_output(argument % 2 == 0),
                _ => *slot = None,
            }
        }
        let mut idle_turn_count = 0;
        while idle_turn_count < MAX_IDLE_TURN_COUNT {
            idle_turn_count += 1;
            for client in clients.iter_mut().flatten() {
                if client.exchange_bytes(usize::MAX) {
                    idle_turn_count = 0;
                }
            }
            server.resume.send_replace(());
            yield_now().await;
        }
        for client in clients.into_iter().flatten() {
            assert!(
                client.is_faulty || client.expected_bodies.is_empty(),
                "a response is missing"
            );
        }
        for _ in 0..MAX_STEP_COUNT {
            server.resume.send_replace(());
            yield_now().await;
        }
        assert_eq!(server.state.metrics.open_connections.get(), 0);
    });
}

struct Server {
    state: Arc<ListenerState>,
    queue: UnboundedSender<Connection>,
    acceptor: TlsAcceptor,
    roots: RootCertStore,
    /// Ends the wait of the requests that are paused.
    resume: watch::Sender<()>,
}

impl Server {
    fn start(acceptor: TlsAcceptor, roots: RootCertStore) -> Self {
        let timeout = Duration::from_secs(3600);
        let limits = ServerLimits {
            header_timeout: timeout,
            body_timeout: timeout,
            idle_timeout: timeout,
            ..ServerLimits::default()
        };
        let (queue, connections) = unbounded_channel();
        let fast_path = FastPath::new(Handler(queue.clone()), limits).unwrap();
        tokio::spawn(fast_path.serve_connections(connections, CancellationToken::new()));
        Self {
            state: ListenerState::new(limits, Default::default()),
            queue,
            acceptor,
            roots,
            resume: watch::Sender::default(),
        }
    }

    /// `options` selects the TLS version or none, and whether the connection migrates.
    fn connect_client(&self, options: u8) -> Client {
        let (socket, server_socket) = UnixStream::pair().unwrap();
        for socket in [&socket, &server_socket] {
            socket.set_nonblocking(true).unwrap();
        }
        let version = [None, Some(&TLS12), Some(&TLS13), Some(&TLS13)][usize::from(options % 4)];
        let session = version.map(|version| {
            let provider = rustls::crypto::aws_lc_rs::default_provider();
            let builder = ClientConfig::builder_with_provider(provider.into());
            let config = (builder.with_protocol_versions(&[version]).unwrap())
                .with_root_certificates(self.roots.clone())
                .with_no_client_auth();
            let mut session =
                ClientConnection::new(config.into(), "a".try_into().unwrap()).unwrap();
            session.set_buffer_limit(None);
            session
        });
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let context = ConnectionContext::new(self.state.clone(), &Default::default(), permit);
        let accepted = (
            OwnedFd::from(server_socket).into(),
            (Ipv4Addr::LOCALHOST, 0).into(),
        );
        let acceptor = version.map(|_| self.acceptor.clone());
        let mut connection = Connection::new(accepted, 0, acceptor, context);
        let resume = self.resume.clone();
        let service: ConnectionService =
            Arc::new(move |request| handle_request(request, resume.subscribe()).boxed());
        connection.set_service(service, (options / 4).into());
        self.queue.send(connection).ok().unwrap();
        Client {
            socket,
            session,
            output: Vec::new(),
            input: Vec::new(),
            expected_bodies: VecDeque::new(),
            is_faulty: false,
        }
    }
}

async fn handle_request(request: Request, mut resume: watch::Receiver<()>) -> Response {
    let path = request.uri().path().to_owned();
    let Ok(body) = request.into_body().read_to_end(1 << 20).await else {
        return Response::default();
    };
    if path.starts_with("/paused") {
        resume.changed().await.unwrap();
    }
    build_response("text/plain", format_response_body(&path, &body))
}

fn format_response_body(path: &str, request_body: &[u8]) -> Vec<u8> {
    let padding_bytes = usize::from(path.starts_with("/large")) * LARGE_RESPONSE_BYTES;
    [path.as_bytes(), request_body, &vec![0; padding_bytes]].concat()
}

struct Handler(UnboundedSender<Connection>);

impl FastPathHandler for Handler {
    const BATCH_PATH: Option<&str> = Some("/batch");

    fn handle_requests(&mut self, requests: &[FastPathRequest<'_>]) -> Vec<SharedResponse> {
        Vec::from_iter(requests.iter().enumerate().map(|(index, request)| {
            let body = format_response_body("/batch", request.body);
            SharedResponse {
                request_indexes: vec![index],
                response: yield_now()
                    .map(|()| build_response("text/plain", body))
                    .boxed(),
            }
        }))
    }

    fn should_migrate(&self, connection: &Connection) -> bool {
        connection.task_number() % 2 == 1
    }

    fn take_connection(&self, connection: Connection) {
        if connection.supports_fast_path() {
            return drop(self.0.send(connection));
        }
        let service = connection.service().unwrap().clone();
        let service = service_fn(move |request| service(request).map(Ok::<_, Infallible>));
        tokio::spawn(connection.serve(service));
    }
}

struct Client {
    socket: UnixStream,
    session: Option<ClientConnection>,
    /// The bytes that wait for the socket.
    output: Vec<u8>,
    /// The plaintext of an incomplete response.
    input: Vec<u8>,
    expected_bodies: VecDeque<Vec<u8>>,
    /// Whether the server may leave requests unanswered.
    is_faulty: bool,
}

impl Client {
    fn queue_request(&mut self, request_id: usize, options: u8, size_bytes: usize) {
        let (method, path, size_bytes) = match options % 8 {
            0 => ("GET", format!("/{request_id}"), 0),
            1 => ("GET", format!("/large/{request_id}"), 0),
            2 | 3 => ("POST", format!("/paused/{request_id}"), size_bytes),
            4 => ("POST", "/batch".to_owned(), size_bytes / 6),
            _ => ("POST", format!("/{request_id}"), size_bytes),
        };
        let body = Vec::from_iter((0..size_bytes).map(|index| (request_id + index / 7) as u8));
        let head =
            format!("{method} {path} HTTP/1.1\r\nhost: a\r\ncontent-length: {size_bytes}\r\n\r\n");
        let request = [head.as_bytes(), &body].concat();
        match &mut self.session {
            Some(session) => {
                assert!(session.writer().write_all(&request).is_ok() || self.is_faulty)
            }
            None => self.output.extend(request),
        }
        (self.expected_bodies).push_back(format_response_body(&path, &body));
    }

    /// Writes and reads at most `max_bytes` each. Returns whether any byte has moved.
    fn exchange_bytes(&mut self, max_bytes: usize) -> bool {
        self.collect_records();
        let size_bytes = max_bytes.min(self.output.len());
        let written_bytes = self.socket.write(&self.output[..size_bytes]).unwrap_or(0);
        self.output.drain(..written_bytes);
        let mut received = Vec::new();
        let _ = (&self.socket)
            .take(max_bytes as u64)
            .read_to_end(&mut received);
        let mut unread = &received[..];
        match &mut self.session {
            None => self.input.extend(unread),
            Some(session) => {
                while !unread.is_empty() && session.read_tls(&mut unread).is_ok_and(|size| size > 0)
                {
                    if let Err(error) = session.process_new_packets() {
                        assert!(self.is_faulty, "{error}");
                        let _ = self.socket.shutdown(Shutdown::Read);
                        while self.socket.read(&mut [0; 4096]).is_ok_and(|size| size > 0) {}
                        break;
                    }
                    let _ = session.reader().read_to_end(&mut self.input);
                }
            }
        }
        while let Some(body) = self.take_response_body() {
            let expected_body = self.expected_bodies.pop_front().unwrap();
            assert!(
                body == expected_body || self.is_faulty && body.is_empty(),
                "a response is wrong"
            );
        }
        written_bytes + received.len() > 0
    }

    fn take_response_body(&mut self) -> Option<Vec<u8>> {
        let mut headers = [httparse::EMPTY_HEADER; 8];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(offset) = head.parse(&self.input).unwrap() else {
            return None;
        };
        let length = (head.headers.iter()).find(|header| header.name == "content-length");
        let size_bytes: usize = str::from_utf8(length.unwrap().value)
            .unwrap()
            .parse()
            .unwrap();
        let body = self.input.get(offset..offset + size_bytes)?.to_vec();
        self.input.drain(..offset + size_bytes);
        Some(body)
    }

    fn collect_records(&mut self) {
        while let Some(session) = self
            .session
            .as_mut()
            .filter(|session| session.wants_write())
        {
            session.write_tls(&mut self.output).unwrap();
        }
    }

    /// Without TLS, a damaged request could be another valid one.
    fn damage_output(&mut self, index: u8) {
        self.collect_records();
        if let (Some(_), Some(byte)) = (&self.session, self.output.get_mut(usize::from(index))) {
            (*byte, self.is_faulty) = (!*byte, true);
        }
    }

    fn update_keys(&mut self) {
        // This fails during the handshake, and with TLS 1.2.
        let _ = self
            .session
            .as_mut()
            .map(|session| session.refresh_traffic_keys());
    }

    fn close_output(&mut self, sends_close_notify: bool) {
        self.is_faulty = true;
        match self.session.as_mut().filter(|_| sends_close_notify) {
            Some(session) => session.send_close_notify(),
            None => drop(self.socket.shutdown(Shutdown::Write)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn random_scripts_get_the_right_responses() {
        let identity = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
        let private_key = identity.signing_key.serialize_der();
        for seed in 0..200 {
            println!("seed={seed}");
            let script: [u8; 300] = StdRng::seed_from_u64(seed).random();
            super::run_connection_script(&script, identity.cert.der(), &private_key);
        }
    }
}
