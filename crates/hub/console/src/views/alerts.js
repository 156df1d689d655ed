/** @import { Alert, AlertGroup, Child, Label, View } from "../types.js" */
import { fetchJson } from "../api.js";
import {
  renderAgentLink,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderPagination,
} from "../components.js";
import { html } from "../dom.js";
import { formatQuantity, formatSentence, formatTime } from "../format.js";

const ALERTS_PER_PAGE = 50;

/** @type {Record<string, Label>} */
const ALERT_LABELS = {
  duplicity: { text: "Duplicity", tone: "error" },
  clone: { text: "Cloned agent", tone: "error" },
  rollback: { text: "Rollback", tone: "error" },
  unverifiable: { text: "Unverifiable", tone: "error" },
  hub_clone: { text: "Hub runs twice", tone: "error" },
  rounds_failing: { text: "Rounds fail", tone: "error" },
  restored: { text: "Node restored", tone: "warning" },
  hub_restored: { text: "Hub restored", tone: "warning" },
  cold_start: { text: "Cold start", tone: "warning" },
  failover: { text: "Long failover", tone: "warning" },
  unconfirmed: { text: "Unconfirmed stop", tone: "warning" },
  no_spare_cosigner: { text: "No spare cosigner", tone: "warning" },
  limit_reached: { text: "Limit reached", tone: "warning" },
};

/** @type {View} */
export const alertsView = {
  title: "Alerts",
  description: "Forks, clones, restores, floods and quorum problems that this hub has seen.",
  async render({ status, parameters }) {
    if (parameters.has("kind")) return [await renderAlertPage(parameters)];
    return [
      renderCard(
        formatQuantity(status.alert_count, "alert"),
        "By kind and invitation, newest first",
        renderAlertGroups(await fetchJson("alert-groups")),
      ),
    ];
  },
};

/** @param {URLSearchParams} parameters */
async function renderAlertPage(parameters) {
  /** @type {Alert[]} */
  const alerts = await fetchJson(`alerts?limit=${ALERTS_PER_PAGE + 1}&${parameters}`);
  const shown = alerts.slice(-ALERTS_PER_PAGE);
  const url = buildGroupUrl(parameters.get("kind") ?? "", parameters.get("invitation"));
  return renderCard(
    "Newest first",
    html("a", { href: "#alerts" }, "All kinds"),
    html("ul.alerts", {}, ...shown.toReversed().map((alert) => renderAlert(alert))),
    renderPagination(
      parameters.has("before") && url,
      shown.length < alerts.length && `${url}&before=${shown[0]?.number}`,
    ),
  );
}

/** @param {AlertGroup[]} groups */
export function renderAlertGroups(groups) {
  return groups.length === 0
    ? renderEmptyState("alerts", "No alerts", "This hub has seen nothing that needs an operator.")
    : html("ul.alerts", {}, ...groups.map(renderGroup));
}

/** @param {AlertGroup} group */
function renderGroup({ latest, alert_count, invitation_label }) {
  const href = buildGroupUrl(latest.kind, latest.invitation);
  return renderAlert(
    latest,
    alert_count > 1 && html("a", { href }, formatQuantity(alert_count, "alert")),
    latest.invitation !== undefined &&
      html(
        "p",
        {},
        html("strong", {}, "Invitation: "),
        html("a", { href: "#invitations" }, `${invitation_label ?? ""} ${latest.invitation}`),
      ),
    html("p", {}, html("strong", {}, "Action: "), formatSentence(latest.action)),
  );
}

/**
 * @param {Alert} alert
 * @param {Child} subject Shown instead of the alert's agent.
 * @param {Child[]} paragraphs
 */
function renderAlert({ kind, agent, raised_at, detail }, subject = false, ...paragraphs) {
  return html(
    "li",
    {},
    renderBadge(ALERT_LABELS[kind] ?? { text: kind, tone: "warning" }),
    subject || (agent !== null && renderAgentLink(agent)),
    html("time.muted", {}, formatTime(raised_at)),
    html("p.muted", {}, detail),
    ...paragraphs,
  );
}

/**
 * @param {string} kind
 * @param {string | null | undefined} invitation
 */
function buildGroupUrl(kind, invitation) {
  return `#alerts?${new URLSearchParams({ kind, ...(invitation && { invitation }) })}`;
}
