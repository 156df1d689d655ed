# How a lease survives a blocked event loop

A consumer's lease was renewed by its open poll. A handler that blocked the event loop let that poll end, so after `lease` the node
reported `outcome_unknown` for a message that was then handled.

| Option | Problem |
|---|---|
| A longer default lease | Some handler is slower still, and each real crash is noticed later. |
| An open connection is the lease | Needs no thread. But a stopped process, or a vanished host behind a proxy, keeps its claims without bound. |
| Poll from another thread | Each message changes threads, which costs the blocking Python client 1.2 ms ([clients.md](clients.md)). |
| Another thread sends an empty acknowledgement three times per lease | Chosen. The message path is unchanged. |

The price is one thread, and one call every 5 s per consumer. A handler that never returns keeps its claim until the process is
killed, as an asynchronous one always did. A Python extension that holds the GIL for a whole lease still loses it.
