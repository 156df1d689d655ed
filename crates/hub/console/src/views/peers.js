/** @import { Peer, Status, View } from "../types.js" */
import { fetchJson } from "../api.js";
import {
  renderCard,
  renderEmptyState,
  renderIndicator,
  renderPagination,
  renderTable,
} from "../components.js";
import { html } from "../dom.js";
import { NO_VALUE, formatAge, formatCount, formatDuration, formatQuantity } from "../format.js";
import { LINK_LABELS, describeLink } from "../health.js";
import { renderPeerMap } from "./peer-map.js";

const PEERS_PER_PAGE = 50;

/** @type {View} */
export const peersView = {
  title: "Peers",
  description: "Lag is how long a hub last took to cosign a round or acknowledge an envelope.",
  async render({ status, parameters }) {
    /** @type {Peer[]} */
    const peers = await fetchJson("peers", 2000);
    const legend = Object.values(LINK_LABELS).map((label) => {
      const count = peers.filter((peer) => describeLink(peer) === label).length;
      return renderIndicator({
        ...label,
        text: `${formatCount(count)} ${label.text.toLowerCase()}`,
      });
    });
    return [
      renderCard(
        "Federation",
        html("div.legend", {}, ...legend),
        html("div.map", {}, renderPeerMap(status.name, peers)),
      ),
      renderPeerList(status, peers, parameters),
    ];
  },
};

/**
 * @param {Status} status
 * @param {Peer[]} peers
 * @param {URLSearchParams} parameters
 */
function renderPeerList(status, peers, parameters) {
  const filter = parameters.get("filter") ?? "";
  const start = Number(parameters.get("start"));
  const end = start + PEERS_PER_PAGE;
  const matches = peers
    .filter((peer) =>
      `${peer.name} ${peer.operator} ${peer.address}`
        .toLowerCase()
        .includes(filter.trim().toLowerCase()),
    )
    .sort((left, right) => computePriority(right) - computePriority(left));
  const queues = new Map(status.backlog.queued_for_peers);
  const label = "Filter by name, operator or address";
  const input = html("input", {
    type: "search",
    value: filter,
    placeholder: label,
    "aria-label": label,
    oninput: (event) =>
      location.replace(buildUrl(/** @type {HTMLInputElement} */ (event.target).value, 0)),
  });
  return renderCard(
    formatQuantity(matches.length, "peer"),
    input,
    matches.length === 0
      ? renderEmptyState("peers", "No matching peer", "Try a shorter filter.")
      : renderTable(matches.slice(start, end), [
          ["Hub", (peer) => peer.name, "name"],
          ["Operator", (peer) => peer.operator, "muted"],
          ["Address", (peer) => peer.address, "identifier muted"],
          ["Cosigning", describeCosigning, "muted"],
          ["Link", (peer) => renderIndicator(describeLink(peer))],
          ["Lag", (peer) => formatDuration(peer.lag_ms), "numeric"],
          ["Clock offset", (peer) => formatDuration(peer.clock_offset_ms), "numeric"],
          ["Queued", (peer) => formatCount(queues.get(peer.id)?.envelope_count ?? 0), "numeric"],
          [
            "Oldest",
            (peer) => formatAge(queues.get(peer.id)?.oldest_stored_at, status.time),
            "numeric",
          ],
        ]),
    renderPagination(
      start > 0 && buildUrl(filter, 0),
      end < matches.length && buildUrl(filter, end),
    ),
  );
}

/**
 * Unreachable hubs come first, then cosigners, then connected hubs.
 * @param {Peer} peer
 */
function computePriority(peer) {
  const isUnreachable = describeLink(peer) === LINK_LABELS.unreachable;
  return 4 * Number(isUnreachable) + 2 * Number(peer.is_cosigner) + Number(peer.is_connected);
}

/** @param {Peer} peer */
function describeCosigning({ is_cosigner, is_cosigned }) {
  if (is_cosigner) return is_cosigned ? "Mutual" : "For this hub";
  return is_cosigned ? "By this hub" : NO_VALUE;
}

/**
 * @param {string} filter
 * @param {number} start
 */
function buildUrl(filter, start) {
  return `#peers?filter=${encodeURIComponent(filter)}&start=${start}`;
}
