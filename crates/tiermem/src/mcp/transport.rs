//! JSON-RPC over standard input and output, with one message on each line.
//!
//! The transport of the SDK ignores a line that it cannot decode, so the host would wait for its own
//! timeout. This one replies with an error if the line has the ID of a request.

use std::io;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt};
use rmcp::RoleServer;
use rmcp::model::{ClientJsonRpcMessage, ServerJsonRpcMessage};
use rmcp::transport::Transport;
use tokio::io::{AsyncWriteExt, Stdout};
use tokio::sync::{Mutex, mpsc};

use super::exact_json::encode_message;
use super::input::{InputLine, read_line};

pub struct StdioTransport {
    lines: mpsc::Receiver<InputLine>,
    output: Arc<Mutex<Stdout>>,
    /// It outlives a cancelled `receive`, so that the next one completes it.
    pending_reply: Option<BoxFuture<'static, io::Result<()>>>,
}

impl StdioTransport {
    pub fn new() -> Self {
        let (sender, lines) = mpsc::channel(1);
        tokio::task::spawn_blocking(move || {
            let mut input = io::stdin().lock();
            std::iter::from_fn(|| read_line(&mut input))
                .all(|line| sender.blocking_send(line).is_ok())
        });
        Self { lines, output: Arc::new(tokio::io::stdout().into()), pending_reply: None }
    }
}

impl Transport<RoleServer> for StdioTransport {
    type Error = io::Error;

    fn send(
        &mut self,
        message: ServerJsonRpcMessage,
    ) -> impl Future<Output = io::Result<()>> + Send + 'static {
        let output = self.output.clone();
        async move {
            let line = encode_message(&message)? + "\n";
            let mut output = output.lock().await;
            output.write_all(line.as_bytes()).await?;
            output.flush().await
        }
    }

    async fn receive(&mut self) -> Option<ClientJsonRpcMessage> {
        loop {
            if let Some(reply) = &mut self.pending_reply {
                let result = reply.await;
                self.pending_reply = None;
                result.ok()?;
            }
            match self.lines.recv().await? {
                InputLine::Message(message) => return Some(*message),
                InputLine::Refusal(reply) => self.pending_reply = Some(self.send(*reply).boxed()),
                InputLine::Ignored => {}
            }
        }
    }

    async fn close(&mut self) -> io::Result<()> {
        self.output.lock().await.flush().await
    }
}
