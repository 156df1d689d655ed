//! Zoweave's wire types, sealing, notices and federation file.
