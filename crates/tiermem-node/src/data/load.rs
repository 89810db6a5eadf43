//! What the calls of one node share to limit its load.

use tiermem_admission::Admission;

use super::read::archive_fetch::ArchiveFetches;

#[derive(Default)]
pub(crate) struct LoadLimiter {
    pub admission: Admission,
    pub archive_fetches: ArchiveFetches,
}
