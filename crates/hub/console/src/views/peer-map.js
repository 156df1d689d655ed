// Draws this hub in the center, its cosigners on the inner ring, and all other hubs around them.

/** @import { Peer } from "../types.js" */
import { svg } from "../dom.js";
import { formatDuration } from "../format.js";
import { describeLink } from "../health.js";

const INNER_RADIUS = 105;
const OUTER_RADIUS = 195;
const ASPECT_RATIO = 2.2;
const PEERS_PER_RING = 170;
const RING_SPACING = 9;
/** With more hubs outside the inner ring, those have only a tooltip. */
const MAX_LABELED_COUNT = 26;
const MAX_LABEL_LENGTH = 16;

/**
 * @param {string} hubName
 * @param {Peer[]} peers
 */
export function renderPeerMap(hubName, peers) {
  const cosigners = peers.filter((peer) => peer.is_cosigner);
  const others = peers.filter((peer) => !peer.is_cosigner);
  const ringCount = Math.ceil(others.length / PEERS_PER_RING);
  const markers = [
    ...arrangeRing(cosigners, others.length > 0 ? INNER_RADIUS : OUTER_RADIUS - 20, true),
    ...Array.from({ length: ringCount }, (_, ringIndex) =>
      arrangeRing(
        others.filter((_, index) => index % ringCount === ringIndex),
        OUTER_RADIUS + RING_SPACING * (Math.min(ringCount - 1, 3) - ringIndex),
        others.length <= MAX_LABELED_COUNT,
      ),
    ).flat(),
  ];
  const links = markers
    .filter(({ peer, isLabeled }) => isLabeled && describeLink(peer).tone !== "neutral")
    .map(({ peer, x, y }) => svg(`line.${describeLink(peer).tone}`, { x2: x, y2: y }));
  return svg(
    "svg.peer-map",
    { viewBox: "-520 -245 1040 490", role: "img", "aria-label": "Map of peers" },
    ...links,
    ...markers.map(renderMarker),
    svg(
      "g.accent",
      {},
      svg("circle.halo", { r: 26 }),
      svg("circle", { r: 15 }),
      svg("text", { y: 44 }, shortenLabel(hubName)),
    ),
  );
}

/**
 * @param {Peer[]} peers
 * @param {number} radius
 * @param {boolean} isLabeled
 */
function arrangeRing(peers, radius, isLabeled) {
  return peers.map((peer, index) => {
    // The outer rings are turned, so that their first link does not cross the first cosigner.
    const uniformAngle = (2 * Math.PI * (index + (peer.is_cosigner ? 0 : 0.4))) / peers.length;
    // Approximates equal distances along the ellipse.
    const angle = uniformAngle - 0.16 * Math.sin(2 * uniformAngle);
    return {
      peer,
      isLabeled,
      x: ASPECT_RATIO * radius * Math.sin(angle),
      y: -radius * Math.cos(angle),
    };
  });
}

/** @param {ReturnType<typeof arrangeRing>[number]} marker */
function renderMarker({ peer, isLabeled, x, y }) {
  const link = describeLink(peer);
  const detail = peer.lag_ms === null ? link.text : formatDuration(peer.lag_ms);
  const labelY = y < 0 ? -31 : 27;
  return svg(
    `g.peer.${link.tone}`,
    { transform: `translate(${x} ${y})` },
    svg("title", {}, `${peer.name} (${peer.operator}): ${detail}`),
    peer.is_cosigner && svg("circle.halo", { r: 14 }),
    svg("circle", { r: isLabeled ? 7 : 3 }),
    isLabeled && svg("text", { y: labelY }, shortenLabel(peer.name)),
    isLabeled && svg("text.detail", { y: labelY + 14 }, detail),
  );
}

/** @param {string} name */
function shortenLabel(name) {
  return name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name;
}
