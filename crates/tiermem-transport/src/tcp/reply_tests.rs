//! Replies over the connection of a message.

use std::sync::Arc;
use std::time::Duration;

use tiermem_storage::Tasks;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use super::tests::bind_listener;
use super::*;
use crate::messages::{Lane, hash_address};

struct Numbers<const VERSION: u32>;

impl<const VERSION: u32> Protocol for Numbers<VERSION> {
    /// The address of the sender, and a number. A handler refuses 0.
    type Message = (String, u32);
    type Request = ();
    type Response = ();

    fn get_versions() -> VersionRange {
        VersionRange::new(7, VERSION)
    }

    fn find_origin((address, _): &Self::Message) -> Option<MessageOrigin> {
        Some(MessageOrigin { address_hash: hash_address(address), lane: Lane::Raft })
    }
}

impl<const VERSION: u32> Handler<Numbers<VERSION>> for mpsc::UnboundedSender<u32> {
    fn handle_message(&self, (_, number): (String, u32)) -> bool {
        self.send(number).is_ok() && number != 0
    }

    async fn handle_request(&self, (): ()) {}
}

struct Node<const VERSION: u32> {
    transport: Transport<Numbers<VERSION>>,
    address: String,
    numbers: mpsc::UnboundedReceiver<u32>,
    tasks: Tasks,
}

impl<const VERSION: u32> Node<VERSION> {
    async fn start() -> Self {
        let (listener, address) = bind_listener().await;
        Self::start_with_listener(listener, address)
    }

    fn start_with_listener(listener: Arc<TcpListener>, address: String) -> Self {
        let (tasks, (sender, numbers)) = (Tasks::default(), mpsc::unbounded_channel::<u32>());
        let transport = Transport::new("node", Default::default(), &tasks);
        transport.serve_peers(listener, Default::default(), Arc::new(sender));
        Self { transport, address, numbers, tasks }
    }
}

/// Returns whether the reply to `number` arrives over its connection, or else at the address that it names.
async fn has_reply_path<const VERSION: u32>(
    caller: &mut Node<VERSION>,
    callee: &mut Node<8>,
    named: &mut Node<8>,
    number: u32,
) -> bool {
    caller.transport.send(&callee.address, Lane::Raft, &(named.address.clone(), number));
    assert_eq!(callee.numbers.recv().await, Some(number));
    callee.transport.send_reply(&named.address, Lane::Raft, &(callee.address.clone(), 1));
    tokio::select! {
        _ = caller.numbers.recv() => true,
        _ = named.numbers.recv() => false,
    }
}

#[tokio::test]
async fn reply_uses_the_connection_of_an_accepted_message_of_version_8() {
    let (callee, named) = (&mut Node::start().await, &mut Node::start().await);
    assert!(!has_reply_path(&mut Node::<7>::start().await, callee, named, 1).await);
    assert!(!has_reply_path(&mut Node::<8>::start().await, callee, named, 0).await);
    // The second caller replaces the connection of the first, as after a restart.
    for _ in 0..2 {
        assert!(has_reply_path(&mut Node::<8>::start().await, callee, named, 1).await);
    }
}

#[tokio::test]
async fn reply_avoids_the_connection_of_a_peer_that_was_unreachable() {
    let (caller, callee) = (&mut Node::<8>::start().await, &mut Node::start().await);
    let (listener, address) = bind_listener().await;
    let close_connection = async { drop(listener.accept().await.unwrap()) };
    let (result, ()) =
        tokio::join!(callee.transport.call(&address, Lane::Control, ()), close_connection);
    result.unwrap_err();
    // A message within the backoff would be dropped.
    tokio::time::sleep(2 * outbound::RECONNECT_BACKOFF).await;
    let named = &mut Node::start_with_listener(listener, address);
    assert!(!has_reply_path(caller, callee, named, 1).await);
    assert!(has_reply_path(caller, callee, named, 1).await);
}

/// SERVER-50.
#[tokio::test]
async fn connection_that_carries_only_messages_is_not_closed_as_idle() {
    let (caller, mut callee) = (Node::<8>::start().await, Node::<8>::start().await);
    let (proxy, address) = bind_listener().await;
    let callee_address = callee.address.clone();
    caller.tasks.spawn(async move {
        let (mut first, _) = proxy.accept().await.unwrap();
        let mut second = tokio::net::TcpStream::connect(callee_address).await.unwrap();
        drop(proxy);
        let _ = tokio::io::copy_bidirectional(&mut first, &mut second).await;
    });
    for number in 1..=200 {
        caller.transport.send(&address, Lane::Raft, &(String::new(), number));
        let receipt = tokio::time::timeout(Duration::from_secs(60), callee.numbers.recv());
        assert_eq!(receipt.await, Ok(Some(number)));
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
    }
}
