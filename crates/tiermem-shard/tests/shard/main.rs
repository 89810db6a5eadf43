//! Tests of the state machine through its public interface.

mod commits;
mod files;
mod fixture;
mod garbage;
mod migrations;
mod model;
mod random_commands;
