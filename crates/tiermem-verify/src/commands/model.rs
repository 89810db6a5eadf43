//! `tiermem-verify model`

use std::num::NonZero;
use std::time::Instant;

use anyhow::{Result, ensure};
use tiermem_verify::model::cutover::{self, CutoverModel};
use tiermem_verify::model::early_apply::{self, EarlyApplyModel};
use tiermem_verify::model::holes::{self, HoleModel};
use tiermem_verify::model::membership::{self, MembershipModel};
use tiermem_verify::model::one_round::{self, OneRoundModel};
use tiermem_verify::model::restart::{self, RestartModel};
use tiermem_verify::model::term_queries::{self, TermQueryModel};
use tiermem_verify::model::{Report, SearchOrder, check_model};

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of search threads.
    #[arg(long, global = true, default_value = "4")]
    threads: NonZero<usize>,
    /// The order of the search.
    #[arg(long, global = true, default_value = "depth-first")]
    order: SearchOrder,
    /// The model [default: all, with their default bounds]
    #[command(subcommand)]
    model: Option<ModelCommand>,
}

#[derive(clap::Parser, Clone, Copy, Debug)]
enum ModelCommand {
    /// Checks elections, commits and reads under restarts with older or empty disks.
    Restart {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: restart::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<restart::Rule>,
    },
    /// Checks that former voters form no quorum after replacements and a split.
    Membership {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: membership::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<membership::Rule>,
    },
    /// Checks concurrent migration attempts and the deletion of packs and segments.
    Cutover {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: cutover::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<cutover::Rule>,
    },
    /// Checks a holder that frees one payload of a segment by a hole.
    Holes {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: holes::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<holes::Rule>,
    },
    /// Checks a commit whose payload is attached to its entry.
    OneRound {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: one_round::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<one_round::Rule>,
    },
    /// Checks a leader that applies committed entries before its own disk has them.
    EarlyApply {
        #[command(flatten, next_help_heading = "Bounds")]
        bounds: early_apply::Bounds,
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<early_apply::Rule>,
    },
    /// Checks a read whose client counts the terms of the voters.
    TermQueries {
        /// Removes a rule, to show the counterexample that it prevents.
        #[arg(long, value_name = "RULE", help_heading = "Variants")]
        without: Option<term_queries::Rule>,
    },
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let parse_defaults = |name| clap::Parser::parse_from(["model", name]);
    let commands = match arguments.model {
        Some(command) => vec![command],
        None => [
            "restart",
            "membership",
            "cutover",
            "holes",
            "one-round",
            "early-apply",
            "term-queries",
        ]
        .map(parse_defaults)
        .to_vec(),
    };
    let (order, thread_count) = (arguments.order, arguments.threads.get());
    for command in commands {
        println!("{command:?}");
        let start_time = Instant::now();
        let report = match command {
            ModelCommand::Restart { bounds, without } => {
                check_model(RestartModel::new(bounds, without)?, order, thread_count)
            }
            ModelCommand::Membership { bounds, without } => {
                check_model(MembershipModel::new(bounds, without)?, order, thread_count)
            }
            ModelCommand::Cutover { bounds, without } => {
                check_model(CutoverModel { bounds, removed_rule: without }, order, thread_count)
            }
            ModelCommand::Holes { bounds, without } => {
                check_model(HoleModel { bounds, removed_rule: without }, order, thread_count)
            }
            ModelCommand::OneRound { bounds, without } => {
                check_model(OneRoundModel::new(bounds, without)?, order, thread_count)
            }
            ModelCommand::EarlyApply { bounds, without } => {
                check_model(EarlyApplyModel::new(bounds, without)?, order, thread_count)
            }
            ModelCommand::TermQueries { without } => {
                check_model(TermQueryModel { removed_rule: without }, order, thread_count)
            }
        };
        let Report { state_count, max_depth, counterexamples, unreached_properties } = report;
        println!("{state_count} states, depth {max_depth}, {:.1?}", start_time.elapsed());
        for (property, actions) in &counterexamples {
            println!("violated: {property}");
            (1..).zip(actions).for_each(|(step, action)| println!("{step:4}. {action}"));
        }
        ensure!(counterexamples.is_empty(), "the model has a counterexample");
        for property in unreached_properties {
            println!("not reached within these bounds: {property}");
        }
        println!("all safety properties hold");
    }
    Ok(())
}
