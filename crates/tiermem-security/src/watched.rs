//! A value that follows the content of its files.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;

use crate::files::read_file;
use crate::{SecurityError, compute_sha256};

/// The files are read when the value is used, at most once in this time.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Parser<T> = Box<dyn Fn(&[String]) -> Result<T, SecurityError> + Send + Sync>;

struct State<T> {
    value: Arc<T>,
    /// Of the contents from which `value` was parsed.
    digest: [u8; 32],
    check_time: Instant,
    /// Why the present contents were refused. It is logged once.
    error: Option<String>,
}

/// It keeps its value while the files are invalid, as they are between the writes of a certificate
/// and its key. It has no thread and no lock, so it also works in a forked Python process.
pub(crate) struct Watched<T> {
    paths: Vec<PathBuf>,
    parse: Parser<T>,
    state: ArcSwap<State<T>>,
}

fn read_files(paths: &[PathBuf]) -> Result<(Vec<String>, [u8; 32]), SecurityError> {
    let texts = paths.iter().map(|path| read_file(path)).collect::<Result<Vec<_>, _>>()?;
    let digest = compute_sha256(&Vec::from_iter(texts.iter().map(String::as_bytes)));
    Ok((texts, digest))
}

impl<T> Watched<T> {
    /// `parse` gets the contents of `paths`. Without any, the value is constant.
    pub fn new(
        paths: Vec<PathBuf>,
        parse: impl Fn(&[String]) -> Result<T, SecurityError> + Send + Sync + 'static,
    ) -> Result<Self, SecurityError> {
        let (texts, digest) = read_files(&paths)?;
        let value = Arc::new(parse(&texts)?);
        let state = State { value, digest, check_time: Instant::now(), error: None };
        Ok(Self { paths, parse: Box::new(parse), state: ArcSwap::from_pointee(state) })
    }

    pub fn get(&self) -> Arc<T> {
        let previous = self.state.load();
        if previous.check_time.elapsed() < CHECK_INTERVAL {
            return previous.value.clone();
        }
        let (mut value, mut digest) = (previous.value.clone(), previous.digest);
        let reload = read_files(&self.paths).and_then(|(texts, new_digest)| {
            if new_digest != digest {
                (value, digest) = (Arc::new((self.parse)(&texts)?), new_digest);
                tracing::info!(paths = ?self.paths, "reloaded the TLS files");
            }
            Ok(())
        });
        let error = reload.err().map(|error| error.to_string());
        if error.is_some() && error != previous.error {
            tracing::warn!(error, "cannot reload the TLS files, so the previous ones stay in use");
        }
        let state = State { value: value.clone(), digest, check_time: Instant::now(), error };
        self.state.store(Arc::new(state));
        value
    }
}

impl<T> fmt::Debug for Watched<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Watched").field(&self.paths).finish()
    }
}
