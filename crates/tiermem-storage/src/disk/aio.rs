//! Small reads through Linux AIO, which need no hand-off to a blocking thread.
//!
//! The calling task submits a request with `RWF_NOWAIT`, so the kernel declines one that would wait
//! for a lock or for the queue of the device. The caller then repeats
//! it on a blocking thread. `journal/design/disk-path.md` has the comparison with io_uring. There are no
//! writes, because their submission blocks on a frozen file system in spite of `RWF_NOWAIT`.
//!
//! Invariant: `Context::requests` owns the buffer of a request until the kernel has completed it,
//! also if the future of its caller is dropped.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{c_long, c_ulong};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::ReadWriteFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::aligned::AlignedBuffer;

/// The completions that one system call collects.
const EVENT_BATCH_LENGTH: usize = 32;

const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

/// `struct iocb` of the kernel, which the `libc` crate lacks for musl.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    request_key: u64,
    #[cfg(target_endian = "little")]
    kernel_key: u32,
    read_write_flags: u32,
    #[cfg(target_endian = "big")]
    kernel_key: u32,
    opcode: u16,
    priority: i16,
    file_descriptor: i32,
    buffer_address: u64,
    length: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    event_descriptor: i32,
}

/// `struct io_event` of the kernel.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct CompletionEvent {
    request_key: u64,
    control_block_address: u64,
    /// The transferred bytes, or a negated `errno`.
    result: i64,
    secondary_result: i64,
}

struct Request {
    buffer: AlignedBuffer,
    reply: oneshot::Sender<(i64, AlignedBuffer)>,
}

struct Context {
    id: c_ulong,
    /// The requests in flight, by the address of their buffer.
    requests: Mutex<BTreeMap<u64, Request>>,
}

/// A task that collects completions on one runtime. With one for each runtime, a completion wakes only
/// a thread that can continue its request.
struct Collector {
    runtime_id: runtime::Id,
    /// The kernel increments it for each completed request of the runtime.
    event_descriptor: OwnedFd,
    _task: AbortOnDropHandle<()>,
}

impl Collector {
    fn spawn(runtime: &Handle, context: Arc<Context>) -> io::Result<Self> {
        let event_descriptor = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let polled_descriptor = event_descriptor.as_fd().try_clone_to_owned()?;
        // SAFETY: the `AsyncFd` owns the descriptor.
        let readiness =
            unsafe { AsyncFd::register_with_interest(polled_descriptor, Interest::READABLE) }?;
        let task = runtime.spawn(async move {
            // Each increment is an edge for epoll, so the 64-bit counter is never read or reset.
            while let Ok(mut guard) = readiness.readable().await {
                guard.clear_ready();
                while context.collect_completions() == EVENT_BATCH_LENGTH {}
            }
        });
        Ok(Self { runtime_id: runtime.id(), event_descriptor, _task: AbortOnDropHandle::new(task) })
    }
}

/// An AIO context, and the tasks that collect its completions.
pub(super) struct AioQueue {
    context: Arc<Context>,
    collectors: Mutex<Vec<Collector>>,
}

