# 24.4 An open poll does not get the claims of an unblocked sender

State: fixed

## Found by

Simulator seed 1000000005298, at `fade0641`.

## Symptom

A consumer's claims were withheld because their sender was blocked. After the block was removed, they stayed withheld until the poll's timeout.

## Cause

`handle_access_change` schedules only the consumers whose claims it releases.

## Fix

It schedules all consumers, which costs one pass over their offers per changed rule.

## Tests

`open_poll_gets_a_withheld_claim_once_its_sender_is_unblocked`
