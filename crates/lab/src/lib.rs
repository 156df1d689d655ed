//! Runs a Zoweave federation as real processes, under load and faults, and checks its promises.
//!
//! A [`scenario`] expands to a seeded [`plan`]. A [`run`] carries it out on a [`cluster`] and
//! writes a [`history`]. The [`check`] reads only that history, and yields the [`report`].

pub mod check;
pub mod history;
pub mod plan;
pub mod report;
pub mod scenario;
