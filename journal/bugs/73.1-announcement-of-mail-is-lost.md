# 73.1 An announcement of mail is lost with its link

State: fixed

## Symptom

A hub sends `MailWaiting`, and the node's link or process ends before the agent attaches. The mail then waits for that agent's idle login,
which on a busy hub takes minutes. It needs a node with over 512 agents, or a failover.

## Cause

The hub forgot an announcement once it had sent it.

## Fix

It keeps the agent until its attach, and announces it again whenever the process gets another link or a successor.

## Tests

`mail_is_announced_again_if_its_process_or_link_ends_before_the_attach` in `crates/sim/tests/scripted/identity/waiting_mail.rs`.

## Cost

Each new link of a process repeats the announcements for its agents that are still not attached.
