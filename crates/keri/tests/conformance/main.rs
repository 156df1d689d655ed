//! Agreement with keripy, the reference implementation, and properties of the codec.

mod fixtures;
mod properties;
