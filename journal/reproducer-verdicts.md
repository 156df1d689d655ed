# Five reproducers that ended with an error

Of the 214 scripts with which independent models had shown the bugs of 0.2, five neither passed nor failed on 0.3: a step of their set-up timed out or was refused.
That could have hidden a bug. We read why each stopped, changed only that step, and ran it on 0.3 with its own final check.

In all five the script was outdated, and the product right.

| Case | Where it stopped | Why that is right | With the step changed |
|---|---|---|---|
| A JSON number that rounds to infinity stops a Python worker ([5.8](bugs/5.8-numbers-rounded.md)). | The command line refused the number. | It is not finite. 0.2 accepted it only through the rounding error of [6.10](bugs/6.10-numbers-and-headers-altered.md). | No such step exists. `test_number_that_rounds_to_infinity_is_refused` shows that the node refuses it too. |
| A node that is restored without its home hub creates a second identity with a revoked key ([1.9](bugs/1.9-second-identity-after-restore.md)). | It waited for `/readyz`. | The node had found the later agent through the cosigners, and rotated its key. Only the home hub can sign that notice, so the agent was `awaiting_notice`. | Without the wait, the move and the repeated creation keep the identifier, and the revoked key stays revoked. |
| The same, with mail to the published address | It waited for `node status --wait`. | The same | The identifier is kept, and the mail is delivered. |
| A replacement of the secret without the home hub skips later agents ([1.1](bugs/1.1-revocation-skips-later-agents.md)). | It waited for `node status --wait`. | The same | Both agents rotate, and the command exits with 1 until the hub has witnessed that. The copy with the old secret gets no agent. |
| A quota's refusal evicts acknowledged mail ([3.10](bugs/3.10-quota-evicts-acknowledged-mail.md)). | With one of two hubs stopped, it waited for the other to store 200 messages. | A transmission needs a majority of its group, so the mail waited at the sender's node. | With 14 hubs, and the recipient's group stopped where it does not overlap the sender's, the two hubs hold 150 and 50 messages, and all 200 are handled. |

The second case did show a fault of another kind. The node's other agent worked, so `/readyz` should have succeeded. That is [54.3](bugs/54.3-readiness-ignores-mail.md).
