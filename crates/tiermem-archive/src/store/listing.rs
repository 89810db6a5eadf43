//! One page of the keys of a bucket.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use super::{ObjectIndex, ObjectRecord};

pub(crate) struct ListQuery {
    pub prefix: String,
    /// Empty for none.
    pub delimiter: String,
    /// The key or common prefix after which the page starts.
    pub cursor: String,
    pub limit: usize,
}

#[derive(Default)]
pub(crate) struct ListPage {
    pub objects: Vec<Arc<ObjectRecord>>,
    pub common_prefixes: Vec<String>,
    /// Present if more entries follow.
    pub next_cursor: Option<String>,
}

/// The cost depends on the entries returned, not on the keys under a common prefix.
pub(super) fn list_page(objects: &ObjectIndex, query: &ListQuery) -> ListPage {
    let ListQuery { prefix, delimiter, cursor, limit } = query;
    let mut page = ListPage::default();
    let mut last_name = cursor.as_str();
    let mut start =
        if cursor < prefix { Included(prefix.clone()) } else { Excluded(cursor.clone()) };
    while *limit > 0
        && let Some((key, record)) = objects.range((start, Unbounded)).next()
        && let Some(suffix) = key.strip_prefix(prefix)
    {
        let common_prefix = suffix
            .find(delimiter)
            .filter(|_| !delimiter.is_empty())
            .map(|position| &key[..prefix.len() + position + delimiter.len()]);
        start = Excluded(match common_prefix {
            Some(common_prefix) => format!("{common_prefix}{}", char::MAX).max(key.clone()),
            None => key.clone(),
        });
        let name = common_prefix.unwrap_or(key);
        if name == last_name {
            continue;
        }
        if page.objects.len() + page.common_prefixes.len() == *limit {
            page.next_cursor = Some(last_name.to_owned());
            break;
        }
        last_name = name;
        match common_prefix {
            Some(common_prefix) => page.common_prefixes.push(common_prefix.to_owned()),
            None => page.objects.push(record.clone()),
        }
    }
    page
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_any_length_return_each_entry_once() {
        let keys = ["a", "a/", "a/1", "a/2/x", "a/2/y", "a/\u{10FFFF}z", "a0", "b--c", "b--d"];
        let cases: [(&str, &str, &[&str]); 5] = [
            ("", "", &keys),
            ("", "/", &["a", "a/", "a0", "b--c", "b--d"]),
            ("a/", "/", &["a/", "a/1", "a/2/", "a/\u{10FFFF}z"]),
            ("b", "--", &["b--"]),
            ("c", "/", &[]),
        ];
        let objects = ObjectIndex::from(keys.map(|key| {
            let record = ObjectRecord {
                key: key.into(),
                size: 0,
                etag: String::new(),
                modified: std::time::UNIX_EPOCH,
                attributes: Default::default(),
            };
            (key.to_owned(), Arc::new(record))
        }));
        for (prefix, delimiter, expected) in cases {
            for limit in 1..=keys.len() {
                let mut names = Vec::new();
                let mut next_cursor = Some(String::new());
                while let Some(cursor) = next_cursor {
                    let (prefix, delimiter) = (prefix.into(), delimiter.into());
                    let page = list_page(&objects, &ListQuery { prefix, delimiter, cursor, limit });
                    assert!(page.objects.len() + page.common_prefixes.len() <= limit);
                    names.extend(page.objects.iter().map(|record| record.key.clone()));
                    names.extend(page.common_prefixes);
                    next_cursor = page.next_cursor;
                }
                names.sort();
                assert_eq!(names, expected, "{prefix:?}, {delimiter:?}, limit {limit}");
            }
        }
    }
}
