//! The transport over loopback sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_storage::Tasks;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::connection::exchange_handshake;
use super::*;
use crate::messages::Lane;

struct Echo<const VERSION: u32 = 4>;

impl<const VERSION: u32> Protocol for Echo<VERSION> {
    type Message = u32;
    /// The delay of the response, and the response.
    type Request = (Duration, Bytes);
    type Response = Bytes;

    fn get_versions() -> VersionRange {
        VersionRange::new(VERSION, VERSION)
    }
}

impl Handler<Echo> for mpsc::UnboundedSender<u32> {
    fn handle_message(&self, message: u32) -> bool {
        self.send(message).is_ok()
    }

    async fn handle_request(&self, (delay, data): (Duration, Bytes)) -> Bytes {
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        data
    }
}

pub(super) async fn bind_listener() -> (Arc<TcpListener>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (Arc::new(listener), address)
}

fn start_server(listener: Arc<TcpListener>) -> (Tasks, mpsc::UnboundedReceiver<u32>) {
    let (tasks, (sender, messages)) = (Tasks::default(), mpsc::unbounded_channel());
    Transport::<Echo>::new("server", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        Arc::new(sender),
    );
    (tasks, messages)
}

fn create_transport() -> Transport<Echo> {
    Transport::new("caller", Default::default(), &Tasks::default())
}

async fn call_once(transport: &Transport<Echo>, address: &str) -> Result<Bytes, TransportError> {
    transport.call(address, Lane::Foreground, (Duration::ZERO, Bytes::from("data"))).await
}

#[tokio::test]
async fn calls_are_multiplexed_and_messages_stay_in_order() {
    let (listener, address) = bind_listener().await;
    let (_tasks, mut messages) = start_server(listener);
    let (transport, address) = (&create_transport(), &address);
    let calls = (0..200u8).map(|index| async move {
        let data = Bytes::from(vec![index; if index == 7 { 40 << 20 } else { index.into() }]);
        let request = (Duration::from_millis(200 - u64::from(index)), data.clone());
        assert!(transport.call(address, Lane::Background, request).await.unwrap() == data);
    });
    (0..1000).for_each(|message| transport.send(address, Lane::Raft, &message));
    futures::future::join_all(calls).await;
    for expected in 0..1000 {
        assert_eq!(messages.recv().await, Some(expected));
    }
}

struct Messages;

impl Protocol for Messages {
    /// The sender, its sequence number, and data.
    type Message = (usize, usize, Bytes);
    type Request = ();
    type Response = ();
}

impl Handler<Messages> for mpsc::UnboundedSender<(usize, usize, Bytes)> {
    fn handle_message(&self, message: (usize, usize, Bytes)) -> bool {
        self.send(message).is_ok()
    }

    async fn handle_request(&self, (): ()) {}
}

#[tokio::test]
async fn direct_partial_and_queued_writes_keep_the_order_of_each_sender() {
    const MESSAGE_COUNT: usize = 120;
    let create_data = |index: usize| {
        let sizes = if index < 100 { [9, 200_000] } else { [9, 300_000] };
        Bytes::from(vec![index as u8; sizes[index % 2]])
    };
    let (listener, address) = bind_listener().await;
    let (tasks, (sender, mut messages)) =
        (Tasks::default(), mpsc::unbounded_channel::<(_, _, _)>());
    Transport::<Messages>::new("server", Default::default(), &tasks).serve_peers(
        listener,
        Default::default(),
        Arc::new(sender),
    );
    let transport = Transport::<Messages>::new("caller", Default::default(), &tasks);
    transport.call(&address, Lane::Raft, ()).await.unwrap();
    let send_messages = |sender| {
        for index in 0..MESSAGE_COUNT {
            transport.send(&address, Lane::Raft, &(sender, index, create_data(index)));
        }
    };
    // The server cannot read meanwhile, so the socket fills within a frame.
    send_messages(0);
    let mut next_indexes = [0; 2];
    while next_indexes != [MESSAGE_COUNT; 2] {
        let (sender, index, data) = messages.recv().await.unwrap();
        assert_eq!(index, next_indexes[sender]);
        assert!(data == create_data(index), "index={index}");
        next_indexes[sender] += 1;
        if (sender, index) == (0, MESSAGE_COUNT / 2) {
            send_messages(1);
        }
    }
}

#[tokio::test]
async fn call_outlasts_the_inactivity_limit() {
    let (listener, address) = bind_listener().await;
    let _server = start_server(listener);
    let request = (Duration::from_millis(2500), Bytes::new());
    create_transport().call(&address, Lane::Foreground, request).await.unwrap();
}

#[tokio::test]
async fn stopped_peer_fails_pending_calls_and_is_reached_after_a_restart() {
    let (listener, address) = bind_listener().await;
    let (tasks, _) = start_server(listener.clone());
    let transport = create_transport();
    let pending =
        transport.call(&address, Lane::Foreground, (Duration::from_secs(600), Bytes::new()));
    let (result, ()) = tokio::join!(biased; pending, async {
        call_once(&transport, &address).await.unwrap();
        tasks.stop();
    });
    assert!(result.unwrap_err().to_string().contains(&address));
    let _server = start_server(listener);
    call_once(&transport, &address).await.unwrap();
}

#[tokio::test]
async fn unresponsive_connection_is_replaced() {
    let (listener, address) = bind_listener().await;
    let transport = create_transport();
    let (result, _open_stream) = tokio::join!(call_once(&transport, &address), async {
        let (mut stream, _) = listener.accept().await.unwrap();
        exchange_handshake(&mut stream, VersionRange::new(4, 4), "server").await.unwrap();
        stream
    });
    assert!(result.unwrap_err().to_string().contains("no data for 1.5s"));
    let _server = start_server(listener);
    call_once(&transport, &address).await.unwrap();
}

#[tokio::test]
async fn other_version_is_refused_with_both_versions() {
    let (listener, address) = bind_listener().await;
    let _server = start_server(listener);
    let transport = Transport::<Echo<5>>::new("caller", Default::default(), &Tasks::default());
    let error = transport.call(&address, Lane::Raft, Default::default()).await.unwrap_err();
    let expected = "node server has peer protocol version 4, but node caller has version 5";
    assert!(error.to_string().contains(expected), "{error}");
}

#[tokio::test]
async fn malformed_input_closes_only_its_connection() {
    let (listener, address) = bind_listener().await;
    let _server = start_server(listener);
    let mut unknown_frame = [9; 13];
    super::framing::Framing::Checksummed.write_header(&mut unknown_frame[..12], &[9]);
    let cases: [(bool, &[u8]); 3] =
        [(false, b"GET / HTTP/1.1\r\n\r\n"), (true, &[0xFF; 12]), (true, &unknown_frame)];
    for (has_handshake, bytes) in cases {
        let mut stream = TcpStream::connect(&address).await.unwrap();
        if has_handshake {
            exchange_handshake(&mut stream, VersionRange::new(4, 4), "caller").await.unwrap();
        }
        stream.write_all(bytes).await.unwrap();
        // It returns at the end of the stream or at a reset.
        let _ = stream.read_to_end(&mut Vec::new()).await;
        call_once(&create_transport(), &address).await.unwrap();
    }
}
