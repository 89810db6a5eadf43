//! Filters on attributes. `docs/guide/search.md` defines the operators.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use tiermem_proto::limits::check_limit;
use tiermem_proto::search_limits::{MAX_FILTER_CONDITION_COUNT, MAX_FILTER_DEPTH};
use tiermem_proto::{Error, Result};

use crate::attributes::{Encoded, encode_value};
use crate::json::{Fields, Json, LargeIntegers, parse_object};

const OPERATOR_NAMES: &str =
    "$eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $contains, $exists, $and, $or and $not";

/// A predicate on a value that may be absent. Operands are encoded values.
pub enum Filter {
    All(Vec<Self>),
    Any(Vec<Self>),
    Not(Box<Self>),
    /// An object whose field with this name, present or absent, matches.
    Field(String, Box<Self>),
    /// An array whose items match pairwise.
    Items(Vec<Self>),
    IsObject,
    Exists(bool),
    Equals(Vec<u8>),
    In(BTreeSet<Vec<u8>>),
    Contains(Vec<u8>),
    Compares(Vec<u8>, fn(Ordering) -> bool),
}

impl Filter {
    /// Also returns the precision of the attributes with which the filter has exact results.
    pub fn parse(json: &str) -> Result<(Self, LargeIntegers)> {
        let fields = parse_object(json, LargeIntegers::Exact).map_err(|error| {
            Error::invalid_argument(format!("the filter is no JSON object: {error}"))
        })?;
        let precision = match fields.values().any(Json::has_large_number) {
            true => LargeIntegers::Exact,
            false => LargeIntegers::Rounded,
        };
        Ok((Compiler::default().compile_fields(&fields, 1)?, precision))
    }

    /// The most times that [`Self::matches`] reads each byte of a value.
    pub fn count_conditions(&self) -> u64 {
        1 + match self {
            Self::All(filters) | Self::Any(filters) | Self::Items(filters) => {
                filters.iter().map(Self::count_conditions).sum()
            }
            Self::Not(filter) | Self::Field(_, filter) => filter.count_conditions(),
            _ => 0,
        }
    }

    pub fn matches(&self, value: Option<Encoded<'_>>) -> bool {
        let present = value.unwrap_or(Encoded::NULL);
        match self {
            Self::All(filters) => filters.iter().all(|filter| filter.matches(value)),
            Self::Any(filters) => filters.iter().any(|filter| filter.matches(value)),
            Self::Not(filter) => !filter.matches(value),
            Self::Field(name, filter) => {
                present.is_object() && filter.matches(present.get_field(name))
            }
            Self::Items(filters) => present.list_items().is_some_and(|mut items| {
                let matches_next =
                    |filter: &Self| items.next().is_some_and(|item| filter.matches(Some(item)));
                filters.iter().all(matches_next) && items.next().is_none()
            }),
            Self::IsObject => present.is_object(),
            Self::Exists(expected) => value.is_some() == *expected,
            Self::Equals(operand) => present.0 == operand,
            Self::In(operands) => operands.contains(present.0),
            Self::Contains(operand) => match present.list_items() {
                Some(mut items) => items.any(|item| item.0 == operand),
                None => (present.get_string().zip(Encoded(operand).get_string()))
                    .is_some_and(|(text, part)| memchr::memmem::find(text, part).is_some()),
            },
            Self::Compares(operand, accepts) => {
                present.compare(Encoded(operand)).is_some_and(accepts)
            }
        }
    }
}

#[derive(Default)]
struct Compiler {
    condition_count: u64,
}

impl Compiler {
    fn count_conditions(&mut self, count: usize, depth: u64) -> Result<()> {
        self.condition_count += count.max(1) as u64;
        check_limit("the depth of the filter", depth, MAX_FILTER_DEPTH)?;
        let quantity = "the condition count of the filter";
        check_limit(quantity, self.condition_count, MAX_FILTER_CONDITION_COUNT)
    }

    fn compile_fields(&mut self, fields: &Fields, depth: u64) -> Result<Filter> {
        self.count_conditions(fields.len(), depth)?;
        let mut filters = Vec::new();
        for (key, value) in fields {
            filters.push(match key.starts_with('$') {
                true => self.compile_operator(key, value, depth + 1)?,
                false => Filter::Field(key.clone(), self.compile_pattern(value, depth + 1)?.into()),
            });
        }
        Ok(match filters.len() {
            0 => Filter::IsObject,
            1 => filters.remove(0),
            _ => Filter::All(filters),
        })
    }

