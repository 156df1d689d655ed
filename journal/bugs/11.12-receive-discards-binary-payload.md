# 11.12 `receive` acknowledges a binary payload without printing it

State: fixed

## Found by

An independent model that tested the client libraries.

## Symptom

After `send --file`, `receive` printed only the payload's size. No copy remained.

## Cause

The text output had no form for binary data.

## Fix

The line ends with the payload in base64, unless `--output-file` has saved it. Replies and tasks' results are printed the same way.

## Tests

`test_receive_prints_the_binary_payload_that_it_acknowledges` in `tests/regressions/test_stored_payloads.py`.

## Cost

Longer lines.
