//! The `zoweave` command.

fn main() {}
