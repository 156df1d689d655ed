// The navigation and the page header around every view.

/** @import { Child, Finding, Status, Tone, View } from "./types.js" */
/** @import { IconName } from "./components.js" */
import { setToken } from "./api.js";
import { renderBadge, renderBanner, renderIcon } from "./components.js";
import { html } from "./dom.js";
import { formatCount, formatSentence, formatTime } from "./format.js";
import { listProblems } from "./health.js";
import { agentView } from "./views/agent.js";
import { agentsView } from "./views/agents.js";
import { alertsView } from "./views/alerts.js";
import { duplicityView } from "./views/duplicity.js";
import { groupsView } from "./views/groups.js";
import { invitationsView } from "./views/invitations.js";
import { mailboxesView } from "./views/mailboxes.js";
import { overviewView } from "./views/overview.js";
import { peersView } from "./views/peers.js";

/** @type {[IconName, View][]} */
const SECTIONS = [
  ["overview", overviewView],
  ["groups", groupsView],
  ["peers", peersView],
  ["mailboxes", mailboxesView],
  ["agents", agentsView],
  ["invitations", invitationsView],
  ["alerts", alertsView],
  ["duplicity", duplicityView],
];

/** @type {Record<Finding["severity"], Tone>} */
const TONES = { ok: "success", warning: "warning", error: "error" };

/** @param {string} name */
export function findView(name) {
  if (name === "agent") return agentView;
  return SECTIONS.find(([section]) => section === name)?.[1] ?? overviewView;
}

/**
 * @param {View} view
 * @param {Status | undefined} status The last one received.
 * @param {string | null} failure Why the latest request for the status failed.
 * @param {Child[]} content
 */
export function renderShell(view, status, failure, content) {
  /** @type {Finding[]} */
  const problems =
    status && failure === null
      ? listProblems(status)
      : [
          {
            title: "Disconnected",
            severity: "error",
            message: `the hub does not answer (${failure}). Retrying`,
            remedy: status ? `this page shows its state at ${formatTime(status.time)}` : null,
          },
        ];
  return html(
    "div.shell",
    {},
    renderSidebar(view === agentView ? agentsView : view, status),
    html(
      "main",
      {},
      html(
        "header.page-header",
        {},
        html("div", {}, html("h1", {}, view.title), html("p.muted", {}, view.description)),
        renderBadge({
          text: problems[0]?.title ?? "Healthy",
          tone: TONES[problems[0]?.severity ?? "ok"],
        }),
      ),
      html(
        "div.notices",
        {},
        ...problems.map(({ severity, title, message, remedy }) =>
          renderBanner(
            TONES[severity],
            title,
            formatSentence(message),
            " ",
            remedy && formatSentence(remedy),
          ),
        ),
      ),
      html("div.content", { id: view.title, class: failure !== null && "stale" }, ...content),
    ),
  );
}

/**
 * @param {View} currentView
 * @param {Status | undefined} status
 */
function renderSidebar(currentView, status) {
  const alertCount = status?.alert_count ?? 0;
  const links = SECTIONS.map(([name, view]) =>
    html(
      "a",
      { href: `#${name}`, "aria-current": view === currentView && "page" },
      renderIcon(name),
      view.title,
      view === alertsView &&
        alertCount > 0 &&
        renderBadge({ text: formatCount(alertCount), tone: "warning" }),
    ),
  );
  return html(
    "aside.sidebar",
    {},
    html(
      "div.brand",
      {},
      html("img", { src: "console/logo.svg", alt: "" }),
      html("div", {}, html("strong", {}, "Zoweave"), html("p.muted", {}, status?.name ?? "")),
    ),
    html("nav", {}, ...links),
    html(
      "div.account",
      {},
      html(
        "p.muted",
        {},
        status ? `v${status.version} · federation version ${status.federation_version}` : "",
      ),
      html("button.button", { onclick: () => setToken(null) }, "Sign out"),
    ),
  );
}
