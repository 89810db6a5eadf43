//! Suspends a task of a node at a failpoint, so that a scenario can act at exactly that step.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tiermem_proto::fault;
use tiermem_verify::simulation::Cluster;
use tokio::sync::oneshot;

const HIT_TIMEOUT: Duration = Duration::from_secs(60);

struct Request {
    name: String,
    machine: Option<usize>,
    hit_sender: oneshot::Sender<Hit>,
}

/// The breakpoints that no task has reached yet.
pub struct Breakpoints(Rc<RefCell<Vec<Request>>>);

/// Suspends the first task that reaches its failpoint.
pub struct Breakpoint {
    name: String,
    hit_receiver: oneshot::Receiver<Hit>,
}

/// A suspended task. It resumes when this is dropped.
pub struct Hit {
    /// The index of the machine on which the task runs.
    pub machine: usize,
    _resume_sender: oneshot::Sender<()>,
}

impl Breakpoints {
    /// Becomes the failpoint handler of this thread.
    pub fn install(cluster: Arc<Cluster>) -> Self {
        let requests = Rc::new(RefCell::new(Vec::<Request>::new()));
        let shared_requests = requests.clone();
        fault::set_failpoint_handler(Some(Box::new(move |node, name| {
            let machine = cluster.find_machine(node)?.index;
            let mut requests = shared_requests.borrow_mut();
            let position = requests.iter().position(|request| {
                request.name == name && request.machine.is_none_or(|index| index == machine)
            })?;
            let (_resume_sender, resume_receiver) = oneshot::channel();
            let _ = requests.remove(position).hit_sender.send(Hit { machine, _resume_sender });
            Some(Box::pin(async move { resume_receiver.await.unwrap_or_default() }))
        })));
        Self(requests)
    }

    /// Sets a breakpoint at the failpoint `name` of any machine.
    pub fn set(&self, name: &str) -> Breakpoint {
        self.set_on_machine(name, None)
    }

    /// Sets a breakpoint at the failpoint `name` of `machine`, or of any.
    pub fn set_on_machine(&self, name: &str, machine: Option<usize>) -> Breakpoint {
        let (hit_sender, hit_receiver) = oneshot::channel();
        self.0.borrow_mut().push(Request { name: name.to_owned(), machine, hit_sender });
        Breakpoint { name: name.to_owned(), hit_receiver }
    }
}

impl Breakpoint {
    /// Returns at the simulated instant at which a task is suspended, and fails if none is.
    pub async fn wait_for_hit(self) -> Result<Hit> {
        let hit = tokio::time::timeout(HIT_TIMEOUT, self.hit_receiver).await;
        Ok(hit.with_context(|| format!("the failpoint {} was not reached", self.name))??)
    }
}
