# The audit of release 0.4

A model that wrote none of the product compared the documents' promises with [the black-box audit](../tests/audit/README.md), and added the workloads that it lacked.

## Findings

| Finding | Cause | Result |
|---|---|---|
| A channel's read had `follows_gap` although no post was missing. | Product | Fixed ([95.1](bugs/95.1-channel-read-reports-false-gap.md)) |
| A delegation's revocation just after a hub's crash ended the delegator's tasks. | Product | Open ([95.2](bugs/95.2-detached-revocation-ends-tasks.md)) |
| Each run of over ten minutes reported changed outcomes. | The audit queried expired messages after their documented retention. | It queries each message only within its retention. |
