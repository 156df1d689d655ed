/** @import { AgentHistory, KeyEvent, Label, Status, View } from "../types.js" */
import { ApiError, fetchJson } from "../api.js";
import {
  buildAgentUrl,
  renderBadge,
  renderBanner,
  renderCard,
  renderEmptyState,
  renderPagination,
  renderStatistics,
} from "../components.js";
import { html } from "../dom.js";
import { NO_VALUE, formatAge, formatBytes, formatCount, formatQuantity } from "../format.js";
import { AGENT_LABELS, describeSession } from "./agents.js";
import { renderEventFields, renderFork } from "./duplicity.js";

/** @type {Record<NonNullable<KeyEvent["reason"]>, Label>} */
const ROTATION_LABELS = {
  routine: { text: "Routine rotation", tone: "accent" },
  unconfirmed: { text: "Rotation after an unconfirmed stop", tone: "warning" },
  restored: { text: "Rotation after a restore", tone: "warning" },
  emergency: { text: "Emergency rotation", tone: "error" },
};

/** @type {View} */
export const agentView = {
  title: "Agent",
  description: "The verified key log of one identifier.",
  async render({ status, parameters }) {
    const id = parameters.get("id") ?? "";
    const query = parameters.has("before") ? `?before=${Number(parameters.get("before"))}` : "";
    try {
      return renderHistory(
        await fetchJson(`agents/${encodeURIComponent(id)}${query}`, 2000),
        query !== "",
        status,
      );
    } catch (error) {
      if (!(error instanceof ApiError && [400, 404].includes(error.status))) throw error;
      return [
        html(
          "div.card",
          {},
          renderEmptyState(
            "agents",
            "Unknown agent",
            `None of this hub's groups holds the identifier “${id}”.`,
          ),
        ),
      ];
    }
  },
};

/**
 * @param {AgentHistory} agent
 * @param {boolean} isLaterPage
 * @param {Status} status
 */
function renderHistory(agent, isLaterPage, { name: hubName, time: now }) {
  const oldestShown = agent.events.at(-1)?.sequence_number ?? 0;
  const url = buildAgentUrl(agent.id);
  const isGuest = agent.primary_hub === hubName && agent.home_hub !== hubName;
  return [
    isGuest &&
      renderBanner(
        "warning",
        `This hub serves the agent while ${agent.home_hub} is away`,
        `More mail may wait at ${agent.home_hub}. The count and the age below cover only this hub.`,
      ),
    renderStatistics([
      [
        "Status",
        isGuest && agent.status === "active" ? "Served here" : AGENT_LABELS[agent.status].text,
        describeSession(agent).text,
      ],
      ["Home hub", agent.home_hub, "Named by the latest event"],
      ["Rotations", formatCount(agent.tip.sequence_number), "Since the inception"],
      agent.is_attached === null && agent.mailbox.envelope_count === 0
        ? ["Mailbox", NO_VALUE, `At ${agent.primary_hub}`]
        : [
            "Mailbox",
            formatQuantity(agent.mailbox.envelope_count, "envelope"),
            `${formatBytes(agent.mailbox.byte_count)} · oldest: ${formatAge(agent.mailbox.oldest_stored_at, now)}`,
          ],
    ]),
    agent.fork && renderFork(agent.fork),
    renderCard(
      "Key history",
      html("span.identifier", {}, agent.id),
      html(
        "ol.timeline",
        {},
        ...agent.events.map((event) => renderEvent(event, event.digest === agent.tip.digest)),
      ),
      renderPagination(isLaterPage && url, oldestShown > 0 && `${url}&before=${oldestShown}`),
    ),
  ];
}

/**
 * @param {KeyEvent} event
 * @param {boolean} isLatest
 */
function renderEvent(event, isLatest) {
  const { text, tone } = describeEvent(event);
  return html(
    "li",
    {},
    html(`span.marker.${tone}`, {}, String(event.sequence_number)),
    html(
      "div",
      {},
      html(
        "h3",
        {},
        text,
        renderBadge(
          isLatest ? { text: "Latest", tone: "accent" } : { text: "Revoked", tone: "neutral" },
        ),
        event.has_receipt && renderBadge({ text: "Witnessed", tone: "success" }),
      ),
      renderEventFields(event),
    ),
  );
}

/**
 * @param {KeyEvent} event
 * @returns {Label}
 */
function describeEvent(event) {
  if (event.sequence_number === 0) return { text: "Inception", tone: "success" };
  if (event.next_key_digest === null) return { text: "Retirement", tone: "neutral" };
  if (event.previous_hub) return { text: `Move from ${event.previous_hub}`, tone: "accent" };
  return event.reason ? ROTATION_LABELS[event.reason] : { text: "Rotation", tone: "accent" };
}
