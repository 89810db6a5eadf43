//! Exhaustive checks of bounded models, with `stateright`.
//!
//! - [`restart`]: elections, commits and reads under restarts with a current, older or empty disk.
//! - [`membership`]: the same faults across successive replacements and a split.
//! - [`cutover`]: migration attempts and the deletion of files, on the production state machine.
//! - [`one_round`]: a commit whose payload is attached to its entry.
//! - [`early_apply`]: a leader that applies committed entries before its own disk has them.
//! - [`term_queries`]: a read whose client counts the terms of the voters.
//! - [`holes`]: a holder that frees one payload of a segment.
//!
//! Each model has variants without one rule. Their counterexamples show that the check can fail.

pub mod cutover;
pub mod early_apply;
pub mod holes;
pub mod membership;
pub mod one_round;
pub mod restart;
pub mod term_queries;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The result of one check.
#[derive(Debug)]
pub struct Report {
    /// The number of distinct states, after symmetry reduction.
    pub state_count: usize,
    /// The length of the longest explored path.
    pub max_depth: usize,
    /// The actions that lead to a violation, by property. The search ends at the first violation.
    pub counterexamples: BTreeMap<&'static str, Vec<String>>,
    /// The `sometimes` properties that no explored state satisfies.
    pub unreached_properties: Vec<&'static str>,
}

/// The order in which states are explored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum SearchOrder {
    /// Finds short counterexamples, but keeps a whole level of states in memory.
    BreadthFirst,
    /// Keeps little more than a hash of each state in memory.
    DepthFirst,
}

/// Explores `model` on `thread_count` threads.
pub fn check_model<M>(model: M, order: SearchOrder, thread_count: usize) -> Report
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq,
{
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    match order {
        SearchOrder::BreadthFirst => create_report(&builder.spawn_bfs().join()),
        SearchOrder::DepthFirst => create_report(&builder.spawn_dfs().join()),
    }
}

fn create_report<M>(checker: &impl Checker<M>) -> Report
where
    M: Model,
    M::State: Clone + PartialEq,
    M::Action: Clone + Debug + PartialEq,
{
    let mut discoveries = checker.discoveries();
    let (mut counterexamples, mut unreached_properties) = (BTreeMap::new(), Vec::new());
    for property in checker.model().properties() {
        match (property.expectation, discoveries.remove(property.name)) {
            (Expectation::Sometimes, None) => unreached_properties.push(property.name),
            (Expectation::Always, Some(path)) => {
                // The checker may have extended the path beyond its first violation.
                let steps = path.into_vec().into_iter();
                let actions = steps
                    .take_while(|(state, _)| (property.condition)(checker.model(), state))
                    .filter_map(|(_, action)| Some(format!("{:?}", action?)));
                counterexamples.insert(property.name, actions.collect());
            }
            _ => {}
        }
    }
    let (state_count, max_depth) = (checker.unique_state_count(), checker.max_depth());
    Report { state_count, max_depth, counterexamples, unreached_properties }
}
