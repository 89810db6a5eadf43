//! Synced overwrites through io_uring, for an experiment.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use super::aligned::AlignedBuffer;

type Request = (AlignedBuffer, oneshot::Sender<i32>);

pub(super) async fn overwrite_blocks(file: &File, offset: u64, buffer: AlignedBuffer) {
    static RING: OnceLock<Mutex<IoUring>> = OnceLock::new();
    let ring = RING.get_or_init(|| {
        let ring = IoUring::new(64).unwrap();
        let readiness = unsafe { AsyncFd::register_with_interest(ring.as_raw_fd(), Interest::READABLE) }.unwrap();
        tokio::spawn(async move {
            while let Ok(mut guard) = readiness.readable().await {
                guard.clear_ready();
                for entry in RING.wait().lock().completion() {
                    let request = unsafe { Box::from_raw(entry.user_data() as *mut Request) };
                    let _ = request.1.send(entry.result());
                }
            }
        });
        Mutex::new(ring)
    });
    let (length, (reply, completion)) = (buffer.len() as u32, oneshot::channel());
    let entry = opcode::Write::new(types::Fd(file.as_raw_fd()), buffer.as_ptr(), length).offset(offset).rw_flags(libc::RWF_DSYNC).build();
    let request: Box<Request> = Box::new((buffer, reply));
    {
        let mut ring = ring.lock();
        unsafe { ring.submission().push(&entry.user_data(Box::into_raw(request) as u64)) }.unwrap();
        ring.submit().unwrap();
    }
    assert_eq!(completion.await, Ok(length as i32));
}
