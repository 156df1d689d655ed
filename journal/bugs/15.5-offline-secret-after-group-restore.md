# 15.5 An agent created with an offline secret during a failover does not attach

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

After any past group restore, an agent that was created with `--secret-file` while its home hub was away stayed `attaching` after that hub's return.

## Cause

New agents of a restored group need an owner proof. Only the home hub records one, and the node erases a supplied secret when the command ends.

## Fix

The creation signs the proof at once, bound to the node's process instead of a link (`identity/owner_proofs.rs`). The node keeps it in memory until the
first attach, and gives it only to the home hub, on request. A hub accepts that binding only for an inception.

## Tests

In `tests/regressions/test_group_restores.py`: `test_agent_created_with_an_offline_secret_in_a_failover_attaches`.

## Cost

One more signature for each agent that is created with a supplied secret. If the node restarts before the attach, the agent still needs
`agent recover --secret-file`, as does every agent without its secret after a group restore.

## Failed attempts and wrong guesses

Two designs were not built. Keeping the proof's key would keep the next rotation key in memory. Storing the proof would let the thief of a backup
revive the first key after another group restore.
