# Capabilities instead of wire versions

Each release so far changed the ALPN name, and the first operator to upgrade was down until the last had. Offering two names at once
was always possible, but would have meant two complete sets of frame types. [Links](../docs/protocol/links.md#capabilities) has the rules that replace it.

| Question | Options | Choice |
|---|---|---|
| Where | ALPN names; a frame of its own; a field of the first frame | The field. ALPN selects one name, not a set, and the simulator has no TLS. A frame would cost one more per link. |
| What | Names; a release number; bits | Bits. Names from strangers need limits and escaping, and a number cannot express a backport or a withdrawn feature. |
| An unknown variant inside a known frame | Ignore it; close the link | Close, as before. Frames are batches, so ignoring one would silently drop its known entries too. |
| A member that is away | It keeps its last set; it has none | It keeps it within a process, so an outage changes no behavior. A stored set could be stale after a restore, so a new process assumes none. |
| New fields | A tagged encoding; new variants | New variants. Tags would cost bytes and time on every message, for a change that happens once per release. |

Capabilities describe links. Sealed content, bulletins and the federation file pass through hops that do not interpret them, or reach receivers without a link
to their author. A release that changes one must first add a frame that asks for the receivers' sets. Hubs already know those of their nodes, so that needs no new wire version, but it is not built.

This release assigns no number. The tests give some processes of a simulated federation one through their configuration, which no file sets.
