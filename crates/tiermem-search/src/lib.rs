//! Vector, keyword and filtered search over index pages, without I/O.
//!
//! A *document* is an object with search fields. A *page* indexes the documents in a range of slots
//! of one group. `journal/design/search.md` has the reasons and the measurements.
//!
//! Invariant: the hits and scores of an exact search do not depend on how the documents are divided
//! into pages, or on the removed documents that a page still has.

mod attributes;
mod document;
mod filter;
mod json;
mod kernels;
mod korean;
mod layout;
mod page;
mod page_plans;
mod query;
mod ranking;
mod scan;
mod shards;
#[cfg(test)]
mod tests;
mod text;
mod tokens;
mod vector;

pub use document::{Document, EncodedDocument, decode_document, encode_document};
pub use layout::{Layout, PageSpan};
pub use page::{MAX_ROW_COUNT, PageBuilder, PageFormat, has_documents};
pub use page_plans::{PagePlan, is_sparse, plan_replacement, plan_stored_page};
pub use query::{Query, check_response_size, create_term_mismatch_error};
pub use ranking::{DocumentKey, Ranked};
pub use scan::{BASE_CANDIDATE_BYTES, GroupScope, PageInput, SCAN_STEP_COST, Scan, count_terms};
pub use shards::search_shards;
