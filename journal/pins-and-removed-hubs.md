# Pins after wrong clocks, full disks and removed hubs

## Wrong clocks

| State | Fault | Now |
|---|---|---|
| A pin's latest notice time | It was a maximum, so one notice from the future blocked sends until that time. | A time beyond the clock's tolerance is replaced. |
| An agent's own notice | It was renewed by age, and a notice from the future has none. | A clock step, or an invalid notice, starts requests with a backoff. |
| Old decryption keys, the recency of pins | One reading weeks ahead deleted the keys. | Both use the store's run time. A node that is often off keeps old keys longer. |

The simulator stepped one clock at a time, by minutes at most. A notice with a wrong time needs a quorum of wrong clocks.
Random runs now also step all clocks together, by up to twice `notice_ttl`.

Mail that waited in a mailbox for `notice_ttl` was rejected, and needed its sender again. The notice is not signed by the
sender, so the recipient now fetches the current one for the same tip. That gives an attacker nothing: anyone can fetch it.

## Disk accounts

Refusing a pushed rotation would keep a revoked key in use. Storing only the key state would lose the evidence of a fork.
So a verified event that does not fit is dropped, and its pin is unusable until it advances. The account is that of the
hub that first vouched for the agent, since a move can name any hub without its consent.

## Removed hubs

The random maintainers never removed a hub that had agents, and the checker excused `unknown_recipient` after any removal.
That exemption is gone.

| Option for an abandoned agent's move | Result |
|---|---|
| Sign on the operator's command alone | A restored node forks its log. It remains only for a group of which no member is left. |
| Keep the group running without its home hub | Needs catch-up and versions for a group that the file no longer lists. |
| Former cosigners answer from the rows that they kept | Chosen. They store nothing, which suffices because the journal repeats both events of a move. |

An alias that names a removed hub is resolved by asking every hub. Asking only the former cosigners would miss exactly the
agents that moved after the removal. The retry interval grows with the hub count, so the query rate per peer stays the same.
