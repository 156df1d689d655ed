# 21.3 A late reply without a current notice hides all other mail from `read_inbox`

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

While the replier's home hub was down beyond `notice_ttl`, reads with the default wait returned nothing.

## Cause

A read first waited up to 2 s, its whole default wait, for every listed late reply.

## Fix

Late replies precede other mail by only 250 ms, and a claimed one waits only that long for the others. The queue's `oldest_age_ms`
is still 0 while the sender is checked, as that field counts only messages that a consumer could claim.

## Tests

In `tests/regressions/test_client_commands.py`: `test_unverifiable_late_reply_hides_no_other_message`.

## Cost

A late reply whose claim takes over 250 ms can follow other mail.
