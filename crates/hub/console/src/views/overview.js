/** @import { AlertGroup, Histogram, Sample, Status, View } from "../types.js" */
import { fetchJson } from "../api.js";
import { renderChart } from "../chart.js";
import { renderCard, renderStatistics } from "../components.js";
import { html } from "../dom.js";
import {
  NO_VALUE,
  formatBytes,
  formatCount,
  formatDuration,
  formatQuantity,
  formatRate,
} from "../format.js";
import { computePercentiles, computeRates } from "../samples.js";
import { renderAlertGroups } from "./alerts.js";
import { describeSpareFailures, isRecovering, renderCosigners, renderRecovery } from "./groups.js";

/** @type {View} */
export const overviewView = {
  title: "Overview",
  description: "Live state, traffic and latency of this hub.",
  async render({ status }) {
    /** @type {AlertGroup[]} */
    const alertGroups = await fetchJson("alert-groups");
    return [
      isRecovering(status) && renderRecovery(status),
      renderSummary(status),
      html(
        "div.columns",
        {},
        renderTraffic(),
        renderLatency(
          "Relay latency",
          "Until the next hop acknowledges",
          (sample) => sample.timing.relay_latency,
        ),
        renderCosigners(status),
        renderCard(
          "Recent alerts",
          html("a", { href: "#alerts" }, "View all"),
          renderAlertGroups(alertGroups.slice(0, 3)),
        ),
        renderLatency(
          "Cosigning latency",
          "From proposal to quorum",
          (sample) => sample.timing.round_latency,
        ),
        renderLatency(
          "Commit latency",
          "Until a write is durable",
          (sample) => sample.driver.commit_latency,
        ),
      ),
    ];
  },
};

/** @param {Status} status */
function renderSummary(status) {
  const rate = computeRates((sample) => sample.relay.received_count).at(-1)?.value ?? null;
  const byteRate = computeRates((sample) => sample.relay.received_bytes).at(-1)?.value ?? 0;
  const queued = status.backlog.total;
  return renderStatistics([
    [
      "Agents",
      formatCount(status.groups[0].agent_count),
      `${formatCount(status.attached_agent_count)} attached on ${formatQuantity(status.node_link_count, "link")}`,
    ],
    [
      "Envelopes",
      rate === null ? NO_VALUE : formatRate(rate),
      `${formatBytes(byteRate)}/s · ${formatCount(status.relay.received_count)} since start`,
    ],
    ["Queued", formatCount(queued.envelope_count), `${formatBytes(queued.byte_count)} on disk`],
    describeSpareFailures(status),
  ]);
}

function renderTraffic() {
  return renderCard(
    "Traffic",
    "Envelopes per second",
    renderChart(
      [
        {
          text: "Received",
          tone: "accent",
          points: computeRates(({ relay }) => relay.received_count),
        },
        {
          text: "Stored",
          tone: "warning",
          points: computeRates(({ relay }) => relay.stored_count),
        },
        {
          text: "Refused",
          tone: "error",
          points: computeRates(({ relay }) => relay.refused_count),
        },
      ],
      formatRate,
      "Collecting samples",
    ),
  );
}

/**
 * @param {string} title
 * @param {string} description
 * @param {(sample: Sample) => Histogram} getHistogram
 */
function renderLatency(title, description, getHistogram) {
  return renderCard(
    title,
    description,
    renderChart(
      [
        { text: "p50", tone: "accent", points: computePercentiles(getHistogram, 0.5) },
        { text: "p99", tone: "success", points: computePercentiles(getHistogram, 0.99) },
      ],
      formatDuration,
      "No activity in this period",
    ),
  );
}
