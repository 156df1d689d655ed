# When the MCP gateway acknowledges a message

`delivered` means that the recipient processed the message. For a language model there is no handler whose return marks that
moment. The options were compared by argument.

| Option | Problem |
|---|---|
| Acknowledge when `read_inbox` returns | If the MCP client has timed out or dies, the sender sees `delivered` for a message that no model read. |
| Acknowledge at the next tool call | Clients make calls in parallel, and call again after a timeout, so a later call proves nothing. |
| Acknowledge only with a tool | A model can forget, and the sender then waits. |
| A tool, and also a reply or a task update | Chosen. The usual next action acknowledges, and each `read_inbox` lists the handles that are still open. |

A consumer that prefetches would hold claims on messages that the model may not read for hours, and they would all fail when the
MCP client kills the server. Polling only within `read_inbox` would let the lease expire while the model works. So the Rust
`Consumer` got `set_max_in_flight`: it polls with a limit of 0 between reads. That also replaced its separate code for a stopping
server.

A message id alone does not identify a message, since two senders can derive the same id from one idempotency key. The model gets
a random 12-digit handle instead of copying a 44-character sender and an id.

## Cancelled calls

The MCP library only signals a cancellation, and discards the call's result. The tools kept running: a send was repeated until the
node came back, and a reply was acknowledged and shown to nobody. No test cancelled a call, and the simulator, the lab and the audit
do not run the gateways.

Now the server drops a cancelled tool's future, and the client withdraws an item whose future was polled and then dropped.
Withdrawing on any drop was rejected, since it would silently lose the sends of a program that never awaits them. A reply that no
call awaits goes to `read_inbox` unacknowledged. A cancellation can also cross the result, so a reply remembers its call's id and
becomes unread again.
