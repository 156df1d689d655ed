# How a node follows its group's primary

## Problem

A node had links only to its home hub, so its agents stopped for as long as that hub was away.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What belongs to a serving hub? | Slots per member, as the split of `Identity` had prepared. A failover would then reassign every agent before the first login. | Slots per group. A failover replaces only their links. |
| How does a node get the next view? | Polling the members after a failure, which never starts for a paused hub and an idle node. Links to all five cosigners, which multiply each hub's idle links by six. | One standby link, and more only while it or the primary fails |
| A deposed primary ends every epoch. | Logging in again at once, as after any `Detached`: all agents would sign a login for the wrong hub, and then compete at the right one. | `Detached` defers an idle agent like the loss of its link. |
| Pins on the new link | Confirming eight days of pins first, which grows with their number. Watching them on the standby link too, which doubles the pushes. | One page, and any other pin at its first use |
| Is the stored view a lower bound? | Yes: a group that was restored as a whole could then be below it for ever. | Only views that this process received are. |
