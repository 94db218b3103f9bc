//! The heap memory of idle connections. It has its own process, because it counts every allocation.

use std::alloc::{GlobalAlloc, Layout, System};
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use asterism_http::{Listener, ListenerConfig, OCTET_STREAM, Request, build_response, service_fn};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const RESPONSE_BYTES: usize = 1 << 20;
const CONNECTION_COUNT: usize = 50;

struct CountingAllocator(AtomicUsize);

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator(AtomicUsize::new(0));

// SAFETY: Each call is passed to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.fetch_add(layout.size(), Relaxed);
        // SAFETY: The caller has the same obligations.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.0.fetch_sub(layout.size(), Relaxed);
        // SAFETY: The caller has the same obligations.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[tokio::test]
async fn idle_connection_keeps_no_copy_of_its_response() {
    let listener = Listener::bind(&ListenerConfig::new("127.0.0.1:0")).unwrap();
    let address = listener.local_address();
    let service = service_fn(|_: Request| async {
        Ok::<_, Infallible>(build_response(OCTET_STREAM, vec![0; RESPONSE_BYTES]))
    });
    tokio::spawn(listener.serve(move |_| service, Default::default()));
    let (mut streams, mut buffer) = (Vec::new(), vec![0; RESPONSE_BYTES]);
    let initial_bytes = ALLOCATOR.0.load(Relaxed);
    for _ in 0..CONNECTION_COUNT {
        let mut stream = TcpStream::connect(address).await.unwrap();
        (stream.write_all(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n").await).unwrap();
        stream.read_exact(&mut buffer).await.unwrap();
        streams.push(stream);
    }
    let connection_bytes = (ALLOCATOR.0.load(Relaxed) - initial_bytes) / CONNECTION_COUNT;
    assert!(connection_bytes < 64 << 10, "{connection_bytes} bytes");
}
