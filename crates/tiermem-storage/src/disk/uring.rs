//! Writes and their syncs through io_uring; see `journal/inline-payloads.md`.
//!
//! The writing task submits, and a task of the same runtime reaps completions. Invariant: the file
//! and the buffer of a request stay in `State::requests` until its last completion, also if the
//! writing future is dropped.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{IoUring, opcode, squeue, types};
use parking_lot::Mutex;
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::oneshot;

use super::Durability;
use super::direct::copy_aligned;

const RWF_DSYNC: i32 = 2;
const MAX_SPARE_BUFFER_COUNT: usize = 16;

struct Request {
    _file: Arc<File>,
    buffer: Vec<u8>,
    length: usize,
    missing_completion_count: usize,
    result: io::Result<()>,
    reply: oneshot::Sender<io::Result<()>>,
}

#[derive(Default)]
struct State {
    requests: BTreeMap<u64, Request>,
    next_id: u64,
    spare_buffers: Vec<Vec<u8>>,
}

/// One ring, which lives as long as the runtime.
pub(super) struct Ring {
    ring: IoUring,
    /// A synced write is one `RWF_DSYNC` write, instead of a write with a linked fdatasync.
    uses_dsync: bool,
    /// Also guards the submission queue.
    state: Mutex<State>,
}

impl Ring {
    /// Reads `TIERMEM_IO_URING`, which is `off`, `link` or `dsync`.
    pub fn create_from_environment() -> Option<Arc<Self>> {
        let uses_dsync = match std::env::var("TIERMEM_IO_URING").ok()?.as_str() {
            "off" => return None,
            "link" => false,
            "dsync" => true,
            other => panic!("TIERMEM_IO_URING={other:?} is none of off, link and dsync"),
        };
        let ring = IoUring::new(256).expect("cannot create an io_uring");
        let ring = Arc::new(Self { ring, uses_dsync, state: Mutex::default() });
        // The kernel may still read the buffers when the runtime ends.
        std::mem::forget(ring.clone());
        tokio::spawn(ring.clone().reap_completions());
        Some(ring)
    }

    pub async fn write(
        &self,
        file: Arc<File>,
        offset: u64,
        buffers: &[Bytes],
        durability: Durability,
    ) -> io::Result<()> {
        let result = self.submit_write(file, offset, buffers, durability);
        result.await.expect("a request is dropped only after its reply")
    }

    fn submit_write(
        &self,
        file: Arc<File>,
        offset: u64,
        buffers: &[Bytes],
        durability: Durability,
    ) -> oneshot::Receiver<io::Result<()>> {
        let mut buffer = self.state.lock().spare_buffers.pop().unwrap_or_default();
        let aligned = copy_aligned(&mut buffer, buffers);
        let (length, descriptor) = (aligned.len(), types::Fd(file.as_raw_fd()));
        let write = opcode::Write::new(descriptor, aligned.as_ptr(), length as u32).offset(offset);
        let (reply, result) = oneshot::channel();
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        let entries = match durability {
            Durability::Deferred => vec![write.build().user_data(id << 1)],
            Durability::Synced if self.uses_dsync => {
                vec![write.rw_flags(RWF_DSYNC).build().user_data(id << 1)]
            }
            Durability::Synced => {
                let sync = opcode::Fsync::new(descriptor).flags(types::FsyncFlags::DATASYNC);
                let write = write.build().flags(squeue::Flags::IO_LINK);
                vec![write.user_data(id << 1), sync.build().user_data(id << 1 | 1)]
            }
        };
        let missing_completion_count = entries.len();
        let request = Request {
            _file: file,
            buffer,
            length,
            missing_completion_count,
            result: Ok(()),
            reply,
        };
        state.requests.insert(id, request);
        // SAFETY: `state` excludes other submitters, and owns the file and the buffer.
        unsafe { self.ring.submission_shared().push_multiple(&entries) }
            .expect("each submitter empties the queue");
        // Under the lock, so that no other call submits only the first entry of a link.
        self.ring.submit().expect("io_uring_enter failed");
        result
    }

    async fn reap_completions(self: Arc<Self>) {
        let readiness = AsyncFd::with_interest(self.ring.as_raw_fd(), Interest::READABLE)
            .expect("cannot poll the io_uring");
        while let Ok(mut guard) = readiness.readable().await {
            guard.clear_ready();
            // SAFETY: only this task reads the completion queue.
            for completion in unsafe { self.ring.completion_shared() } {
                self.record_completion(completion.user_data(), completion.result());
            }
        }
    }

    fn record_completion(&self, user_data: u64, result: i32) {
        let (id, is_sync) = (user_data >> 1, user_data & 1 == 1);
        let mut state = self.state.lock();
        let request = state.requests.get_mut(&id).expect("each completion has a request");
        if request.result.is_ok() && result < 0 {
            request.result = Err(io::Error::from_raw_os_error(-result));
        } else if !is_sync && result as usize != request.length {
            let message = format!("wrote {result} of {} bytes", request.length);
            request.result = Err(io::Error::other(message));
        }
        request.missing_completion_count -= 1;
        if request.missing_completion_count == 0 {
            let request = state.requests.remove(&id).expect("the request was just read");
            if state.spare_buffers.len() < MAX_SPARE_BUFFER_COUNT {
                state.spare_buffers.push(request.buffer);
            }
            drop(state);
            let _ = request.reply.send(request.result);
        }
    }
}
