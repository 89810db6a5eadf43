//! Experimental asynchronous I/O through Linux AIO or io_uring.
#![allow(unsafe_code, deprecated)]

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::oneshot;

use super::aligned::AlignedBuffer;
use crate::switches::is_set;

struct Request {
    _file: Arc<File>,
    buffer: AlignedBuffer,
    reply: oneshot::Sender<(i64, AlignedBuffer)>,
}

pub(super) enum Queue {
    Aio(u64, OwnedFd),
    Uring(Box<IoUring>, Mutex<()>),
}

fn complete_request(data: u64, result: i64) {
    let request = unsafe { Box::from_raw(data as *mut Request) };
    let _ = request.reply.send((result, request.buffer));
}

impl Queue {
    pub fn create() -> Option<&'static Self> {
        let queue = if is_set("aio") {
            let mut context = 0_u64;
            assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 128, &raw mut context) }, 0);
            Self::Aio(context, eventfd(0, EventfdFlags::NONBLOCK).unwrap())
        } else if is_set("uring") {
            Self::Uring(Box::new(IoUring::new(1024).unwrap()), Mutex::default())
        } else {
            return None;
        };
        let queue: &'static Self = Box::leak(Box::new(queue));
        tokio::spawn(async move {
            let descriptor = match queue {
                Self::Aio(_, event) => event.as_raw_fd(),
                Self::Uring(ring, _) => ring.as_raw_fd(),
            };
            let event = AsyncFd::with_interest(descriptor, Interest::READABLE).unwrap();
            while let Ok(mut guard) = event.readable().await {
                guard.clear_ready();
                queue.reap_completions();
            }
        });
        Some(queue)
    }

    fn reap_completions(&self) {
        match self {
            Self::Aio(context, _) => loop {
                let mut events = [[0_u64; 4]; 32];
                let pointer = events.as_mut_ptr();
                let count = unsafe {
                    libc::syscall(libc::SYS_io_getevents, *context, 0_i64, 32_i64, pointer, 0_i64)
                };
                events[..count as usize].iter().for_each(|e| complete_request(e[0], e[2] as i64));
                if count < 32 {
                    return;
                }
            },
            Self::Uring(ring, _) => unsafe { ring.completion_shared() }
                .for_each(|entry| complete_request(entry.user_data(), entry.result().into())),
        }
    }

    pub async fn transfer(
        &self,
        is_write: bool,
        file: Arc<File>,
        offset: u64,
        mut buffer: AlignedBuffer,
    ) -> Option<io::Result<AlignedBuffer>> {
        let (reply, receiver) = oneshot::channel();
        let (address, length, fd) = (buffer.as_mut_ptr() as u64, buffer.len(), file.as_raw_fd());
        let data = Box::into_raw(Box::new(Request { _file: file, buffer, reply })) as u64;
        match self {
            Self::Aio(context, event) => {
                let mut block: libc::iocb = unsafe { std::mem::zeroed() };
                block.aio_data = data;
                block.aio_rw_flags = libc::RWF_NOWAIT | if is_write { libc::RWF_DSYNC } else { 0 };
                block.aio_lio_opcode = is_write.into();
                block.aio_fildes = fd as u32;
                block.aio_buf = address;
                block.aio_nbytes = length as u64;
                block.aio_offset = offset as i64;
                block.aio_flags = 1;
                block.aio_resfd = event.as_raw_fd() as u32;
                let blocks = [&raw mut block];
                if unsafe { libc::syscall(libc::SYS_io_submit, *context, 1_i64, blocks.as_ptr()) }
                    != 1
                {
                    complete_request(data, -i64::from(libc::EAGAIN));
                }
            }
            Self::Uring(ring, lock) => {
                let entry = match is_write {
                    true => opcode::Write::new(types::Fd(fd), address as _, length as u32)
                        .offset(offset)
                        .rw_flags(libc::RWF_DSYNC)
                        .build(),
                    false => opcode::Read::new(types::Fd(fd), address as _, length as u32)
                        .offset(offset)
                        .build(),
                };
                let _guard = lock.lock();
                unsafe { ring.submission_shared().push(&entry.user_data(data)) }.unwrap();
                ring.submit().unwrap();
            }
        }
        let (result, buffer) = receiver.await.ok()?;
        if result < 0 && result != -i64::from(libc::EAGAIN) {
            return Some(Err(io::Error::from_raw_os_error(-result as i32)));
        }
        (result == length as i64).then_some(Ok(buffer))
    }
}
