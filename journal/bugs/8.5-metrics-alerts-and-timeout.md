# 8.5 Metrics fail, an alert is dropped, and a timeout is ignored

State: fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

`/metrics` failed on a full disk. The second of two `limit_reached` alerts within a second was dropped. `agent create --timeout
1s` took 10 s.

## Cause

Metrics needed the state machine, which refuses commands after a failed write. Alerts without an agent counted as repeats by their
kind alone. A creation waited at least 10 s for the hub's list of agents.

## Fix

In that state, `/metrics` has `ready` 0 and the metrics of the process and its disk. Such an alert is a repeat only with the same
detail. The wait for the list follows the request's, and is at least 1 s; `wait_ms=0` keeps the 10 s.

## Tests

In `tests/regressions/test_monitoring.py`: `test_metrics_report_a_full_disk`,
`test_simultaneous_refusals_raise_one_alert_per_limit`. In `tests/regressions/test_commands.py`:
`test_creation_ends_at_its_timeout_while_no_hub_answers`.

## Cost

None.
