/** @import { Fork, KeyEvent, Page, View } from "../types.js" */
import { downloadFile, fetchJson } from "../api.js";
import { renderAgentLink, renderCard, renderEmptyState, renderPagination } from "../components.js";
import { html } from "../dom.js";
import { NO_VALUE } from "../format.js";

const EVENT_FIELDS = /** @type {const} */ ([
  ["Event digest", "digest"],
  ["Signing key", "signing_key"],
  ["Encryption key", "encryption_key"],
  ["Next key digest", "next_key_digest"],
  ["Home hub", "home_hub"],
]);

/** @type {View} */
export const duplicityView = {
  title: "Duplicity",
  description:
    "Identifiers with two validly signed events at one position. Every hub freezes them.",
  async render({ parameters }) {
    /** @type {Page<Fork>} */
    const { items, next } = await fetchJson(`evidence?${parameters}`, 3000);
    return [
      items.length === 0 &&
        html(
          "div.card",
          {},
          renderEmptyState(
            "duplicity",
            "No forked key logs",
            "Evidence from anywhere in the federation will appear here.",
          ),
        ),
      ...items.map(renderFork),
      renderPagination(
        parameters.has("after") && "#duplicity",
        next !== null && `#duplicity?after=${next}`,
      ),
    ];
  },
};

/** @param {Fork} fork */
export function renderFork({ agent, common_tip, branches }) {
  const onclick = () => {
    downloadFile(`evidence/${agent}`, `${agent}.cesr`).catch((error) =>
      alert(`The download failed: ${error}`),
    );
  };
  return renderCard(
    html("span", {}, "Fork of ", renderAgentLink(agent)),
    html("button.button", { onclick }, "Download evidence"),
    html(
      "div.fork",
      {},
      html(
        "div.common-event",
        {},
        html("h3", {}, `Last common event: ${common_tip.sequence_number}`),
        html("p.identifier.muted", {}, common_tip.digest),
      ),
      html("div.connector"),
      ...branches.map((event, index) =>
        html(
          "div.branch.error",
          {},
          html("h3", {}, `Branch ${"AB"[index]}: event ${event.sequence_number}`),
          renderEventFields(event, branches[1 - index]),
        ),
      ),
    ),
    html(
      "p.footnote",
      {},
      "Differences are highlighted. Anyone can check the evidence offline with ",
      html("code", {}, "zoweave evidence verify FILE"),
      ".",
    ),
  );
}

/**
 * @param {KeyEvent} event
 * @param {KeyEvent} other The fields that differ from this event's are highlighted.
 */
export function renderEventFields(event, other = event) {
  return html(
    "dl.fields",
    {},
    ...EVENT_FIELDS.flatMap(([label, key]) => [
      html("dt", {}, label),
      html(
        "dd.identifier",
        {},
        html(event[key] === other[key] ? "span" : "mark", {}, event[key] ?? NO_VALUE),
      ),
    ]),
  );
}
