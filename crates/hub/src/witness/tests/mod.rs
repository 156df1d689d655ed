//! Scripted tests of each rule, on witnesses without the hub's other components. Nothing else
//! spreads events here, so a test sees exactly what rounds and catch-up achieve.

mod agent_reads;
mod catch_up;
mod cluster;
mod cold_start;
mod duplicity;
mod group_changes;
mod network;
mod renewals;
mod rounds;
mod views;

use zoweave_protocol::mutation::assert_rule_is_needed;
