# 11.18 The gateways log payloads

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

`mcp --log trace` logged sent and received texts. `expose` logged a misdirected task's JSON string at its default level.

## Cause

The MCP library logs whole messages, and a parser's error quotes the unexpected value.

## Fix

The MCP library's log is always off. `expose` replaces the parser's error with a fixed text.

## Tests

In `clients/conformance/test_mcp_faults.py`: `test_no_log_level_shows_a_payload`. In `clients/conformance/test_a2a_faults.py`:
`test_invalid_request_neither_stops_the_exposer_nor_is_logged`.

## Cost

The MCP library's diagnostics are unavailable.
