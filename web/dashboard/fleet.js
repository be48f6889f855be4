import { setText, setVisible } from '../page/dom.js';
import { computeShare, formatClockTime, formatCount, formatPercent, formatQuantity, formatRate, sumValues } from './format.js';
import { RateMeter } from './series.js';
import { classifyLoad, Figure, renderRows } from './widgets.js';
import { getLoadShare, ZoneList } from './zones.js';

/** @import { ClusterEvent, ClusterStatus, ProviderGroup } from './api.js' */
/** @import { Cell } from './widgets.js' */

const MAX_TABLE_ROW_COUNT = 8;
const MAX_EVENT_COUNT = 100;

/** Everything on the page that the cluster's status determines. */
export class FleetView {
  #members = new Figure('#members');
  #joins = new Figure('#joins');
  #egress = new Figure('#egress');
  #load = new Figure('#load');
  #joinRate = new RateMeter();
  #zones = new ZoneList();
  /** @type {Map<string, ClusterEvent>} A new leader starts an empty list, so the page keeps the earlier events. */
  #events = new Map();

  /** @param {ClusterStatus} status */
  render(status) {
    const forwarders = status.nodes.filter((node) => node.isForwarder);
    setText('#leader', `Leader: ${status.leader}`);
    this.#renderFigures(status, sumValues(forwarders, (node) => node.measuredKbps));
    this.#zones.render(status);
    this.#renderEvents(status);
    setVisible('#shards-section', status.shards.length > 0);
    renderRows('#shards', status.shards.map((shard) => [
      String(shard.number),
      formatCount(shard.meetingCount),
      formatCount(shard.memberCount),
      { text: shard.state, severity: shard.state === 'available' ? 'good' : 'bad' },
    ]));
    const busiest = forwarders.sort((a, b) => getLoadShare(b) - getLoadShare(a)).slice(0, MAX_TABLE_ROW_COUNT);
    renderRows('#busiest', busiest.map((node) => [
      node.state === 'active' ? node.name : `${node.name} (${node.state})`,
      formatCount(node.meetingCount),
      formatCount(node.memberCount),
      { text: formatPercent(getLoadShare(node)), severity: classifyLoad(getLoadShare(node)) },
    ]));
  }

  /**
   * @param {ClusterStatus} status
   * @param {number} egressKbps
   */
  #renderFigures(status, egressKbps) {
    const { zones } = status;
    const capacityKbps = sumValues(zones, (zone) => zone.capacityKbps);
    this.#members.render(status.memberCount, formatCount, () => `in ${formatQuantity(status.meetingCount, 'meeting')}`);
    this.#egress.render(egressKbps, formatRate, (peak) => `peak ${formatRate(peak)}`);
    this.#load.render(computeShare(sumValues(zones, (zone) => zone.presentKbps), capacityKbps), formatPercent, () =>
      `of ${formatRate(capacityKbps)} on ${formatQuantity(sumValues(zones, (zone) => zone.forwarderCount), 'forwarder')}`);
    const joinRate = this.#joinRate.measureRate(performance.now(), status.joinCount, status.leaderEpoch);
    const formatJoinRate = (/** @type {number} */ rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate));
    if (joinRate !== null) this.#joins.render(joinRate, formatJoinRate, (peak) => `peak ${formatJoinRate(peak)}`);
  }

  /** @param {ClusterStatus} status */
  #renderEvents(status) {
    for (const event of status.events) this.#events.set(`${status.leaderEpoch}/${event.sequenceNumber}`, event);
    this.#events = new Map([...this.#events].slice(-MAX_EVENT_COUNT));
    renderRows('#events', [...this.#events.values()].reverse().map((event) => [
      formatClockTime(event.unixTimeMs),
      describeEvent(event),
    ]));
  }
}

/**
 * @param {ClusterEvent} event
 * @returns {Cell}
 */
function describeEvent(event) {
  switch (event.kind) {
    case 'failover': {
      const others = event.nodeCount > 1 ? ` and ${formatQuantity(event.nodeCount - 1, 'other node')}` : '';
      if (event.meetingCount === 0) return `${event.subject}${others} left with no meetings`;
      return { text: `Failover of ${event.subject}${others}: ${formatQuantity(event.meetingCount, 'meeting')}, ${formatQuantity(event.memberCount, 'member')}`, severity: 'bad' };
    }
    case 'zone_state':
      return { text: `Overflow zone ${event.subject} is ${event.state}`, severity: 'warning' };
    case 'leader_elected':
      return `${event.subject} became the leader`;
    default:
      return `${event.kind}: ${event.subject}`;
  }
}

/** @param {ProviderGroup[] | Error} groups */
export function renderProviderGroups(groups) {
  const rows = groups instanceof Error ? [] : groups.slice(0, MAX_TABLE_ROW_COUNT);
  let message = '';
  if (groups instanceof Error) message = `Unknown: ${groups.message}`;
  else if (groups.length === 0) message = 'No provider network is congested.';
  else if (groups.length > rows.length) message = `The largest ${rows.length} of ${formatCount(groups.length)}, by viewers.`;
  setText('#providers-message', message);
  setVisible('#providers-table', rows.length > 0);
  renderRows('#providers', rows.map((group) => [
    group.name,
    formatCount(group.congested_viewer_count),
    formatCount(group.limited_viewer_count),
    group.limited_viewer_count > 0 ? formatRate(group.fair_share_kbps) : '–',
  ]));
}
