//! Key lookups, revocation, the broadcast and the directory.

mod acting_lookups;
mod aggregation;
mod broadcast;
mod broadcast_shares;
mod bursts;
mod clock_steps;
mod directory;
mod dishonest_hubs;
mod distant_hubs;
mod duplicity;
mod forged_records;
mod group_limits;
mod invitation_limits;
mod lookup;
mod missed_revocations;
mod popular_agents;
mod revocation;
pub mod support;
mod untrusted_input;
