# Clients that follow a node's replicas

## Problem

A paused or vanished machine closes no connection. A client's long poll waits 20 s and its response timeout is 60 to 90 s, so it would notice a takeover a minute late.

## Options

| Option | Verdict |
|---|---|
| A short timeout, or heartbeats on each connection | It cannot tell a silent machine from a busy one, and each false timeout turns a send into an unconfirmed one. |
| Probe the current replica, and try the next after a failure | The client would leave before any other replica is active, and each probe costs the active node a step. |
| Probe the other replicas, and leave once one says that it is active | Chosen. The register decides, and the client only learns the result. A standby answers without its state machine. |

Each other replica gets `GET /readyz` ten times a second. A switch aborts all calls to the former replica, and their usual repetition continues them, as after a restart.
A call that had no effect, because of `not_active` or a refused connection, is repeated below the libraries' retry logic, so commands that make one call also follow.

Two URLs can lead to one process, and two registers' terms are not comparable. So without a later term the client first probes its current replica, for one second, and stays if that answers.

Frames of the call stream and server-sent events have no header. They count with the term of the response that opened them. The thread that renews leases has its own probes, since the application may block the other.

`clients/conformance/test_replicas.py` checks the four clients, the command line and both gateways against mocks, and the four clients against a real standby.
