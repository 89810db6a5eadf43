//! Connections that change bytes, or that reach the wrong node.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tiermem_storage::Tasks;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::connection::exchange_handshake;
use super::framing::Framing;
use super::tests::bind_listener;
use super::*;
use crate::messages::Lane;

const TIMEOUT: Duration = Duration::from_secs(30);

struct Numbers;

impl Protocol for Numbers {
    type Message = u8;
    type Request = ();
    type Response = ();
}

impl Handler<Numbers> for mpsc::UnboundedSender<u8> {
    fn handle_message(&self, message: u8) -> bool {
        self.send(message).unwrap();
        true
    }

    async fn handle_request(&self, (): ()) {}
}

/// Sends `bytes` as a node, and returns the delivered messages.
async fn deliver_bytes(bytes: &[u8]) -> Vec<u8> {
    let ((listener, address), (sender, mut receiver)) =
        (bind_listener().await, mpsc::unbounded_channel());
    let tasks = Tasks::default();
    Transport::<Numbers>::new("server", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        Arc::new(sender),
    );
    let mut stream = TcpStream::connect(address).await.unwrap();
    exchange_handshake(&mut stream, Numbers::get_versions(), "caller").await.unwrap();
    stream.write_all(bytes).await.unwrap();
    let _ = stream.shutdown().await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
    std::iter::from_fn(|| receiver.try_recv().ok()).collect()
}

#[tokio::test]
async fn changed_frame_closes_the_connection() {
    let mut frame = [&[0; 12][..], &[0, 42]].concat();
    Framing::Checksummed.write_header(&mut frame[..12], &[0, 42]);
    let mut bytes = frame.repeat(3);
    assert_eq!(deliver_bytes(&bytes).await, [42; 3]);
    bytes[2 * frame.len() - 1] ^= 1;
    assert_eq!(deliver_bytes(&bytes).await, [42]);
}

/// Answers each call after this delay.
struct DelayedHandler(Duration);

impl Handler<Numbers> for DelayedHandler {
    fn handle_message(&self, _: u8) -> bool {
        true
    }

    async fn handle_request(&self, (): ()) {
        tokio::time::sleep(self.0).await;
    }
}

/// Starts a call every 20 ms, until the first connection has ended and a second one has arrived.
async fn call_until_reconnection(response_delay: Duration) {
    let ((listener, server_address), (proxy, address)) =
        (bind_listener().await, bind_listener().await);
    let (tasks, handler) = (Tasks::default(), Arc::new(DelayedHandler(response_delay)));
    Transport::<Numbers>::new("server", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        handler,
    );
    let transport = Transport::<Numbers>::new("caller", Default::default(), &tasks);
    let send_calls = stream::repeat(())
        .then(|()| tokio::time::sleep(Duration::from_millis(20)))
        .for_each_concurrent(None, |()| transport.call(&address, Lane::Discovery, ()).map(drop));
    let wait_for_second_connection = async {
        let (mut caller, _) = proxy.accept().await.unwrap();
        let mut server = TcpStream::connect(server_address).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut caller, &mut server).await;
        proxy.accept().await.unwrap()
    };
    tokio::select! {
        result = timeout(TIMEOUT, wait_for_second_connection) => drop(result.unwrap()),
        () = send_calls => {}
    }
}

#[tokio::test]
async fn calls_without_a_recipient_get_a_new_connection_while_they_continue() {
    call_until_reconnection(Duration::ZERO).await;
}

#[tokio::test]
async fn calls_without_a_recipient_get_a_new_connection_while_they_overlap() {
    call_until_reconnection(Duration::from_millis(200)).await;
}
