/** @import { Group, Label, Status, View } from "../types.js" */
import {
  renderBadge,
  renderCard,
  renderIndicator,
  renderStatistics,
  renderTable,
} from "../components.js";
import { html } from "../dom.js";
import { NO_VALUE, formatCount, formatDuration, formatQuantity } from "../format.js";
import { describeCosigner } from "../health.js";

/** @type {View} */
export const groupsView = {
  title: "Groups",
  description: "The hubs that replicate this hub's key state, and those whose state it replicates.",
  render: ({ status }) => [
    renderStatistics([
      describeSpareFailures(status),
      [
        "Cosigns for",
        formatQuantity(status.groups.length - 1, "hub"),
        `${formatQuantity(sumGroups(status.groups.slice(1), "agent_count"), "agent")} in their groups`,
      ],
      [
        "Recovered events",
        formatCount(sumGroups(status.groups, "recovered_event_count")),
        "From other hubs, since start",
      ],
      [
        "Pending buckets",
        formatCount(sumGroups(status.groups, "pending_bucket_count")),
        "Ranges of agents still to merge",
      ],
    ]),
    renderRecovery(status),
    renderCosigners(status),
    renderMemberships(status),
  ],
};

/**
 * @param {Status} status
 * @returns {[string, string, string]}
 */
export function describeSpareFailures({ peers, spare_cosigner_count, cosigner_threshold }) {
  const cosignerCount = peers.filter((peer) => peer.is_cosigner).length;
  const signingCount = peers.filter((peer) => peer.cosigner_state === "signing").length;
  return [
    "Spare failures",
    spare_cosigner_count < 0 ? "No quorum" : String(spare_cosigner_count),
    `${signingCount} of ${cosignerCount} sign, ${cosigner_threshold} needed`,
  ];
}

/** @param {Status} status */
export function renderCosigners({ peers }) {
  return renderCard(
    "Cosigners",
    html("a", { href: "#peers" }, "All peers"),
    renderTable(
      peers.filter((peer) => peer.is_cosigner),
      [
        ["Hub", (peer) => peer.name, "name"],
        ["Operator", (peer) => peer.operator, "muted"],
        ["State", (peer) => renderIndicator(describeCosigner(peer))],
        ["Lag", (peer) => formatDuration(peer.lag_ms), "numeric"],
      ],
    ),
  );
}

/** @param {Status} status */
export function isRecovering(status) {
  return listRecoverySteps(status).some((step) => !step.isDone);
}

/** @param {Status} status */
export function renderRecovery(status) {
  const steps = listRecoverySteps(status);
  const doneCount = steps.filter((step) => step.isDone).length;
  return renderCard(
    "Recovery",
    `${doneCount} of ${steps.length} steps complete`,
    html(
      "ol.steps",
      {},
      ...steps.map(({ title, detail, isDone }) =>
        html(
          `li.${isDone ? "success" : "neutral"}`,
          {},
          html("strong", {}, `${isDone ? "✓ " : ""}${title}`),
          html("p.muted", {}, detail),
        ),
      ),
    ),
  );
}

/** @param {Status} status */
function listRecoverySteps({ groups, state, broadcast, views, is_drained }) {
  const [own, ...cosigned] = groups;
  const currentCount = cosigned.filter((group) => group.is_current).length;
  /** @param {Status["views"][number]} view */
  const isSettled = (view) => view.home === own.home && (view.is_serving || view.slowness !== null);
  const progress = [
    `${formatQuantity(own.merged_members.length, "cosigner")} merged`,
    `${formatQuantity(own.recovered_event_count, "event")} recovered`,
    ...(own.is_current ? [] : [`${formatQuantity(own.pending_bucket_count, "bucket")} pending`]),
  ];
  return [
    { title: "Merge key state", isDone: own.is_current, detail: progress.join(", ") },
    {
      title: "Resume serving",
      isDone: state === "current" && (is_drained || views.some(isSettled)),
      detail: "The group accepts this hub as its primary",
    },
    {
      title: "Fetch revocations",
      isDone: broadcast.is_synchronized,
      detail: "Recent rotations of the whole federation",
    },
    {
      title: "Resume cosigning",
      isDone: currentCount === cosigned.length,
      detail: `Caught up in ${currentCount} of ${formatQuantity(cosigned.length, "other group")}`,
    },
  ];
}

/** @param {Status} status */
function renderMemberships(status) {
  const names = new Map([status, ...status.peers].map(({ id, name }) => [id, name]));
  const views = new Map(status.views.map(({ home, view }) => [home, view]));
  /** @param {string} [id] */
  const getName = (id) => (id === undefined ? NO_VALUE : (names.get(id) ?? id));
  return renderCard(
    "Memberships",
    formatQuantity(status.groups.length, "group"),
    renderTable(status.groups, [
      ["Home hub", (group) => getName(group.home), "name"],
      ["Role", (group) => (group.home === status.id ? "Home" : "Cosigner"), "muted"],
      ["State", (group) => renderBadge(describeGroup(group))],
      ["Primary", (group) => getName(views.get(group.home)?.primary)],
      ["Backup", (group) => getName(views.get(group.home)?.backup)],
      ["Agents", (group) => formatCount(group.agent_count), "numeric"],
      ["Members merged", (group) => formatCount(group.merged_members.length), "numeric"],
      ["Pending buckets", (group) => formatCount(group.pending_bucket_count), "numeric"],
      ["Recovered events", (group) => formatCount(group.recovered_event_count), "numeric"],
    ]),
  );
}

/**
 * @param {Group} group
 * @returns {Label}
 */
function describeGroup(group) {
  if (!group.is_current) return { text: "Catching up", tone: "warning" };
  return group.is_settled
    ? { text: "Current", tone: "success" }
    : { text: "Changing members", tone: "accent" };
}

/**
 * @param {Group[]} groups
 * @param {"agent_count" | "recovered_event_count" | "pending_bucket_count"} field
 */
function sumGroups(groups, field) {
  return groups.reduce((sum, group) => sum + group[field], 0);
}
