# 54.6 A failover causes false reports in the console

State: fixed

## Found by

An independent model that used the console in a browser.

## Symptom

1. After an emergency rotation or a node's restore during a failover, the home hub listed an invitation that it had not issued, which is the sign of a stolen hub key.
2. Only the acting primary had an alert for that restore, and it named the false invitation.
3. The age of waiting mail restarted at 0 after a failback.
4. The acting primary showed an agent that it served as "At another hub", with "0 envelopes".
5. The next page kept the scroll position, and a phone hid a mailbox's age and size.

## Cause

1. An acting primary divides a group's invitations among 16 accounts for its limits. An account has the type of an invitation id, and the attachment and the alerts took it for one.
   The check of an invitation's share of key logs read that account too.
2. The home hub ignored every rotation that it learned from its cosigners.
3. The returning hub forwards its mailbox before it is the primary again. The acting primary discarded those copies for the newer resent ones, and their age with them.
4. The status was always computed for the hub's own group.
5. The page is updated in place, and tables scrolled sideways.

## Fix

1. A login carries both values, and only the limits use the account.
2. The home hub also raises the alert for a rotation that extends a log it knows and lacks its receipt. The receipt alone was tried first, but an emptied hub then repeated old alerts.
   So did a hub that was restored from a backup, which the audit reported as a false alert. The hub now waits for its rollback check, and raises none if it was restored.
3. The remaining copy takes the earlier time.
4. The primary answers for the agent's group, and the page says that more mail may wait at the home hub.
5. A new page scrolls to the top, and narrow rows wrap.

## Tests

All of `crates/sim/tests/scripted/inspection.rs`. In `tests/monitoring/test_console.py`: `test_acting_primary_says_that_it_serves_an_agent` and `test_views_show_live_data`.

## Cost

While the home hub is down, the acting primary knows only the age of the resent copies. If the home hub is restored too, only the acting primary has the alert.
An attachment of 0.3 keeps its false invitation until the agent rotates, since records are signed.
