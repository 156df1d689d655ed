//! Scripted runs of a simulated federation, one module per subject.

mod federation_changes;
mod identity;
mod links;
mod messaging;
mod relay;
