/** @import { Invitation, Label, View } from "../types.js" */
import { fetchJson } from "../api.js";
import { renderBadge, renderCard, renderEmptyState, renderTable } from "../components.js";
import { NO_VALUE, formatCount, formatQuantity, formatTime } from "../format.js";

/** The hub reads every agent's record for this view, so it is refreshed less often. */
const CACHE_MS = 10_000;

/** @type {View} */
export const invitationsView = {
  title: "Invitations",
  description: "The credentials with which nodes host agents on this hub.",
  async render() {
    /** @type {Invitation[]} */
    const invitations = await fetchJson("invitations", CACHE_MS);
    return [
      renderCard(
        formatQuantity(invitations.length, "invitation"),
        "Revoke one with “zoweave hub revoke”",
        invitations.length === 0
          ? renderEmptyState("invitations", "No invitations yet", "Run “zoweave hub invite”.")
          : renderTable(invitations.toReversed(), [
              ["Id", ({ id }) => id, "identifier"],
              ["Label", ({ label }) => label || NO_VALUE, "name"],
              ["Status", (invitation) => renderBadge(describeInvitation(invitation))],
              [
                "Issued",
                ({ issued_at }) => (issued_at === null ? NO_VALUE : formatTime(issued_at)),
                "muted",
              ],
              ["Links", ({ link_count }) => formatCount(link_count), "numeric"],
              ["Agents", ({ agent_count }) => formatCount(agent_count), "numeric"],
            ]),
      ),
    ];
  },
};

/**
 * @param {Invitation} invitation
 * @returns {Label}
 */
function describeInvitation({ issued_at, revoked_at }) {
  if (revoked_at !== null) return { text: "Revoked", tone: "neutral" };
  return issued_at === null
    ? { text: "Not issued here", tone: "error" }
    : { text: "Valid", tone: "success" };
}