impl AioQueue {
    /// Creates a queue for `depth` requests in flight. Fails where the kernel lacks or forbids AIO. All
    /// processes share the limit `fs.aio-max-nr`, 65,536.
    pub fn create(depth: c_long) -> io::Result<Self> {
        let mut id: c_ulong = 0;
        // SAFETY: `id` is a writable `aio_context_t`.
        if unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut id) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let context = Arc::new(Context { id, requests: Mutex::default() });
        Ok(Self { context, collectors: Mutex::default() })
    }

    /// Returns the descriptor that wakes the collector of the current runtime, which it starts if necessary.
    fn get_event_descriptor(&self) -> io::Result<RawFd> {
        let (runtime, mut collectors) = (Handle::current(), self.collectors.lock());
        if let Some(collector) = collectors.iter().find(|known| known.runtime_id == runtime.id()) {
            return Ok(collector.event_descriptor.as_raw_fd());
        }
        let collector = Collector::spawn(&runtime, self.context.clone())?;
        let event_descriptor = collector.event_descriptor.as_raw_fd();
        collectors.push(collector);
        Ok(event_descriptor)
    }

    /// Blocks until no request is in flight.
    pub fn wait_for_requests(&self) {
        while !self.context.requests.lock().is_empty() {
            std::thread::sleep(std::time::Duration::from_millis(1));
            self.context.collect_completions();
        }
    }

    /// Fills `buffer` from `offset`. Returns `None` if the request was declined or is incomplete.
    pub async fn read_blocks(
        &self,
        file: &File,
        offset: u64,
        mut buffer: AlignedBuffer,
    ) -> io::Result<Option<AlignedBuffer>> {
        let Ok(event_descriptor) = self.get_event_descriptor() else { return Ok(None) };
        let Context { id, requests } = &*self.context;
        let address = buffer.as_mut_ptr().expose_provenance() as u64;
        let mut block = ControlBlock {
            request_key: address,
            read_write_flags: ReadWriteFlags::NOWAIT.bits(),
            opcode: IOCB_CMD_PREAD,
            file_descriptor: file.as_raw_fd(),
            buffer_address: address,
            length: buffer.len() as u64,
            offset,
            flags: IOCB_FLAG_RESFD,
            event_descriptor,
            ..ControlBlock::default()
        };

        let (reply, completion) = oneshot::channel();
        requests.lock().insert(address, Request { buffer, reply });
        // SAFETY: `requests` owns the buffer. During the call, the kernel copies `block` and takes
        // its own references to both descriptors.
        let submitted_count = unsafe {
            libc::syscall(libc::SYS_io_submit, *id, 1 as c_long, [&raw mut block].as_ptr())
        };
        if submitted_count != 1 {
            requests.lock().remove(&address);
            return Ok(None);
        }
        let (result, buffer) = completion.await.expect("a submitted request is answered");
        // ext4 with `data=journal` declines `RWF_NOWAIT` with `EOPNOTSUPP`.
        if result < 0 && ![libc::EAGAIN, libc::EOPNOTSUPP].contains(&(-result as i32)) {
            return Err(io::Error::from_raw_os_error(-result as i32));
        }
        Ok((result == buffer.len() as i64).then_some(buffer))
    }
}

impl Context {
    /// Answers up to `EVENT_BATCH_LENGTH` completed requests without waiting, and counts them.
    fn collect_completions(&self) -> usize {
        let mut events = [CompletionEvent::default(); EVENT_BATCH_LENGTH];
        let (min_count, max_count) = (0 as c_long, EVENT_BATCH_LENGTH as c_long);
        let (output, timeout) = (events.as_mut_ptr(), std::ptr::null::<libc::timespec>());
        // SAFETY: `events` has space for `max_count` events.
        let result = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.id, min_count, max_count, output, timeout)
        };
        let Ok(event_count) = usize::try_from(result) else {
            // The kernel reports a signal only if no event was ready.
            let error = io::Error::last_os_error();
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "io_getevents failed: {error}");
            return 0;
        };
        for event in &events[..event_count] {
            let request = self.requests.lock().remove(&event.request_key);
            let Request { buffer, reply } = request.expect("each completion has a request");
            let _ = reply.send((event.result, buffer));
        }
        event_count
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: the call has no pointer argument. It waits for the requests in flight, so their
        // buffers may be freed afterward.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// The kernel would ignore `RWF_NOWAIT` at a wrong offset, and no other test would notice.
    #[cfg(target_env = "gnu")]
    #[test]
    fn control_block_has_the_layout_of_the_kernel() {
        use std::mem::offset_of;
        assert_eq!(size_of::<ControlBlock>(), size_of::<libc::iocb>());
        assert_eq!(
            offset_of!(ControlBlock, read_write_flags),
            offset_of!(libc::iocb, aio_rw_flags)
        );
    }

    #[tokio::test]
    async fn refused_submission_frees_its_buffer() {
        let queue = AioQueue::create(1).unwrap();
        let path = tempfile::NamedTempFile::new().unwrap();
        let write_only_file = File::create(&path).unwrap();
        let mut buffer = AlignedBuffer::default();
        buffer.copy_buffers(&[Bytes::from_static(b"data")]);
        assert!(queue.read_blocks(&write_only_file, 0, buffer).await.unwrap().is_none());
        assert!(queue.context.requests.lock().is_empty());
    }
}
