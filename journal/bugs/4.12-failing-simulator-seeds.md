# 4.12 A mail fence falls, and a false `unconfirmed` is raised

State: fixed

## Found by

Simulator seeds 305004653 and 927036620.

## Symptom

In the first seed an agent attached with a lower mail fence than before. In the second, an agent recovered although its primary had its entry.

## Cause

1. A node that recovered without an entry attached before the log had its mail fence. A restore to a state with the same fence and version
   then matched the final version.
2. A primary installed its log for a new view whose backup copied in the background, and everything crashed before the view was accepted. The
   backup's tag was then above the last view's, so the two logs did not merge, and the primary's did not suffice alone.

## Fix

1. Both hubs store the entry, with the mail fence, before the attach round.
2. A restarted primary's log suffices (4.2, 4.3).

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `mail_fence_of_a_recovery_without_an_entry_is_logged_before_the_attach` and
`crash_before_a_view_with_a_copying_backup_is_accepted_causes_no_recovery`.

## Cost

One more login and one confirmation in a recovery without an entry.
