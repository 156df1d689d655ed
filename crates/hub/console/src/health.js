// Derives what an operator reads from the hub's status.

/** @import { Label, Peer, Status } from "./types.js" */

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
 * @param {Status} status
 * @returns {Label & { advice?: string }}
 */
export function assessHealth(status) {
  if (status.is_removed) {
    return {
      text: "Removed",
      tone: "error",
      advice: "The federation no longer lists this hub. It signs nothing, and can be stopped.",
    };
  }
  if (status.is_disk_full) {
    return {
      text: "Disk full",
      tone: "error",
      advice: "The hub stores no more envelopes. Free space on its data disk.",
    };
  }
  if (status.state === "unverifiable") {
    return {
      text: "Unverifiable",
      tone: "error",
      advice: "Too few cosigners answered within recovery_timeout. Contact their operators.",
    };
  }
  if (status.state === "recovering" || !status.broadcast.is_synchronized) {
    return {
      text: "Recovering",
      tone: "warning",
      advice:
        "After a start or a restore, the hub confirms its key state with other hubs before it serves.",
    };
  }
  if (status.spare_cosigner_count < 0) {
    return {
      text: "No quorum",
      tone: "error",
      advice: "Agents cannot attach, rotate or renew their notices until more cosigners connect.",
    };
  }
  if (status.peers.some((peer) => peer.is_cosigner && !peer.is_connected)) {
    return {
      text: "Degraded",
      tone: "warning",
      advice: "A cosigner is unreachable. Rounds still complete.",
    };
  }
  return { text: "Healthy", tone: "success" };
}
