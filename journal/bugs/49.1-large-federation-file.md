# 49.1 A large federation file cannot be published

State: fixed

## Found by

A model that measured the reassignment of cosigners for 1,000 hubs.

## Symptom

`federation publish` fails once the file's binary encoding exceeds 512 KiB.

## Cause

The command has no hub key, so the frame limit of unauthenticated links applies. Each change of a group adds about 170 bytes, which stay until a
later change. By calculation, 1,000 hubs with short names have 460 KB after one reassignment, and 570 KB with names of 20 characters.

## Fix

That limit is 2 MiB, which fits 1,000 hubs with six former groups each. The limit on all unauthenticated links together is unchanged.

## Tests

In `crates/cli/tests/cli/federation_changes.rs`: `file_of_a_thousand_hubs_is_published_and_fetched`.

## Cost

One unauthenticated frame can take four times as long to decode.
