# A new user's and an operator's walkthrough

## Problem and method

Each command had been tested only by its author, who knew what to type. A model that had written none of the code
followed the README and its pages with an empty home directory, and made the usual mistakes on purpose. It then
assembled two federations by hand and followed the runbooks. All runs used a development build on a busy 8-core
machine, so the times below are single observations. A [second pass](#second-pass) tried what this one left out, except the
packages, systemd and Docker.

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

## Second pass

Another model repeated the quick start, and then put a hub and a node on 200 MiB file systems, lowered the limits until a
few commands reached them, and wrote its own lab scenarios. The runbook for a frozen identity, the examples in the
three libraries' READMEs and both gateways worked as written. For the upgrade runbook it could only restart and restore with
one binary, since there is no second release. 30,000 concurrent Python sends to a slow consumer arrived once and in order.
In 121 variants of the files that six more commands read, none was misread.

| Stumble | Fix |
|---|---|
| Seven 16 MB messages to one offline recipient filled the sender's disk, and the node then refused all sends. Its limit per recipient, 8 GiB, assumed a large disk, as the hub's quotas [once did](floods.md). | A stream also stops at half as many bytes as are free. |
| A scenario whose `restore` came after its `duration` passed, with no sign that the fault had not run. | The lab warns. It is no error, because shortening `duration` is a usual way to try a scenario. |
| With only the reserve left on the disk, both `status` commands looked healthy, and `receive` said that it waited for messages. The node was refusing them. | All three report the full disk. |
| A backup to a full disk failed with "writes resume when space is freed". | It says that it cannot create the backup. |
| `hub status` counted an alert, but no command showed it. | `hub alerts`. |
| `hub revoke` refused the id in a `limit_reached` alert if the hub had no record of the invitation, and asked for the whole invitation, which only the flooder has. A test of the previous fix found this. | `--unlisted`. A mistyped id still fails without it. `up` records its invitations. |
| About 200 agents over a rate limit wrote 2,500 lines to their node's log in under two minutes, and the command printed one error seven times. | One line per 5 s, and each distinct error once. |
| For an agent in `conflict`, `agent create` said that the node keeps trying, and `receive` gave no cause. | Both name the state and the runbook. |
| The JavaScript example did not find its package, `request.sh` hid the node's error, and two examples crashed without arguments. | The examples' README has the commands, and the programs print their usage and errors. |

The pages used "notice", "attach" and "tip" without defining them, and none listed the outbox's limits. They now have a
glossary and a section on backpressure.

Two copies of a node that made different emergency rotations while all hubs were down did not fork the log, as we had
expected them to: one won, and the other entered `conflict`. The frozen identity came from the lab's `fork` action instead.

Left as it is:

- Once a write has failed for lack of space, `/metrics` fails too. Prometheus then reports the process as down, after its
  earlier alert for a low disk.
- An agent whose routine rotation exceeds the rate limit is detached until the hub admits it. The default burst is 1,000,000.
- If two limits are reached within one second, the second alert is raised only at that limit's next refusal.
