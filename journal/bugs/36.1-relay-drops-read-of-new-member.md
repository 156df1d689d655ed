# 36.1 A primary drops the read of a member that it does not know yet

State: fixed

## Found by

An independent model that read the code.

## Symptom

A node that had a federation version before its primary got no access list from a hub that this version added. If its majority needed
that hub, the node accepted and transmitted nothing until its next link.

## Cause

`AccessRelay::start_read` discarded the request, and a node asks for each member once per link.

## Fix

The primary retains up to 64 such requests per link, and sends each once its federation has the member. It closes a link with more.

## Tests

`read_of_an_unknown_member_continues_once_the_federation_has_it` in `crates/sim/tests/scripted/access_lists.rs`.
