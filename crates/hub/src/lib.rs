//! The Zoweave hub: witness, cosigner, relay and broadcast.
