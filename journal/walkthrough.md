# A new user's and an operator's walkthrough

## Problem and method

Each command had been tested only by its author, who knew what to type. A model that had written none of the code
followed the README and its pages with an empty home directory, and made the usual mistakes on purpose. It then
assembled two federations by hand and followed the runbooks. All runs used a development build on a busy 8-core
machine, so the times below are single observations. It did not try the packages, systemd, Docker, a full disk, a real
flood, an upgrade, or the runbook for a frozen identity.

The quick start and the examples that it typed ran as written. Most stumbles were in commands that could not finish.

## Silent waits

With a hub, a cosigner or the recipient's application missing, `agent create`, `rotate`, `send --wait`, `resolve` and
`log export` printed nothing until their timeout: between 15 s and 24 h. The node logged nothing when it lost its hub.
The Python and TypeScript clients repeated a send for five minutes without a word.

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. Waiting is correct: the rotation or message succeeds once the hub returns. |
| Run `doctor`'s checks before each command | Not built. It costs every command round trips, and misses a fault that starts later. |
| After 2 s, poll the node for its reason and print each change | Chosen. A fast command pays nothing. |

`GET /v1/status` now has `wait_reason`, which `node status` and `doctor` show too. The node logs the start and end of an
outage, and the two clients log the cause of a retry once.

## Other stumbles

| Stumble | Fix |
|---|---|
| `hub init --address HOST:27410` published that port and listened on 7410. | `listen` takes the address's port. |
| A second maintainer with an old federation file was told to delete the plan, and `fetch` refused to run. | `fetch` runs, and the error names it. |
| After "Restore without a backup", `secrets/` had mode 755 and `doctor` failed. | `init` restricts an existing directory. |
| With a revoked invitation, `node status` said `connected`, because a link to another hub was open. | It reports the link to the hub that it names. |
| A removed hub described itself as `current`. | Its status and console say that it was removed. |
| The demo's stop took 2.1 s. The node waited for the detach round of a frozen agent, which never has a round. | The hub ends that session at once; the stop took 0.18 s. |
| `ID=$(zoweave send …)` captured `ID pending`, unlike `task open`. | Without `--wait` it prints only the id. |
| `agent create` printed a retired agent's address and succeeded. | It fails. |
| `task show ID` needed `--agent`, and `message show ID` did not. | `--agent` is optional in both. |
| A `receive --output-file` that timed out left an empty file, which made the next attempt fail. | It removes the file. |
| A message that `receive` could not print became a dead letter without notice. | The error gives the command that retries it. |
| A wrong directory, a stopped node, a used port, another hub's admin port, `--timeout 10m`, `--replace-secret` with names and a move from a dead hub gave errors without a next step. | Each names it. |
| `zoweave … \| head` printed `Broken pipe`. | It exits without a message. |

## Files

Configuration, federation, invitation, secret, key log and scenario files were read in 136 generated variants. Byte
order marks, CRLF and surrounding whitespace changed no result. Invalid TOML or JSON was rejected with its position,
and a federation file with a changed value was reported as unusable. A UTF-16 invitation was rejected as not UTF-8.
Nothing needed a fix.

## Wrong guesses

- An emergency rotation with no reachable hub seemed to wait for ever. It waited for its 2 min timeout, in silence.
- `message show` without `--agent` was thought to make one request per agent. It makes one per 1,000 agents and one
  per 10,000: 207 ms for 1,502 agents, against 47 ms with `--agent`. That does not justify a new route.

## Left as it is

- `agent create --timeout 1s` waits 10 s if the hub has not yet listed the node's agents. It prints why.
- Operators' commands take the directory as an argument, and applications' commands take `--node`.
- `node token --create --agent NAME` accepts a name that no agent has, since it also works while the node is stopped.
