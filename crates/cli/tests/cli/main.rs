//! End-to-end tests of the `zoweave` binary, with hubs and nodes as real processes.

mod a2a_outages;
mod backup;
mod buckets;
mod capabilities;
mod client_commands;
mod demo;
mod detached_tasks;
mod discovery;
mod doctor;
mod documentation;
mod federation_changes;
mod hostile_input;
mod incidents;
mod keripy;
mod local_api;
mod lost_hubs;
mod manual_setup;
mod markdown_links;
mod replicas;
mod storage_faults;
mod support;
mod traffic;
mod up;
mod upgrades;
mod wait_reasons;
