//! Transports on loopback with real certificates.

use std::path::Path;
use std::time::Duration;

use asterism_transport::{
    MAX_FRAME_BYTES, MAX_QUEUED_BYTES, TrafficClass, Transport, TransportEvent, TransportOptions,
    format_node_name,
};
use bytes::Bytes;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_authority() -> Authority {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "test authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap()
}

fn create_options(
    directory: &Path,
    node_id: u16,
    issuer: &Authority,
    trusted: &Authority,
) -> TransportOptions {
    let key = KeyPair::generate().unwrap();
    let certificate = CertificateParams::new([format_node_name(node_id)])
        .unwrap()
        .signed_by(&key, issuer)
        .unwrap();
    let write_file = |name: &str, content: String| {
        let path = directory.join(format!("{node_id}-{name}"));
        std::fs::write(&path, content).unwrap();
        path
    };
    TransportOptions {
        node_id,
        listen_address: "127.0.0.1:0".into(),
        ca_certificate_path: write_file("ca", trusted.pem()),
        certificate_path: write_file("certificate", certificate.pem()),
        private_key_path: write_file("key", key.serialize_pem()),
    }
}

async fn start_transport(options: TransportOptions) -> (Transport, mpsc::Receiver<TransportEvent>) {
    let (sender, events) = mpsc::channel(16);
    (Transport::start(options, sender).await.unwrap(), events)
}

async fn receive_event(events: &mut mpsc::Receiver<TransportEvent>) -> TransportEvent {
    tokio::time::timeout(Duration::from_secs(60), events.recv())
        .await
        .unwrap()
        .unwrap()
}

#[tokio::test]
async fn frames_arrive_in_order_until_the_peer_stops() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (sender, mut sender_events) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    assert!(!sender.send_frame(2, TrafficClass::Bulk, vec!["unknown peer".into()]));
    sender.set_peers([(2, receiver.local_address().to_string())].into());
    assert!(!sender.send_frame(
        2,
        TrafficClass::Bulk,
        vec![vec![0; 1 << 20].into(); (MAX_FRAME_BYTES >> 20) + 1]
    ));

    let frames = [1, 70_000, 3, 5 << 20, 2].map(|size| {
        (0..size)
            .map(|index| (index % 251) as u8)
            .collect::<Bytes>()
    });
    assert!(frames.iter().all(|frame| sender.send_frame(
        2,
        TrafficClass::Bulk,
        vec![frame.slice(..1), frame.slice(1..)]
    )));
    for expected in frames {
        let event = receive_event(&mut events).await;
        assert!(matches!(event, TransportEvent::Frame { peer: 1, frame } if frame == expected));
    }
    drop(receiver);
    assert!(matches!(
        receive_event(&mut sender_events).await,
        TransportEvent::Disconnected { peer: 2 }
    ));
}

#[tokio::test]
async fn frame_above_the_size_of_the_queue_arrives_behind_a_small_one() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (sender, _sender_events) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    sender.set_peers([(2, receiver.local_address().to_string())].into());
    let send_frame =
        |size_bytes| sender.send_frame(2, TrafficClass::Transfer, vec![vec![1; size_bytes].into()]);
    let sizes = [1, MAX_QUEUED_BYTES + 1];
    assert_eq!(sizes.map(send_frame), [true; 2]);
    assert!(!send_frame(1), "the queue is full");
    for size_bytes in sizes {
        let event = receive_event(&mut events).await;
        assert!(matches!(event, TransportEvent::Frame { frame, .. } if frame.len() == size_bytes));
    }
    assert!(send_frame(1));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn idle_bulk_connection_has_few_keepalives_and_ends_with_the_control_connection() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (sender, mut sender_events) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    sender.set_peers([(2, proxy.local_addr().unwrap().to_string())].into());
    // Returns the task that forwards the connection, and the count of the receiver's keepalives.
    let mut open_connection = async |class| {
        sender.send_frame(2, class, vec!["frame".into()]);
        let (mut dialer, _) = proxy.accept().await.unwrap();
        let mut upstream = TcpStream::connect(receiver.local_address()).await.unwrap();
        let keepalive_count = watch::Sender::new(0);
        let counter = keepalive_count.clone();
        let task = tokio::spawn(async move {
            let (mut dialer_reader, mut dialer_writer) = dialer.split();
            let (mut upstream_reader, mut upstream_writer) = upstream.split();
            let forward_keepalives = async {
                let mut buffer = [0; 4096];
                while let Ok(size_bytes @ 1..) = upstream_reader.read(&mut buffer).await
                    && dialer_writer.write_all(&buffer[..size_bytes]).await.is_ok()
                {
                    counter.send_modify(|count| *count += 1);
                }
            };
            tokio::select! {
                _ = tokio::io::copy(&mut dialer_reader, &mut upstream_writer) => {}
                () = forward_keepalives => {}
            }
        });
        receive_event(&mut events).await;
        keepalive_count.send_replace(0);
        (task, keepalive_count.subscribe())
    };
    let (bulk_task, bulk_count) = open_connection(TrafficClass::Bulk).await;
    let (control_task, mut control_count) = open_connection(TrafficClass::Control).await;

    // That takes longer than the idle timeout of the control connection.
    control_count.wait_for(|&count| count >= 5).await.unwrap();
    assert!(*bulk_count.borrow() <= 1);
    assert!(sender_events.try_recv().is_err());
    control_task.abort();
    let end = tokio::time::timeout(Duration::from_secs(30), bulk_task).await;
    end.unwrap().unwrap();
}

