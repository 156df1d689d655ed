# 12.4 A restore from before a secret's replacement revives a revoked token

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

With the secret off the host, the token read payloads although the node had reached its hub.

## Cause

The list's id derives from the newest secret. Later revocations went to the new list, and the restored node read the old one.

## Fix

The node keeps its last 8 former keys and writes their lists too. It applies nothing from them, since their secrets may have
leaked.

## Tests

`crates/sim/tests/scripted/access_lists.rs`: `list_of_a_replaced_secret_gets_later_rules`.

## Cost

A hub stores each entry once per key.
