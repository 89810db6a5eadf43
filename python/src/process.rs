//! State that does not survive `fork`: a child has the memory of the runtime but not its threads.

use pyo3::prelude::*;
use tiermem_client::locks::Mutex;
use tokio::runtime::{Builder, Handle};

/// A value that only the process that created it may use. A forked child leaks it, because its
/// destructor could wait for a lock that a thread of the parent held.
pub struct ProcessLocal<T> {
    process_id: u32,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { process_id: std::process::id(), value: Some(value) }
    }

    /// Returns `None` in a forked child.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process_id == std::process::id())
    }

    /// Returns `None` in a forked child.
    pub fn into_inner(mut self) -> Option<T> {
        self.value.take_if(|_| self.process_id == std::process::id())
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.value.is_some() && self.process_id != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

/// Returns the runtime of this process. Holding the GIL excludes a concurrent `os.fork`.
///
/// It has one thread, which only moves bytes. A second would double the context switches of a small call.
pub fn get_runtime(_: Python<'_>) -> PyResult<&'static Handle> {
    static HANDLE: Mutex<Option<ProcessLocal<&'static Handle>>> = Mutex::new(None);
    let mut slot = HANDLE.lock();
    if let Some(handle) = slot.as_ref().and_then(ProcessLocal::get) {
        return Ok(handle);
    }
    let runtime = Builder::new_current_thread().thread_name("tiermem").enable_all().build()?;
    let handle = Box::leak(Box::new(runtime.handle().clone()));
    let run_tasks = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("tiermem".into()).spawn(run_tasks)?;
    *slot = Some(ProcessLocal::new(handle));
    Ok(handle)
}
