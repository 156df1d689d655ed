# 8.4 A mailbox is misreported during and after a failover

State: fixed

## Found by

An independent model that tested the console.

## Symptom

An acting primary's Agent page said that a mailbox which it held was at the dead hub. After the failback, 4 messages counted as 8,
and their age restarted.

## Cause

The page compared the hub with the agent's home instead of its primary. The home hub really stored 8 envelopes, and charged all to
the quotas: one from the sender's hub and one from the former primary, since one hub must not replace another's copy. A transfer
had no age.

## Fix

The page uses the primary. Of two copies with equal headers, the one from the sender's hub replaces the forwarded one, and a
forwarded one that comes second is dropped. Since [17.1](17.1-home-hub-drops-newer-copy.md), both apply only to an older forwarded copy.
A forwarded transfer has `age.mailbox_ms`. Copies under different keys, or from a
sender that has failed over too, remain separate envelopes.

## Tests

In `tests/regressions/test_monitoring.py`: `test_mailbox_keeps_its_size_and_age_through_a_failback`.

## Cost

One byte per transfer. Storing an envelope in a mailbox looks up one absent key per member of the group; that was not measured.
