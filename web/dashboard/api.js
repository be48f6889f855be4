// The part of the HTTP API (api/openapi.yaml) that the dashboard reads.

/** @typedef {ReturnType<typeof convertStatus>} ClusterStatus */
/** @typedef {ReturnType<typeof convertZone>} ZoneStatus */
/** @typedef {ReturnType<typeof convertNode>} NodeStatus */
/** @typedef {ReturnType<typeof convertEvent>} ClusterEvent */
/** @typedef {{name: string, congested_viewer_count: number, limited_viewer_count: number, fair_share_kbps: number}} ProviderGroup */
/** @typedef {{id: string, zone: string, member_count: number}} MeetingSummary */
/** @typedef {{id: string, name?: string, role: string}} Member */
/** @typedef {{participant_id: string, kind: string, requested_layer: number, forwarded_layer: number | null, suspended: boolean}} Tile */
/** @typedef {Member & {gateway?: string, forwarder?: string, connected: boolean, estimate_kbps: number, tiles: Tile[]}} Participant */
/** @typedef {{meeting_id: string, lesson_id?: number, started_at: string, ended_at?: string, participant_count: number}} AttendedLesson */
/** @typedef {{description: string, start_unix_ms: number, end_unix_ms: number, affected_count: number, freeze_ms: number}} QualityCause */
/** @typedef {'freeze_ms' | 'round_trip_ms' | 'cpu_limit_permille' | `${'received' | 'sent'}_height` | `${'up' | 'down'}link_${'loss' | 'deficit'}_permille`} MetricName */
/** @typedef {{start_unix_ms: number, duration_ms: number, forwarder?: string, conditions?: string[]} & Partial<Record<MetricName, number>>} QualityPeriod */
/** @typedef {{unix_ms: number, kind: 'failover' | 'move' | 'takeover', server: string}} QualityEvent */
/** @typedef {{participant_id: string, name: string, role: string, freeze_ms: number, periods: QualityPeriod[], events?: QualityEvent[]}} QualitySession */
/** @typedef {AttendedLesson & {cause_count: number, causes: QualityCause[], session_count: number, sessions: QualitySession[]}} LessonQuality */

/** It outlasts a leader election, during which the gateway holds a request. */
const REQUEST_TIMEOUT_MS = 8000;

export class APIError extends Error {
  /**
   * @param {string} message
   * @param {number} statusCode 0 if there was no response.
   */
  constructor(message, statusCode) {
    super(message);
    this.isUnauthorized = statusCode === 401 || statusCode === 403;
  }
}

/** Every method returns a failure as an APIError, because a poll shows it and continues. */
export class API {
  #token;

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  getStatus() {
    return this.#get(['status'], convertStatus);
  }

  listProviderGroups() {
    return this.#get(['provider-groups'], (body) => /** @type {ProviderGroup[]} */ (body.groups));
  }

  listMeetings() {
    return this.#get(['meetings'], (body) => /** @type {MeetingSummary[]} */ (body.meetings));
  }

  /** @param {string} meetingID */
  listMembers(meetingID) {
    return this.#get(['meetings', meetingID], (body) => /** @type {Member[]} */ (body.roster.members));
  }

  /**
   * @param {string} meetingID
   * @param {string} participantID
   */
  getParticipant(meetingID, participantID) {
    return this.#get(['meetings', meetingID, 'participants', participantID], (body) => /** @type {Participant} */ (body));
  }

  /** @param {Record<string, string>} query */
  listLessons(query) {
    return this.#get(['attendance', 'lessons'], (body) => /** @type {{lessons: AttendedLesson[], next_page_token?: string}} */ (body), query);
  }

  /**
   * @param {AttendedLesson} lesson
   * @param {string} participantID Empty for all.
   */
  getQuality(lesson, participantID) {
    const query = { lesson_id: String(lesson.lesson_id ?? ''), participant_id: participantID };
    return this.#get(['meetings', lesson.meeting_id, 'quality'], (body) => /** @type {LessonQuality} */ (body), query);
  }

  /**
   * @template T
   * @param {string[]} segments
   * @param {(body: any) => T} convertBody
   * @param {Record<string, string>} [query] Empty values are omitted.
   * @returns {Promise<T | APIError>}
   */
  async #get(segments, convertBody, query = {}) {
    const search = String(new URLSearchParams(Object.entries(query).filter(([, value]) => value)));
    try {
      const response = await fetch(`v1/${segments.map(encodeURIComponent).join('/')}${search && '?'}${search}`, {
        headers: { Authorization: `Bearer ${encodeURI(this.#token)}` },
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      const body = await response.json();
      return response.ok ? convertBody(body) : new APIError(body.error.message, response.status);
    } catch {
      return new APIError('the gateway does not answer', 0);
    }
  }
}

// The status is protobuf's JSON form, which has 64-bit integers as strings.

/** @param {any} status */
function convertStatus(status) {
  return {
    leader: String(status.leader),
    leaderEpoch: Number(status.leader_epoch),
    meetingCount: Number(status.meeting_count),
    memberCount: Number(status.member_count),
    joinCount: Number(status.join_count),
    zones: Array.from(status.zones, convertZone),
    nodes: Array.from(status.nodes, convertNode),
    shards: Array.from(status.shards ?? [], (/** @type {Record<string, unknown>} */ shard) => ({
      number: Number(shard.number),
      state: String(shard.state),
      meetingCount: Number(shard.meeting_count),
      memberCount: Number(shard.member_count),
    })),
    events: Array.from(status.events, convertEvent),
  };
}

/** @param {any} zone */
function convertZone(zone) {
  return { ...convertLoad(zone), name: String(zone.name), isOverflow: Boolean(zone.overflow), forwarderCount: Number(zone.forwarder_count) };
}

/** @param {any} status */
function convertNode(status) {
  return {
    ...convertLoad(status),
    name: String(status.node.name),
    zone: String(status.node.zone),
    isForwarder: status.node.role === 'NODE_ROLE_FORWARDER',
    isUnreachable: Boolean(status.unreachable),
    version: String(status.node.version || 'unknown'),
    meetingCount: Number(status.running_meeting_count),
    memberCount: Number(status.member_count),
    measuredKbps: Number(status.measured_kbps),
  };
}

/** @param {any} status Of a zone or a node. */
function convertLoad(status) {
  return {
    state: String(status.state),
    capacityKbps: Number(status.capacity_kbps),
    presentKbps: Number(status.present_kbps),
    reservedKbps: Number(status.reserved_kbps),
  };
}

/** @param {any} event */
function convertEvent(event) {
  return {
    sequenceNumber: Number(event.sequence_number),
    unixTimeMs: Number(event.unix_time_ms),
    kind: String(event.kind),
    subject: String(event.subject),
    state: String(event.state),
    nodeCount: Number(event.node_count),
    meetingCount: Number(event.meeting_count),
    memberCount: Number(event.member_count),
  };
}
