# A second reading before release 0.4

A model that had written none of this code read the changes that only their authors had checked, and tried to break them. Each fixed bug's test failed before its fix.

| Change | Attempt | Result |
|---|---|---|
| Endorsements | The application repeats its calls while the node recovers. | **Out of order.** Fixed ([93.1](bugs/93.1-repeated-call-follows-lost-mail.md)). |
| First contact after an evacuation | The old group is `Unreachable`, and the new hub denies the agent. | **The sender's node aborted.** Fixed ([93.2](bugs/93.2-unknown-answers-abort-node.md)). |
