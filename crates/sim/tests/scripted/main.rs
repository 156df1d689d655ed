//! Scripted runs of a simulated federation, one module per subject.

mod access_lists;
mod capabilities;
mod checker;
mod conditions;
mod counterexamples;
mod dishonest_members;
mod dishonest_primaries;
mod federation_changes;
mod former_cosigners;
mod health;
mod identity;
mod inspection;
mod keys;
mod limits;
mod links;
mod message_cost;
mod messaging;
mod placement;
mod relay;
mod rollbacks;
mod round_trips;
mod session_log;
mod steady_state;
mod store;
mod tunnels;
mod views;
