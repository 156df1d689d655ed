//! Client of a Zoweave node's local API.
