//! Scripted runs of a simulated federation, one module per subject.

mod links;
mod messaging;
