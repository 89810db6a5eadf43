//! The transport through a loopback proxy that throttles each connection.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tiermem_storage::Tasks;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::inbound::RESPONSE_BYTES;
use super::tests::bind_listener;
use super::*;
use crate::messages::Lane;

const MIB: usize = 1 << 20;
const CALL_COUNT: usize = 300;

/// Counts the calls that reach the server, and the bytes that pass the proxy.
#[derive(Default)]
struct Counters {
    call_count: AtomicUsize,
    forwarded_bytes: AtomicUsize,
    is_unthrottled: AtomicBool,
}

impl Protocol for Counters {
    type Message = ();
    /// Data, and the size of the response.
    type Request = (Bytes, usize);
    type Response = Bytes;

    fn estimate_response_bytes((_, size): &(Bytes, usize)) -> usize {
        *size
    }
}

impl Handler<Counters> for Counters {
    fn handle_message(&self, (): ()) -> bool {
        true
    }

    async fn handle_request(&self, (_, size): (Bytes, usize)) -> Bytes {
        self.call_count.fetch_add(1, Relaxed);
        vec![0; size].into()
    }
}

/// Copies at most 2.5 MB a second until `is_unthrottled` is set.
async fn forward_bytes(
    mut source: impl AsyncRead + Unpin,
    mut target: impl AsyncWrite + Unpin,
    counters: Arc<Counters>,
) {
    let mut buffer = vec![0; 25_000];
    while let Ok(size @ 1..) = source.read(&mut buffer).await
        && target.write_all(&buffer[..size]).await.is_ok()
    {
        counters.forwarded_bytes.fetch_add(size, Relaxed);
        if !counters.is_unthrottled.load(Relaxed) {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Makes `CALL_COUNT` calls with `request`, and abandons them once 1 MiB and a control call have
/// passed the proxy. It returns after a later call on the same connection.
async fn abandon_calls(request: (Bytes, usize)) -> Arc<Counters> {
    let (counters, tasks) = (Arc::new(Counters::default()), Tasks::default());
    let (listener, server_address) = bind_listener().await;
    Transport::new("server", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        counters.clone(),
    );
    let ((proxy, address), proxy_counters) = (bind_listener().await, counters.clone());
    tokio::spawn(async move {
        loop {
            let caller = proxy.accept().await.unwrap().0.into_split();
            let server = TcpStream::connect(&server_address).await.unwrap().into_split();
            tokio::spawn(forward_bytes(caller.0, server.1, proxy_counters.clone()));
            tokio::spawn(forward_bytes(server.0, caller.1, proxy_counters.clone()));
        }
    });
    let transport = Transport::<Counters>::new("caller", Default::default(), &tasks);
    let calls =
        (0..CALL_COUNT).map(|_| transport.call(&address, Lane::Foreground, request.clone()));
    let control_call = async {
        while counters.forwarded_bytes.load(Relaxed) < MIB {
            sleep(Duration::from_millis(10)).await;
        }
        transport.call(&address, Lane::Control, Default::default()).await.unwrap();
    };
    tokio::select! {
        _ = join_all(calls) => panic!("the bulk calls ended before the control call"),
        () = control_call => {}
    }
    let unthrottle = async {
        let expected_bytes = counters.forwarded_bytes.load(Relaxed) + MIB / 2;
        while counters.forwarded_bytes.load(Relaxed) < expected_bytes {
            sleep(Duration::from_millis(10)).await;
        }
        counters.is_unthrottled.store(true, Relaxed);
        std::future::pending().await
    };
    tokio::select! {
        result = transport.call(&address, Lane::Foreground, (Bytes::new(), 1)) => result.unwrap(),
        response = unthrottle => response,
    };
    counters
}

#[tokio::test]
async fn abandoned_requests_are_not_sent() {
    let counters = abandon_calls((vec![0; MIB].into(), 0)).await;
    let forwarded_bytes = counters.forwarded_bytes.load(Relaxed);
    assert!(forwarded_bytes < 32 * MIB, "forwarded_bytes={forwarded_bytes}");
}

#[tokio::test]
async fn responses_are_bounded_and_abandoned_ones_are_not_sent() {
    let counters = abandon_calls((Bytes::new(), MIB)).await;
    let (call_count, forwarded_bytes) =
        (counters.call_count.load(Relaxed), counters.forwarded_bytes.load(Relaxed));
    println!("call_count={call_count}, forwarded_bytes={forwarded_bytes}");
    assert!(call_count * MIB < RESPONSE_BYTES + 32 * MIB, "call_count={call_count}");
    assert!(forwarded_bytes < 32 * MIB, "forwarded_bytes={forwarded_bytes}");
}
