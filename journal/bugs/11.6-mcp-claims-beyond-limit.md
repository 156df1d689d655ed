# 11.6 MCP claims messages beyond `limit`

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

With three late replies held, `read_inbox` with a limit of 1 claimed four messages, and a kill failed the unread ones.

## Cause

The consumer's limit counted another consumer's claims, and the surplus stayed claimed between reads.

## Fix

Each read has its own consumer, which takes one response and releases any other claim. See 6.4.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_read_claims_at_most_its_limit`.

## Cost

One more poll per read.
