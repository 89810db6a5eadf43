//! The timed calls, and the data that they need.

use anyhow::Result;
use bytes::Bytes;
use tiermem_client::Client;
use tiermem_client::limits::{MAX_OPERATION_COUNT, MAX_RECORD_BYTES};

use super::interface::NAMESPACE;
use super::step::{Operation, Step, join_lines};
use crate::payload::{PayloadCodec, WriteId};
use crate::tasks::run_concurrently;

/// The size of the objects of a group and of the records of a trace.
const ITEM_BYTES: usize = 100;
/// The number of items in a small group or trace, and in a short read.
pub const SMALL_COUNT: u64 = 10;
const RECORDS_PER_COMMIT: u64 = 1000;
const PAGE_OBJECT_COUNT: u64 = 1000;
const PAGE_OBJECT_BYTES: usize = 16 << 10;
const TRACE: &str = "trace";

/// One measurement. Only `timed` goes through the interface under test.
pub struct Trial {
    pub setup: Vec<Step>,
    pub timed: Step,
    pub checks: Vec<Step>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Repetition {
    Full,
    /// A call that moves much data.
    Reduced,
    /// A call that destroys its dataset. It runs through Rust only.
    Once,
}

/// One row of the report.
pub struct Case {
    pub name: &'static str,
    pub repetition: Repetition,
    /// The argument differs for each trial of a run.
    pub create_trial: Box<dyn Fn(u64) -> Trial>,
}

impl Case {
    fn new(
        name: &'static str,
        repetition: Repetition,
        create_trial: impl Fn(u64) -> Trial + 'static,
    ) -> Self {
        Self { name, repetition, create_trial: Box::new(create_trial) }
    }

    fn repeat_step(name: &'static str, repetition: Repetition, step: Step) -> Self {
        Self::new(name, repetition, move |_| create_trial([], step.clone(), []))
    }
}

fn create_trial(setup: impl Into<Vec<Step>>, timed: Step, checks: impl Into<Vec<Step>>) -> Trial {
    Trial { setup: setup.into(), timed, checks: checks.into() }
}

fn format_name(index: u64) -> String {
    format!("object-{index:09}")
}

/// One group, with the generator of its data.
#[derive(Clone, Copy)]
pub struct Dataset {
    group: &'static str,
    codec: PayloadCodec,
}

impl Dataset {
    pub fn new(seed: u64, group: &'static str) -> Self {
        Self { group, codec: PayloadCodec::new(seed, group) }
    }

    pub fn generate_value(self, index: u64, size: usize) -> Bytes {
        self.codec.generate(WriteId { commit: index, index: 0 }, size)
    }

    pub fn create_step(self, operation: Operation) -> Step {
        Step::new(self.group, operation)
    }

    fn create_put(self, name: &str, value: Bytes) -> Step {
        self.create_step(Operation::Put { name: name.into() }).with_input(value)
    }

    fn create_get(self, name: &str, value: Bytes) -> Step {
        let operation = Operation::Get { name: name.into(), offset: 0, length: None };
        self.create_step(operation).with_expected(value)
    }

    fn create_listing(self, prefix: &str, indexes: std::ops::Range<u64>) -> Step {
        let operation = Operation::ListObjects { prefix: prefix.into() };
        self.create_step(operation).with_expected(join_lines(indexes.map(format_name)))
    }

    fn create_move(self, tier: &'static str) -> Step {
        self.create_step(Operation::Move { tier })
    }

    fn create_put_case(self, repetition: Repetition, size: usize) -> Case {
        Case::new("put", repetition, move |index| {
            let value = self.generate_value(index, size);
            let check = self.create_get("value", value.clone());
            create_trial([], self.create_put("value", value), [check])
        })
    }

    fn create_append_case(self, repetition: Repetition, size: usize) -> Case {
        Case::new("append", repetition, move |index| {
            let record = self.generate_value(u64::MAX - index, size);
            let tail = self.create_step(Operation::Tail { name: TRACE.into(), count: 1 });
            let append = self.create_step(Operation::Append { name: TRACE.into() });
            create_trial(
                [],
                append.with_input(record.clone()),
                [tail.with_expected(join_lines([record]))],
            )
        })
    }

