# 1.6 Two copies alternate, and fork their logs, while the home hub is down

State: fixed

## Found by

An independent model that tested key logs, revocations, clones and moves.

## Symptom

At an acting primary, two copies with the secret took an agent from each other in turn, without `clone` or `conflict`.
`--replace-secret` on one of them froze most agents.

## Cause

`AwaitingNotice` started no epoch, so the primary knew of no process that held the agent, and the node did not count itself
as displaced. The displaced copy signed a recovery at the sequence number of the other's second event.

## Fix

- A login without a notice takes the same path as any attach. The group records its epoch, and the session excludes other
  processes, is probed and gets `Detached`. It only neither sends nor receives. That covers moves and retirements too.
- A copy can also recover through the cosigners, without a login. A process that had an epoch and learns of such an emergency
  rotation enters `conflict`. For any other recovery it waits 2 s before it inquires.

## Tests

In `crates/sim/tests/scripted/identity`: `copy_that_awaits_a_notice_keeps_the_agent` and
`change_by_another_copy_forks_no_log_while_the_displaced_copy_runs`.

## Cost

`AwaitingNotice` has two new fields, and may need the session log entry first, as `Attached` does.

## Failed attempts and wrong guesses

At first any unknown emergency rotation put an attached process in `conflict`. That also hit a node whose own lost rotation a
peer brought back, so the rule now needs a raised fence too.
