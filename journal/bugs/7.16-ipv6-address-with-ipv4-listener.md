# 7.16 An IPv6 `--address` gets an IPv4 listener

State: fixed

## Found by

An independent model that tested installations.

## Symptom

No peer could connect to a hub from `hub init --address [::1]:7410`.

## Cause

The default of `listen` was always `0.0.0.0`.

## Fix

It is `[::]` for an IPv6 address. `init` resolves no names, so a host name that has only IPv6 addresses needs `--listen`.

## Tests

In `tests/regressions/test_commands.py`: `test_ipv6_address_selects_an_ipv6_listener`.

## Cost

None.
