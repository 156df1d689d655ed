/** @import { Agent, Label, Page, View } from "../types.js" */
import { fetchJson } from "../api.js";
import {
  buildAgentUrl,
  renderAgentLink,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderForm,
  renderIndicator,
  renderPagination,
  renderTable,
} from "../components.js";
import { formatCount, formatQuantity } from "../format.js";

/** @type {Record<Agent["status"], Label>} */
export const AGENT_LABELS = {
  active: { text: "Active", tone: "success" },
  withheld: { text: "Withheld", tone: "warning" },
  unverifiable: { text: "Unverifiable", tone: "error" },
  duplicitous: { text: "Duplicitous", tone: "error" },
  retired: { text: "Retired", tone: "neutral" },
  homed_elsewhere: { text: "At another hub", tone: "neutral" },
};

/** @type {View} */
export const agentsView = {
  title: "Agents",
  description: "The identifiers that this hub witnesses. Only their nodes know their names.",
  async render({ status, parameters }) {
    /** @type {Page<Agent>} */
    const { items, next } = await fetchJson(`agents?${parameters}`);
    const search = renderForm(
      { type: "search", label: "Identifier or address", action: "Look up" },
      (address) => {
        location.hash = buildAgentUrl(address.replace(/@.*/, ""));
      },
    );
    return [
      renderCard(
        formatQuantity(status.groups[0].agent_count, "resident agent"),
        search,
        items.length === 0
          ? renderEmptyState(
              "agents",
              "No agents yet",
              "Invite a node with “zoweave hub invite”. Its agents will appear here.",
            )
          : renderTable(items, [
              ["Identifier", (agent) => renderAgentLink(agent.id)],
              ["Status", (agent) => renderBadge(AGENT_LABELS[agent.status])],
              ["Session", (agent) => renderIndicator(describeSession(agent))],
              ["Rotations", (agent) => formatCount(agent.tip.sequence_number), "numeric"],
              ["Queued", (agent) => formatCount(agent.mailbox.envelope_count), "numeric"],
            ]),
        renderPagination(
          parameters.has("after") && "#agents",
          next !== null && `#agents?after=${next}`,
        ),
      ),
    ];
  },
};

/**
 * @param {Agent} agent
 * @returns {Label}
 */
export function describeSession(agent) {
  if (agent.is_attached === null)
    return { text: `Session at ${agent.primary_hub}, if any`, tone: "neutral" };
  return agent.is_attached
    ? { text: "Attached", tone: "success" }
    : { text: "Not attached", tone: "neutral" };
}
