/** @import { Usage, View } from "../types.js" */
import { fetchJson } from "../api.js";
import {
  renderAgentLink,
  renderCard,
  renderEmptyState,
  renderStatistics,
  renderTable,
} from "../components.js";
import { html } from "../dom.js";
import { formatAge, formatBytes, formatCount, formatQuantity } from "../format.js";

/** The hub reads every mailbox's size for this view, so it is refreshed less often. */
const CACHE_MS = 5000;

/** @type {View} */
export const mailboxesView = {
  title: "Mailboxes",
  description: "Sealed envelopes that wait on this hub's disk. The hub cannot read them.",
  async render({ status: { backlog, relay, time } }) {
    /** @type {[string, Usage][]} */
    const mailboxes = await fetchJson("mailboxes", CACHE_MS);
    const { total, queued_for_peers } = backlog;
    const outboundCount = queued_for_peers.reduce(
      (sum, [, usage]) => sum + usage.envelope_count,
      0,
    );
    const largestSize = mailboxes[0]?.[1].byte_count;
    return [
      renderStatistics([
        ["For agents", formatCount(total.envelope_count - outboundCount), "Envelopes in mailboxes"],
        [
          "For other hubs",
          formatCount(outboundCount),
          `Waiting for ${formatQuantity(queued_for_peers.length, "hub")}`,
        ],
        ["Total size", formatBytes(total.byte_count), "Of all queued envelopes"],
        ["Refused", formatCount(relay.refused_count), "Since start; invalid or over a quota"],
      ]),
      renderCard(
        "Largest mailboxes",
        "By size",
        largestSize === undefined
          ? renderEmptyState(
              "mailboxes",
              "All mailboxes are empty",
              "Envelopes wait here while their recipient is offline or slow.",
            )
          : renderTable(mailboxes, [
              ["Agent", ([agent]) => renderAgentLink(agent)],
              [
                "Relative size",
                ([, usage]) => html("progress", { value: usage.byte_count, max: largestSize }),
                "wide",
              ],
              ["Envelopes", ([, usage]) => formatCount(usage.envelope_count), "numeric"],
              ["Oldest", ([, usage]) => formatAge(usage.oldest_stored_at, time), "numeric"],
              ["Size", ([, usage]) => formatBytes(usage.byte_count), "numeric"],
            ]),
      ),
    ];
  },
};