#[derive(Clone, Copy, PartialEq)]
enum LinkFault {
    None,
    /// A large TLS record ends its connection, as the kernel does after its retransmissions.
    LargePackets,
    NewConnections,
}

/// Forwards whole TLS records from the dialer, until `fault` ends the connection.
async fn forward_records(
    mut dialer: TcpStream,
    mut upstream: TcpStream,
    fault: watch::Receiver<LinkFault>,
) -> std::io::Result<()> {
    let (mut dialer_reader, mut dialer_writer) = dialer.split();
    let (mut upstream_reader, mut upstream_writer) = upstream.split();
    let forward_requests = async {
        loop {
            let mut record = vec![0; 5];
            dialer_reader.read_exact(&mut record).await?;
            record.resize(
                5 + usize::from(u16::from_be_bytes([record[3], record[4]])),
                0,
            );
            dialer_reader.read_exact(&mut record[5..]).await?;
            if record.len() > 9000 && *fault.borrow() == LinkFault::LargePackets {
                return Ok(());
            }
            upstream_writer.write_all(&record).await?;
        }
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut upstream_reader, &mut dialer_writer) => result.map(drop),
    }
}

/// Checks that control frames stop while `fault` blocks the bulk frames, and resume after it.
async fn check_link_fails_as_a_whole(fault: LinkFault) {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    // Without a receiver, the sender's events are dropped.
    let (sender, _) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    sender.set_peers([(2, proxy.local_addr().unwrap().to_string())].into());
    let (fault_sender, current_fault) = watch::channel(LinkFault::None);
    let address = receiver.local_address();
    tokio::spawn(async move {
        while let Ok((dialer, _)) = proxy.accept().await {
            if *current_fault.borrow() != LinkFault::NewConnections {
                let upstream = TcpStream::connect(address).await.unwrap();
                tokio::spawn(forward_records(dialer, upstream, current_fault.clone()));
            }
        }
    });
    let mut wait_for_delivery = async |has_bulk_frames: bool, is_expected: bool| {
        for _ in 0..30 {
            for _ in 0..20 {
                sender.send_frame(2, TrafficClass::Control, vec!["ping".into()]);
                if has_bulk_frames {
                    sender.send_frame(2, TrafficClass::Bulk, vec![vec![1; 20_000].into()]);
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            if (std::iter::from_fn(|| events.try_recv().ok()).count() > 0) == is_expected {
                return;
            }
        }
        panic!("the delivery of frames is not {is_expected}");
    };
    wait_for_delivery(false, true).await;
    fault_sender.send_replace(fault);
    wait_for_delivery(true, false).await;
    fault_sender.send_replace(LinkFault::None);
    wait_for_delivery(false, true).await;
}

#[tokio::test]
async fn link_that_drops_large_packets_delivers_no_small_frame() {
    check_link_fails_as_a_whole(LinkFault::LargePackets).await;
}

#[tokio::test]
async fn link_without_a_bulk_connection_delivers_no_control_frame() {
    check_link_fails_as_a_whole(LinkFault::NewConnections).await;
}

#[tokio::test]
async fn certificate_of_another_authority_is_refused() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (sender, mut sender_events) = start_transport(create_options(
        directory.path(),
        1,
        &create_authority(),
        &authority,
    ))
    .await;
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    sender.set_peers([(2, receiver.local_address().to_string())].into());
    sender.send_frame(2, TrafficClass::Control, vec!["frame".into()]);
    assert!(matches!(
        receive_event(&mut sender_events).await,
        TransportEvent::Disconnected { peer: 2 }
    ));
    assert!(events.try_recv().is_err());
}

#[tokio::test]
async fn certificate_of_another_node_is_refused_at_start() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let options = TransportOptions {
        node_id: 7,
        ..create_options(directory.path(), 1, &authority, &authority)
    };
    let error = Transport::start(options, mpsc::channel(1).0)
        .await
        .err()
        .unwrap();
    assert!(error.to_string().contains("node-7"), "{error}");
}

#[tokio::test]
async fn idle_connections_are_limited_and_exclude_no_peer() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (receiver, mut events) =
        start_transport(create_options(directory.path(), 2, &authority, &authority)).await;
    let mut sockets = Vec::new();
    for _ in 0..300 {
        let socket = tokio::net::TcpStream::connect(receiver.local_address()).await;
        sockets.push(socket.unwrap().into_std().unwrap());
    }
    let (sender, _sender_events) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    sender.set_peers([(2, receiver.local_address().to_string())].into());
    assert!(sender.send_frame(2, TrafficClass::Control, vec!["frame".into()]));
    let event = receive_event(&mut events).await;
    assert!(matches!(event, TransportEvent::Frame { peer: 1, .. }));
    // The listener has accepted the idle connections before the peer's.
    let open_count = (sockets.iter())
        .filter(|socket| socket.peek(&mut [0]).is_err())
        .count();
    assert!(open_count <= 128, "{open_count} connections are open");
}

#[tokio::test]
async fn failed_dial_is_reported_once() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let (sender, mut events) =
        start_transport(create_options(directory.path(), 1, &authority, &authority)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    sender.set_peers([(2, listener.local_addr().unwrap().to_string())].into());
    let mut dial_count = 0;
    while dial_count < 3 {
        sender.send_frame(2, TrafficClass::Bulk, vec!["frame".into()]);
        let connection = tokio::time::timeout(Duration::from_millis(50), listener.accept()).await;
        dial_count += usize::from(connection.is_ok());
    }
    assert!(matches!(
        events.try_recv(),
        Ok(TransportEvent::Disconnected { peer: 2 })
    ));
    assert!(events.try_recv().is_err());
}
