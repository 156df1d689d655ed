//! The Zoweave node: agents' keys, outbox, inbox, tasks and the local API.
