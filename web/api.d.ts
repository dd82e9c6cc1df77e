// The parts of the HTTP API's replies that the console reads. /openapi.json describes them in full.
declare namespace API {
  interface Cluster {
    hub: string;
    leader: string;
    ready: boolean;
    problems: string[] | null;
    venue_version: number;
    mode: "show" | "sleep" | "ended";
    evacuation: Evacuation;
    clock: { master: string };
    nodes: Node[];
    shards: { index: number; replicas: string[]; leader: string }[];
    alerts?: Alert[] | null;
  }
  interface Evacuation { on: boolean; id: string; confirmed_gateways: number; gateway_count: number }
  interface Alert { name: string; severity: "critical" | "warning"; node?: string; message: string; action: string }
  interface Node { name: string; api_url?: string; voter?: boolean; up: boolean; problems?: string[]; details?: NodeDetails }
  interface NodeDetails {
    clock_error_ns?: number;
    gateway_count?: number;
    feeds?: string[] | null;
    buffered_frame_count?: number;
    missing_tile_packets?: number;
    uplink?: { acknowledged: number; refused: number; dropped: number; queued: number; oldest_queued_ms?: number };
  }

  interface Venue {
    version: number;
    seat_count: number;
    gateway_count: number;
    sections: string[];
    bounds_m: [number, number, number, number];
    radio: { range_m: number; loss: number; downlink_kbps: number };
    gateways?: { id: string; x: number; y: number }[];
  }
  interface SurveyCounts {
    seats: number; bound: number; seen: number; silent: number; worn: number;
    low_battery: number; pending: number; ready: number; played_percent: number;
  }
  interface Survey { total: SurveyCounts; sections: (SurveyCounts & { section: string })[] }
  interface Seat { section: string; row: string; seat: string; band_id?: number }
  interface Binding extends Seat { band_id: number }
  interface Finding { seat_count: number; examples: Seat[] }
  interface VenueReport { seat_count: number; duplicate_positions: Finding; coverage?: { uncovered: Finding; single_gateway: Finding } }

  interface Layer { effect?: string; params?: Record<string, unknown>; sections?: string[]; opacity?: number; blend?: string }
  interface Cue extends Layer {
    number?: string; label?: string; layers?: Layer[]; exclusive?: boolean; fade?: number;
    follow?: number; auto_continue?: number; next?: string; timecode?: string;
  }
  interface Show { name: string; version?: number; min_go_interval?: number; cues: Cue[] }
  interface Effect { name: string; params: string[] | null }
  interface CueReference { index: number; number: string; label: string }
  interface Playback {
    show_name: string; show_version: number; current?: CueReference; overridden?: boolean; next?: CueReference;
    frame: number; start_frame: number; fade_end_frame?: number; follow_frame?: number;
    stopped: boolean; master: number; blackout: boolean; flash_limiter: boolean; flash_limiting: boolean; repeated?: boolean;
  }
  interface MediaItem { name: string; kind: string; width: number; height: number; duration_s: number; size: number; loaded_hubs?: string[] }
  interface MediaList { media: MediaItem[] | null; uploads: { name: string; stage: string; progress: number }[] | null; hub_count: number }

  interface Totals {
    event: number; shakes: number; reports: number; dropped: number; refused: number;
    bands_seen: number; worn: number; low_battery: number; stale?: boolean;
    sections: { section: string; shakes: number }[] | null;
  }
  interface LeaderboardEntry extends Binding { shakes: number }
  interface Leaderboard { entries: LeaderboardEntry[] | null; stale?: boolean }
  interface Event { number: number; name: string }
  interface EventList { current: Event; events: Event[] }
  interface Contest { id: number; name: string; state: "scheduled" | "open" | "settling" | "final"; remaining_s?: number }
  interface ContestResult extends Contest {
    shakes: number; participants: number; entries: LeaderboardEntry[] | null;
    sections: { section: string; shakes: number; shakes_per_head: number }[] | null;
  }

  interface InputSettings { inputs: Record<string, unknown>[] | null }
  interface InputSource {
    address: string; name?: string; priority?: number; active: boolean;
    packets_per_second: number; lost_packets: number; errors: number; last_error?: string;
  }
  interface InputStatus {
    protocol: string; listen: string; error?: string; packets: Record<string, number> | null; sources: InputSource[] | null;
    last_unlisted_source?: string; timecode?: string; timecode_state?: string;
  }
  interface InputHubStatus { hub: string; role: string; error?: string; last_command_error?: string; inputs: InputStatus[] | null }

  interface SimulatedFault { name: string; label: string; active: boolean }
}
