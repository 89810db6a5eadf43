//! Makes file operations of this process fail, by defining the functions of the C library.

#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// Selects the operations that fail.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub errno: c_int,
    /// The affected functions, or all if it is empty.
    pub functions: &'static [&'static str],
    /// Whether all calls after the first failed one fail too.
    pub is_persistent: bool,
}

struct Injection {
    directory: PathBuf,
    fault: Fault,
    /// The affected calls that still succeed.
    success_count: usize,
    first_failure: Option<String>,
}

static INJECTION: Mutex<Option<Injection>> = Mutex::new(None);

/// Applies `fault` to the files below `directory`, after `success_count` affected calls.
pub fn start_injection(directory: &Path, fault: Fault, success_count: usize) {
    let directory = directory.to_owned();
    *INJECTION.lock().unwrap() =
        Some(Injection { directory, fault, success_count, first_failure: None });
}

/// Ends the fault, and describes the first call that it has failed.
pub fn stop_injection() -> Option<String> {
    INJECTION.lock().unwrap().take()?.first_failure
}

/// Returns the error number for a call of `function`. `path` is `None` if it concerns no file.
fn select_errno(function: &str, path: Option<PathBuf>) -> Option<c_int> {
    let mut injection = INJECTION.lock().unwrap();
    let Injection { directory, fault, success_count, first_failure } = injection.as_mut()?;
    let is_named = fault.functions.contains(&function);
    // The main thread starts the threads of other tests.
    // SAFETY: both calls only return an ID.
    let is_main_thread = unsafe { libc::gettid() == libc::getpid() };
    let is_affected = path.as_ref().map_or(is_named && !is_main_thread, |path| {
        path.starts_with(&*directory) && (is_named || fault.functions.is_empty())
    });
    if !is_affected || (first_failure.is_some() && !fault.is_persistent) {
        return None;
    }
    if *success_count > 0 {
        *success_count -= 1;
        return None;
    }
    first_failure.get_or_insert_with(|| format!("{fault:?} at {function}({path:?})"));
    Some(fault.errno)
}

fn resolve_descriptor(descriptor: c_int) -> Option<PathBuf> {
    Some(std::fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default())
}

/// # Safety
/// `path` must be null or a C string.
unsafe fn convert_path(path: *const c_char) -> Option<PathBuf> {
    let path = if path.is_null() { c"" } else { unsafe { CStr::from_ptr(path) } };
    Some(OsStr::from_bytes(path.to_bytes()).into())
}

type Pointer = *mut c_void;
type Text = *const c_char;

macro_rules! interpose {
    ($($name:ident($($argument:ident: $type:ty),*) -> $output:ty, $path:expr, $failure:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $output {
            // SAFETY: the function of the C library has this signature, and gets the same arguments.
            unsafe {
                if let Some(errno) = select_errno(stringify!($name), $path) {
                    *libc::__errno_location() = errno;
                    return $failure;
                }
                let name = concat!(stringify!($name), "\0").as_ptr().cast();
                let original: unsafe extern "C" fn($($type),*) -> $output =
                    std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, name));
                original($($argument),*)
            }
        }
    )*};
}

interpose! {
    open64(path: Text, flags: c_int, mode: c_uint) -> c_int, convert_path(path), -1;
    opendir(path: Text) -> Pointer, convert_path(path), std::ptr::null_mut();
    statx(base: c_int, path: Text, flags: c_int, mask: c_uint, output: Pointer) -> c_int,
        if base < 0 { convert_path(path) } else { resolve_descriptor(base) }, -1;
    rename(source: Text, target: Text) -> c_int, convert_path(source), -1;
    unlink(path: Text) -> c_int, convert_path(path), -1;
    read(file: c_int, data: Pointer, length: usize) -> isize, resolve_descriptor(file), -1;
    write(file: c_int, data: *const c_void, length: usize) -> isize, resolve_descriptor(file), -1;
    pread64(file: c_int, data: Pointer, length: usize, offset: i64) -> isize,
        resolve_descriptor(file), -1;
    pwrite64(file: c_int, data: Pointer, length: usize, offset: i64) -> isize,
        resolve_descriptor(file), -1;
    pread(file: c_int, data: Pointer, length: usize, offset: i64) -> isize,
        resolve_descriptor(file), -1;
    pwrite(file: c_int, data: Pointer, length: usize, offset: i64) -> isize,
        resolve_descriptor(file), -1;
    lseek64(file: c_int, offset: i64, origin: c_int) -> i64, resolve_descriptor(file), -1;
    ftruncate64(file: c_int, length: i64) -> c_int, resolve_descriptor(file), -1;
    fsync(file: c_int) -> c_int, resolve_descriptor(file), -1;
    fdatasync(file: c_int) -> c_int, resolve_descriptor(file), -1;
    pthread_create(thread: Pointer, attributes: Pointer, body: Pointer, argument: Pointer) -> c_int,
        None, libc::EAGAIN;
}
