// The admin API's responses, as far as the console reads them, and the console's own types.

export interface Histogram {
  bucket_counts: number[];
}

export interface Usage {
  envelope_count: number;
  byte_count: number;
  oldest_stored_at: number | null;
}

export interface Peer {
  name: string;
  id: string;
  operator: string;
  address: string;
  is_cosigner: boolean;
  cosigner_state: "signing" | "unreachable" | "unresponsive" | { clock_mismatch: object } | null;
  is_cosigned: boolean;
  is_connected: boolean;
  is_unreachable: boolean;
  clock_offset_ms: number | null;
  lag_ms: number | null;
}

export interface Group {
  home: string;
  is_current: boolean;
  is_settled: boolean;
  agent_count: number;
  merged_members: string[];
  pending_bucket_count: number;
  recovered_event_count: number;
}

export interface Finding {
  severity: "ok" | "warning" | "error";
  title: string;
  message: string;
  remedy: string | null;
}

export interface Status {
  name: string;
  id: string;
  version: string;
  process_id: string;
  time: number;
  federation_version: number;
  state: "recovering" | "unverifiable" | "current";
  findings: Finding[];
  groups: [Group, ...Group[]];
  is_drained: boolean;
  views: {
    home: string;
    is_serving: boolean;
    slowness: object | null;
    view: { primary: string; backup: string } | null;
  }[];
  cosigner_threshold: number;
  spare_cosigner_count: number;
  attached_agent_count: number;
  node_link_count: number;
  peers: Peer[];
  broadcast: { is_synchronized: boolean };
  relay: {
    received_count: number;
    received_bytes: number;
    stored_count: number;
    refused_count: number;
  };
  backlog: { total: Usage; queued_for_peers: [string, Usage][] };
  alert_count: number;
  timing: { relay_latency: Histogram; round_latency: Histogram };
  driver: { commit_latency: Histogram };
}

export type Sample = Pick<Status, "time" | "process_id" | "relay" | "timing" | "driver">;

export interface Alert {
  number: number;
  kind: string;
  agent: string | null;
  detail: string;
  raised_at: number;
  invitation?: string;
  action: string;
}

export interface AlertGroup {
  alert_count: number;
  latest: Alert;
  invitation_label: string | null;
}

export interface Invitation {
  id: string;
  label: string;
  issued_at: number | null;
  revoked_at: number | null;
  link_count: number;
  agent_count: number;
}

export interface Tip {
  sequence_number: number;
  digest: string;
}

export interface KeyEvent extends Tip {
  signing_key: string;
  encryption_key: string;
  next_key_digest: string | null;
  home_hub: string;
  previous_hub: string | null;
  reason: "routine" | "unconfirmed" | "restored" | "emergency" | null;
  has_receipt: boolean;
}

export interface Fork {
  agent: string;
  common_tip: Tip;
  branches: [KeyEvent, KeyEvent];
}

export interface Agent {
  id: string;
  status: "active" | "withheld" | "unverifiable" | "duplicitous" | "retired" | "homed_elsewhere";
  home_hub: string;
  primary_hub: string;
  is_attached: boolean | null;
  tip: Tip;
  mailbox: Usage;
}

export interface AgentHistory extends Agent {
  events: KeyEvent[];
  fork: Fork | null;
}

export interface Page<T> {
  items: T[];
  next: string | null;
}

export type Tone = "success" | "warning" | "error" | "accent" | "neutral";

export interface Label {
  text: string;
  tone: Tone;
}

/** `false` and `null` render nothing. */
export type Child = Node | string | false | null;

export interface ViewContext {
  status: Status;
  parameters: URLSearchParams;
}

export interface View {
  title: string;
  description: string;
  render(context: ViewContext): Child[] | Promise<Child[]>;
}

export interface Point {
  time: number;
  /** `null` if nothing was measured. */
  value: number | null;
}

export interface Series extends Label {
  points: Point[];
}