    fn compile_pattern(&mut self, pattern: &Json, depth: u64) -> Result<Filter> {
        match pattern {
            Json::Object(fields) => self.compile_fields(fields, depth),
            Json::Array(items) => {
                self.count_conditions(items.len(), depth)?;
                let filters = items.iter().map(|item| self.compile_pattern(item, depth + 1));
                filters.collect::<Result<_>>().map(Filter::Items)
            }
            _ => Ok(Filter::Equals(encode_value(pattern))),
        }
    }

    fn compile_operator(&mut self, name: &str, operand: &Json, depth: u64) -> Result<Filter> {
        let create_error = |expected: &str| {
            Error::invalid_argument(format!("the filter operator {name} needs {expected}"))
        };
        Ok(match name {
            "$eq" => Filter::Equals(encode_value(operand)),
            "$ne" => Filter::Not(Filter::Equals(encode_value(operand)).into()),
            "$gt" => Filter::Compares(encode_value(operand), Ordering::is_gt),
            "$gte" => Filter::Compares(encode_value(operand), Ordering::is_ge),
            "$lt" => Filter::Compares(encode_value(operand), Ordering::is_lt),
            "$lte" => Filter::Compares(encode_value(operand), Ordering::is_le),
            "$contains" => Filter::Contains(encode_value(operand)),
            "$exists" => {
                let Json::Bool(exists) = operand else { return Err(create_error("true or false")) };
                Filter::Exists(*exists)
            }
            "$in" | "$nin" => {
                let Json::Array(items) = operand else {
                    return Err(create_error("a list of values"));
                };
                let filter = Filter::In(items.iter().map(encode_value).collect());
                if name == "$in" { filter } else { Filter::Not(filter.into()) }
            }
            "$not" => {
                let Json::Object(fields) = operand else { return Err(create_error("a filter")) };
                Filter::Not(self.compile_fields(fields, depth)?.into())
            }
            "$and" | "$or" => {
                let create_error = || create_error("a list of filters");
                let compile = |item: &Json| match item {
                    Json::Object(fields) => self.compile_fields(fields, depth),
                    _ => Err(create_error()),
                };
                let Json::Array(items) = operand else { return Err(create_error()) };
                let filters = items.iter().map(compile).collect::<Result<_>>()?;
                if name == "$and" { Filter::All(filters) } else { Filter::Any(filters) }
            }
            _ => {
                return Err(Error::invalid_argument(format!(
                    "the filter has the operator {name:?}, but supports only {OPERATOR_NAMES}"
                )));
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tiermem_proto::ErrorKind::{InvalidArgument, LimitExceeded};

    use super::*;
    use crate::attributes::parse_attributes;

    fn is_match(filter_json: &str, attributes_json: &str, precision: LargeIntegers) -> bool {
        let attributes = encode_value(&parse_attributes(attributes_json, precision).unwrap());
        Filter::parse(filter_json).unwrap().0.matches(Some(Encoded(&attributes)))
    }

    /// SEARCH-48.
    #[test]
    fn numbers_of_any_size_are_compared_exactly() {
        let ascending: &[&[&str]] = &[
            &["-100000000000000000001"],
            &["-100000000000000000000", "-1e20"],
            &["-99999999999999999999"],
            &["-9223372036854775809"],
            &["-9223372036854775808", "-9223372036854775808.0"],
            &["-9223372036854775807"],
            &["0", "-0", "0.0"],
            &["0.5"],
            &["18446744073709551615"],
            &["18446744073709551616", "18446744073709551616.0"],
            &["18446744073709551617"],
            &["99999999999999999999"],
            &["100000000000000000000", "1e20"],
            &["340282366920938463463374607431768211454"],
            &["340282366920938463463374607431768211455"],
        ];
        let ranked = ascending.iter().enumerate();
        let numbers = Vec::from_iter(ranked.flat_map(|(i, all)| all.iter().map(move |n| (i, n))));
        for ((rank, value), (operand_rank, operand)) in
            numbers.iter().flat_map(|left| numbers.iter().map(move |right| (left, right)))
        {
            let order = rank.cmp(operand_rank);
            for (name, expected) in [("$eq", order.is_eq()), ("$lt", order.is_lt())] {
                let filter = format!(r#"{{"n": {{"{name}": {operand}}}}}"#);
                let attributes = format!(r#"{{"z": [1, "2"], "n": {value}}}"#);
                for precision in [LargeIntegers::Exact, Filter::parse(&filter).unwrap().1] {
                    let actual = is_match(&filter, &attributes, precision);
                    assert_eq!(actual, expected, "{filter} on {attributes}, {precision:?}");
                }
            }
        }
    }

    #[test]
    fn each_operator_selects_the_expected_values() {
        let values = [
            ('a', json!({"rank": 1, "tags": ["red", 1], "trip": {"city": "Lisbon", "day": 2}})),
            ('b', json!({"rank": 2.5, "tags": ["dark red", {"id": 1}], "trip": {"city": "Porto"}})),
            ('c', json!({"rank": true, "tags": "dark red", "trip": null, "id": u64::MAX})),
            ('d', json!({"id": u64::MAX - 1, "debt": -3})),
        ];
        let cases = [
            (json!({}), "abcd"),
            (json!({"rank": 1.0}), "a"),
            (json!({"rank": {"$ne": 1}}), "bcd"),
            (json!({"rank": {"$gt": 1, "$lte": 2.5}}), "b"),
            (json!({"rank": {"$gte": 1, "$lt": 2.5}}), "a"),
            (json!({"rank": {"$gt": false}}), ""),
            (json!({"id": {"$gt": u64::MAX - 1}}), "c"),
            (json!({"id": {"$lt": 18446744073709551616.0}}), "cd"),
            (json!({"debt": {"$gt": -3.5, "$lt": 0}}), "d"),
            (json!({"trip": {"city": {"$gt": "M"}}}), "b"),
            (json!({"trip": {"$eq": {"day": 2.0, "city": "Lisbon"}}}), "a"),
            (json!({"trip": {"city": {"$ne": "Porto"}}}), "a"),
            (json!({"trip": {}}), "ab"),
            (json!({"trip": null}), "cd"),
            (json!({"trip": {"$exists": false}}), "d"),
            (json!({"rank": {"$in": [1.0, null]}}), "ad"),
            (json!({"rank": {"$nin": [1, 2.5]}}), "cd"),
            (json!({"tags": {"$contains": "red"}}), "ac"),
            (json!({"tags": {"$contains": {"id": 1}}}), "b"),
            (json!({"tags": ["red", {"$lt": 2}]}), "a"),
            (json!({"tags": ["red"]}), ""),
            (json!({"$or": [{"rank": 1}, {"rank": true}]}), "ac"),
            (json!({"$or": []}), ""),
            (json!({"$and": [{"rank": {"$gte": 1}}, {"$not": {"rank": 1}}]}), "b"),
        ];
        for (json, expected) in cases {
            let matches = |value: &serde_json::Value| {
                is_match(&json.to_string(), &value.to_string(), LargeIntegers::Exact)
            };
            let actual: String = values.iter().filter(|(_, v)| matches(v)).map(|v| v.0).collect();
            assert_eq!(actual, expected, "filter: {json}");
        }
    }

    #[test]
    fn invalid_filters_are_refused() {
        let cases = [
            (json!([]), InvalidArgument),
            (json!({"$or": [{"a": [{"$regex": "r"}]}]}), InvalidArgument),
            (json!({"$and": [1]}), InvalidArgument),
            (json!({"$not": 1}), InvalidArgument),
            (json!({"a": {"$in": "12"}}), InvalidArgument),
            (json!({"a": {"$exists": 1}}), InvalidArgument),
            ((0..33).fold(json!(1), |inner, _| json!({"a": inner})), LimitExceeded),
            (json!({"$or": vec![json!({}); 1000]}), LimitExceeded),
        ];
        for (json, expected) in cases {
            let actual = Filter::parse(&json.to_string()).err().map(|error| error.kind());
            assert_eq!(actual, Some(expected), "filter: {json}");
        }
    }
}
