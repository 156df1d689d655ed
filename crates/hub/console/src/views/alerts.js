/** @import { Alert, AlertKind, Label, View } from "../types.js" */
import { fetchJson } from "../api.js";
import {
  renderAgentLink,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderPagination,
} from "../components.js";
import { html } from "../dom.js";
import { formatQuantity, formatTime } from "../format.js";

const ALERTS_PER_PAGE = 50;

/** @type {Record<AlertKind, Label>} */
const ALERT_LABELS = {
  duplicity: { text: "Duplicity", tone: "error" },
  clone: { text: "Cloned agent", tone: "error" },
  rollback: { text: "Rollback", tone: "error" },
  unverifiable: { text: "Unverifiable", tone: "error" },
  restored: { text: "Node restored", tone: "warning" },
  unconfirmed: { text: "Unconfirmed stop", tone: "warning" },
  no_spare_cosigner: { text: "No spare cosigner", tone: "warning" },
  limit_reached: { text: "Limit reached", tone: "warning" },
};

/** @type {View} */
export const alertsView = {
  title: "Alerts",
  description: "Forks, clones, restores, floods and quorum problems that this hub has seen.",
  async render({ status, parameters }) {
    /** @type {Alert[]} */
    const alerts = await fetchJson(`alerts?limit=${ALERTS_PER_PAGE + 1}&${parameters}`);
    const shown = alerts.slice(-ALERTS_PER_PAGE);
    return [
      renderCard(
        formatQuantity(status.alert_count, "alert"),
        "Newest first",
        renderAlerts(shown),
        renderPagination(
          parameters.has("before") && "#alerts",
          shown.length < alerts.length && `#alerts?before=${shown[0]?.number}`,
        ),
      ),
    ];
  },
};

/** @param {Alert[]} alerts Oldest first. */
export function renderAlerts(alerts) {
  if (alerts.length === 0)
    return renderEmptyState(
      "alerts",
      "No alerts",
      "This hub has seen nothing that needs an operator.",
    );
  return html(
    "ul.alerts",
    {},
    ...alerts
      .toReversed()
      .map((alert) =>
        html(
          "li",
          {},
          renderBadge(ALERT_LABELS[alert.kind] ?? { text: alert.kind, tone: "warning" }),
          alert.agent !== null && renderAgentLink(alert.agent),
          html("time.muted", {}, formatTime(alert.raised_at)),
          html("p.muted", {}, alert.detail),
        ),
      ),
  );
}