    fn create_deletion(self, name: &str) -> (Step, Step) {
        (self.create_step(Operation::Delete { name: name.into() }), self.create_listing(name, 0..0))
    }

    /// Stores the objects `0..count`.
    pub async fn load_objects(self, client: &Client, count: u64, size: usize) -> Result<()> {
        let commits = (0..count).step_by(MAX_OPERATION_COUNT as usize).map(|start| {
            let indexes = start..count.min(start + MAX_OPERATION_COUNT);
            let commit = indexes.fold(client.group(NAMESPACE, self.group).commit(), |commit, i| {
                commit.put(format_name(i), self.generate_value(i, size))
            });
            async move { Ok(commit.await.map(drop)?) }
        });
        run_concurrently(2, commits).await
    }

    /// Calls on one value of `size` bytes.
    pub async fn prepare_value_cases(self, client: &Client, size: usize) -> Result<Vec<Case>> {
        let repetition = if size > 1 << 20 { Repetition::Reduced } else { Repetition::Full };
        self.load_objects(client, 1, size).await?;
        let (name, value) = (format_name(0), self.generate_value(0, size));
        let get = self.create_get(&name, value.clone());
        let offset = (size - ITEM_BYTES) / 2;
        let length = Some(ITEM_BYTES as u64);
        let get_part = self.create_step(Operation::Get { name, offset: offset as u64, length });
        let get_part = get_part.with_expected(value.slice(offset..offset + ITEM_BYTES));
        let create_tier_case = |name, tier| {
            let get = get.clone();
            Case::new(name, repetition, move |_| {
                create_trial([self.create_move(tier)], get.clone(), [])
            })
        };
        let moved_get = get.clone();
        Ok(vec![
            create_tier_case("get from DRAM", "dram"),
            create_tier_case("get from NVMe", "nvme"),
            Case::repeat_step("get 100 B of it", Repetition::Full, get_part),
            Case::new("move from NVMe to DRAM", repetition, move |_| {
                let setup = [self.create_move("nvme")];
                create_trial(setup, self.create_move("dram"), [moved_get.clone()])
            }),
            self.create_put_case(repetition, size),
            self.create_append_case(repetition, size.min(MAX_RECORD_BYTES as usize)),
        ])
    }

    /// A read of many objects at once, with `gap_bytes` of other data after each one on the disk.
    pub async fn prepare_page_cases(self, client: &Client, gap_bytes: usize) -> Result<Vec<Case>> {
        let gap = self.generate_value(u64::MAX, gap_bytes.max(ITEM_BYTES));
        let commits = (0..PAGE_OBJECT_COUNT).map(|index| {
            let commit = (client.group(NAMESPACE, self.group).commit())
                .put(format_name(index), self.generate_value(index, PAGE_OBJECT_BYTES))
                .put(format!("gap-{index}"), gap.slice(..gap_bytes));
            async move { Ok(commit.await.map(drop)?) }
        });
        run_concurrently(16, commits).await?;
        let read = self.create_range_read("object-", 0..PAGE_OBJECT_COUNT, PAGE_OBJECT_BYTES);
        let tiers = [("read from DRAM", "dram"), ("read from NVMe", "nvme")];
        Ok(Vec::from(tiers.map(|(name, tier)| {
            let read = read.clone();
            Case::new(name, Repetition::Full, move |_| {
                create_trial([self.create_move(tier)], read.clone(), [])
            })
        })))
    }

    fn create_range_read(self, prefix: &str, indexes: std::ops::Range<u64>, size: usize) -> Step {
        let values: Vec<_> = indexes.map(|index| self.generate_value(index, size)).collect();
        self.create_step(Operation::ReadRange { prefix: prefix.into() })
            .with_expected(values.concat())
    }

