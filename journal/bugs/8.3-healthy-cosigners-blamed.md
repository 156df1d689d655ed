# 8.3 A stalled rotation blames the healthy cosigners

State: fixed

## Found by

An independent model that tested the console.

## Symptom

With three cosigners stopped and a rotation pending, the hub reported "0 of 5 sign".

## Cause

A cosigner answers a proposal with a new tip only once `t - 1` others confirm that tip, and the hub starts no test round while
another is open.

## Fix

During a stall, the home hub follows its proposals with an empty `CheckTips`, which every current cosigner answers. A test round
would have hidden the stall, since it completes.

## Tests

In `tests/regressions/test_monitoring.py`: `test_stalled_rotation_blames_only_the_stopped_cosigners`.

## Cost

Up to one small request per cosigner and round, only during a stall.
