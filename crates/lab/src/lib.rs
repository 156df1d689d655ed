//! Runs a Zoweave federation as real processes, under load and faults, and checks its promises.
//!
//! A [`scenario`] expands to a seeded [`plan`]. A [`run`] carries it out on a [`cluster`] and
//! writes a [`history`]. The [`check`] reads only that history, and yields the [`report`].

mod application;
pub mod check;
pub mod cluster;
pub mod history;
pub mod hosts;
pub mod plan;
pub mod report;
pub mod run;
pub mod scenario;
