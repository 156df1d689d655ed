// Labels for the findings and link states that the hub reports.

/** @import { Finding, Label, Peer, Status } from "./types.js" */

/** @satisfies {Record<string, Label>} */
export const LINK_LABELS = {
  connected: { text: "Connected", tone: "success" },
  unreachable: { text: "Unreachable", tone: "error" },
  idle: { text: "Idle", tone: "neutral" },
};

/**
 * A link to a hub outside this hub's groups is opened on demand, so its absence is no failure.
 * @param {Peer} peer
 */
export function describeLink(peer) {
  if (peer.is_connected) return LINK_LABELS.connected;
  return peer.is_cosigner || peer.is_unreachable ? LINK_LABELS.unreachable : LINK_LABELS.idle;
}

/**
 * @param {Peer} peer
 * @returns {Label}
 */
export function describeCosigner({ cosigner_state }) {
  if (cosigner_state === "signing") return { text: "Signing", tone: "success" };
  if (cosigner_state === "unreachable") return LINK_LABELS.unreachable;
  return {
    text: cosigner_state === "unresponsive" ? "Not signing" : "Clock differs",
    tone: "error",
  };
}

/**
 * Returns the findings that need an operator, errors first.
 * @param {Status} status
 * @returns {Finding[]}
 */
export function listProblems({ findings }) {
  return ["error", "warning"].flatMap((severity) =>
    findings.filter((finding) => finding.severity === severity),
  );
}
