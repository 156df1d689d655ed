//! Scripted runs of a simulated federation, one module per subject.

mod identity;
mod links;
mod messaging;
mod relay;
