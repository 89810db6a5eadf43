//! Sorts the operations of a commit by name, so that its digest does not depend on their order.
//! Operations on different names commute, and those on one name keep their order.

use tiermem_proto::api::{CommitRequest, CommitResponse};

/// The order of the puts and appends of a sorted commit.
pub(super) struct ValueOrder {
    /// For each put, its index in the request.
    put_indexes: Vec<usize>,
    /// For each append, its index in the request.
    append_indexes: Vec<usize>,
}

/// Returns the previous index of each item.
fn sort_by_name<T>(items: &mut [T], get_name: fn(&T) -> &str) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..items.len());
    indexes.sort_by_key(|index| get_name(&items[*index]));
    items.sort_by(|first, second| get_name(first).cmp(get_name(second)));
    indexes
}

pub(super) fn sort_operations(header: &mut CommitRequest) -> ValueOrder {
    header.deletes.sort();
    header
        .delete_ranges
        .sort_by(|a, b| (&a.prefix, &a.start, &a.end).cmp(&(&b.prefix, &b.start, &b.end)));
    sort_by_name(&mut header.conditions, |condition| &condition.name);
    sort_by_name(&mut header.trims, |trim| &trim.name);
    ValueOrder {
        put_indexes: sort_by_name(&mut header.puts, |put| &put.name),
        append_indexes: sort_by_name(&mut header.appends, |append| &append.name),
    }
}

impl ValueOrder {
    /// `values` has one item for each put of the request, and then for each append.
    pub fn sort_values<T>(&self, values: &mut Vec<T>) {
        let mut slots: Vec<_> = values.drain(..).map(Some).collect();
        let append_indexes = self.append_indexes.iter().map(|index| self.put_indexes.len() + index);
        let indexes = self.put_indexes.iter().copied().chain(append_indexes);
        values.extend(indexes.filter_map(|index| slots[index].take()));
    }

    /// Converts the `response` to the sorted commit into that to the request.
    pub fn convert_response(&self, mut response: CommitResponse) -> CommitResponse {
        let mut offsets: Vec<_> = self.append_indexes.iter().zip(response.first_offsets).collect();
        offsets.sort_unstable();
        response.first_offsets = offsets.into_iter().map(|(_, offset)| offset).collect();
        // A result of format 3 has no digest, and may belong to a commit with other puts.
        let skipped =
            response.skipped_puts.iter().filter_map(|i| self.put_indexes.get(*i as usize));
        response.skipped_puts = skipped.map(|index| *index as u32).collect();
        response.skipped_puts.sort_unstable();
        response
    }
}
