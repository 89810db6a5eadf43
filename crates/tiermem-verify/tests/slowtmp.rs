#![allow(dead_code, missing_docs)]
#[path = "scenarios/breakpoint.rs"]
mod breakpoint;
#[path = "scenarios/fixture.rs"]
mod fixture;
#[path = "scenarios/open_loop.rs"]
mod open_loop;
#[path = "scenarios/placement.rs"]
mod placement;
#[path = "scenarios/slow_nodes.rs"]
mod slow_nodes;
#[path = "scenarios/unequal_nodes.rs"]
mod unequal_nodes;
