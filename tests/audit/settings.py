"""Values that both the run and the checks depend on."""

HUB_COUNT = 6
COSIGNER_THRESHOLD = 3
NOTICE_TTL_MS = 30_000
MAX_CLOCK_SKEW_MS = NOTICE_TTL_MS // 6
RECOVERY_TIMEOUT_MS = 2_000

# Two clocks with opposite offsets still differ by less than `MAX_CLOCK_SKEW_MS`.
MAX_CLOCK_OFFSET_MS = 2_000

# docs/protocol/relay.md: smaller envelopes can overtake one of this size on a link.
LARGE_PAYLOAD_SIZE = 65_536

# Longer than any run, so that expiry cannot hide a message or task that is stuck.
LONG_TTL_MS = 86_400_000

# Bounds each wait for progress. It detects a hang and does not measure speed.
PROGRESS_TIMEOUT_S = 120

# Every payload contains this text, so that a scan finds plaintext.
PAYLOAD_MARKER = "audit-plaintext-marker"

FINAL_TASK_STATES = frozenset({"completed", "failed", "canceled", "rejected"})
