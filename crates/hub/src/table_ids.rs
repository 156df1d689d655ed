//! The numbers of a hub's tables, which are part of the storage format.

zoweave_runtime::define_table_ids! {
    RELAY_ENVELOPES = 3,
    RELAY_QUEUES = 4,
    RELAY_COPIES = 5,
    RELAY_EXPIRIES = 6,
    RELAY_USAGE = 8,
    GROUPS = 10,
    AGENT_ENTRIES = 11,
    KEY_EVENTS = 12,
    BUCKETS = 13,
    REGISTRATIONS = 14,
    MOVED_AGENTS = 15,
    EVIDENCE = 16,
    SIGNED_COUNTERS = 19,
    REVOKED_INVITATIONS = 30,
    BULLETINS = 50,
    BULLETIN_SUMMARIES = 51,
    UNPUBLISHED_ROTATIONS = 52,
    BROADCAST_CHARGES = 53,
    CARDS = 60,
    CARD_WORDS = 61,
}