    /// Calls on a group of `count` objects. `count` is a multiple of `SMALL_COUNT`.
    pub async fn prepare_group_cases(self, client: &Client, count: u64) -> Result<Vec<Case>> {
        use Repetition::{Full, Once, Reduced};
        self.load_objects(client, count, ITEM_BYTES).await?;
        let start = count / 2 / SMALL_COUNT * SMALL_COUNT;
        let (name, indexes) = (format_name(start), start..start + SMALL_COUNT);
        let prefix = &name[..name.len() - 1];
        let create_get = move |index| {
            self.create_get(&format_name(index), self.generate_value(index, ITEM_BYTES))
        };
        let expect_line = |operation, line: &dyn ToString| {
            self.create_step(operation).with_expected(join_lines([line.to_string()]))
        };
        let stat_object = expect_line(Operation::StatObject { name: name.clone() }, &ITEM_BYTES);
        let list_groups =
            expect_line(Operation::ListGroups { prefix: self.group.into() }, &self.group);
        let read_range = self.create_range_read(prefix, indexes.clone(), ITEM_BYTES);
        let remainder = self.create_listing("object-", count - 1..count);
        let delete_range = self.create_step(Operation::DeleteRange { end: format_name(count - 1) });
        Ok(vec![
            Case::repeat_step("get", Full, create_get(start)),
            Case::new("get a random object", Full, move |_| {
                create_trial([], create_get(rand::random_range(0..count)), [])
            }),
            Case::repeat_step("read 10 by prefix", Full, read_range),
            Case::repeat_step("list 10 names", Full, self.create_listing(prefix, indexes)),
            Case::repeat_step("list groups", Full, list_groups),
            Case::repeat_step("stat an object", Full, stat_object),
            Case::repeat_step("stat", Full, expect_line(Operation::StatGroup, &count)),
            Case::repeat_step(
                "explain",
                Full,
                expect_line(Operation::Explain, &(count * ITEM_BYTES as u64)),
            ),
            Case::repeat_step("list all names", Reduced, self.create_listing("", 0..count)),
            self.create_put_case(Full, ITEM_BYTES),
            Case::new("delete an object", Full, move |index| {
                let put = self.create_put("value", self.generate_value(index, ITEM_BYTES));
                let (delete, check) = self.create_deletion("value");
                create_trial([put], delete, [check])
            }),
            Case::repeat_step("delete all but one by range", Once, delete_range),
            Case::repeat_step("list after that", Full, remainder),
            self.create_group_deletion_case("delete the group after that"),
        ])
    }

    /// The deletion of a group that has `count` live objects.
    pub async fn prepare_deletion_cases(self, client: &Client, count: u64) -> Result<Vec<Case>> {
        self.load_objects(client, count, ITEM_BYTES).await?;
        Ok(vec![self.create_group_deletion_case("delete the group")])
    }

    fn create_group_deletion_case(self, name: &'static str) -> Case {
        Case::new(name, Repetition::Once, move |_| {
            let check = self.create_listing("", 0..0);
            create_trial([], self.create_step(Operation::DeleteGroup), [check])
        })
    }

    /// Calls on a trace of `count` records, which is at least `SMALL_COUNT`.
    pub async fn prepare_trace_cases(self, client: &Client, count: u64) -> Result<Vec<Case>> {
        use Repetition::{Full, Once, Reduced};
        let generate_records = |offsets: std::ops::Range<u64>| {
            offsets.map(move |offset| self.generate_value(offset, ITEM_BYTES))
        };
        for start in (0..count).step_by(RECORDS_PER_COMMIT as usize) {
            let records = generate_records(start..count.min(start + RECORDS_PER_COMMIT));
            client.group(NAMESPACE, self.group).commit().append(TRACE, records).await?;
        }
        let create_read = |operation, offsets| {
            self.create_step(operation).with_expected(join_lines(generate_records(offsets)))
        };
        let read_from = |offset, limit| Operation::ReadTrace { name: TRACE.into(), offset, limit };
        let tail = Operation::Tail { name: TRACE.into(), count: SMALL_COUNT };
        let start = (count - SMALL_COUNT) / 2;
        let middle = create_read(read_from(start, Some(SMALL_COUNT)), start..start + SMALL_COUNT);
        Ok(vec![
            Case::repeat_step(
                "read the last 10",
                Full,
                create_read(tail, count - SMALL_COUNT..count),
            ),
            Case::repeat_step("read 10 by offset", Full, middle),
            Case::repeat_step("read all", Reduced, create_read(read_from(0, None), 0..count)),
            self.create_append_case(Full, ITEM_BYTES),
            Case::new("delete the trace", Once, move |_| {
                let (delete, check) = self.create_deletion(TRACE);
                create_trial([], delete, [check])
            }),
        ])
    }
}
