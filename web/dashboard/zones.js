import { cloneTemplate, findElement, KeyedList, setText, setVisible } from '../page/dom.js';
import { computeShare, formatCount, formatPercent, formatQuantity, formatRate, sumValues } from './format.js';
import { classifyLoad, setCell, setPath } from './widgets.js';

/** @import { ClusterStatus, NodeStatus, ZoneStatus } from './api.js' */
/** @import { Severity } from './widgets.js' */

/** A small zone is drawn in this many slots, so that its bars stay narrow. */
const MIN_SLOT_COUNT = 12;
/** Beyond this count a bar is about two pixels wide, and gaps would cause moiré. */
const MAX_SPACED_BAR_COUNT = 80;
/** The tops of the vertical axis, as shares of a forwarder's capacity. */
const AXIS_LIMITS = [0.01, 0.05, 0.25, 1];

/** @type {Record<string, Severity>} */
const STATE_SEVERITIES = { running: 'good', starting: 'warning', draining: 'warning', stopping: 'warning', down: 'bad' };

/** @param {NodeStatus} forwarder */
export function getLoadShare(forwarder) {
  return computeShare(forwarder.presentKbps, forwarder.capacityKbps);
}

/** One zone. All its bars of one color are one SVG path, so that the element count is constant. */
class ZoneCard {
  element = cloneTemplate('#zone-template');
  #svg = findElement('svg', SVGSVGElement, this.element);
  /** @type {NodeStatus[]} */
  #forwarders = [];
  #summary = '';
  /** The index of the bar under the pointer, or -1. */
  #pointedIndex = -1;

  constructor() {
    const pointAt = (/** @type {number} */ index) => {
      this.#pointedIndex = index;
      this.#renderDetail();
    };
    this.#svg.addEventListener('pointermove', ({ clientX }) => {
      const { left, width } = this.#svg.getBoundingClientRect();
      pointAt(Math.floor(((clientX - left) / width) * this.#svg.viewBox.baseVal.width));
    });
    this.#svg.addEventListener('pointerleave', () => pointAt(-1));
  }

  /**
   * @param {ZoneStatus} zone
   * @param {NodeStatus[]} nodes The zone's forwarders and gateways.
   * @param {number} axisLimit
   */
  render(zone, nodes, axisLimit) {
    const forwarders = (this.#forwarders = nodes.filter((node) => node.isForwarder));
    const share = computeShare(zone.presentKbps, zone.capacityKbps);
    const state = zone.state === 'running' && forwarders.every((node) => node.state === 'unavailable') ? 'down' : zone.state;
    setText('h3', zone.name, this.element);
    setText('.role', zone.isOverflow ? 'overflow' : 'home', this.element);
    setCell(findElement('.badge', Element, this.element), { text: state, severity: STATE_SEVERITIES[state] ?? '' });
    setCell(findElement('.value', Element, this.element), { text: zone.capacityKbps > 0 ? formatPercent(share) : '', severity: classifyLoad(share) });
    setText('.scale', `${formatCount(100 * axisLimit)}% of a forwarder's capacity`, this.element);
    setVisible('.bars', forwarders.length > 0, this.element);
    this.#summary = summarizeZone(zone, nodes, forwarders);
    this.#svg.ariaLabel = `Load of ${formatQuantity(forwarders.length, 'forwarder')}`;
    this.#svg.setAttribute('viewBox', `0 0 ${Math.max(MIN_SLOT_COUNT, forwarders.length)} 100`);
    const getHeight = (/** @type {NodeStatus} */ node, /** @type {number} */ kbps) => Math.max(0.015, computeShare(kbps, node.capacityKbps) / axisLimit);
    this.#drawBars('.reserved', (node) => getHeight(node, node.reservedKbps));
    this.#drawBars('.present', (node) => getHeight(node, node.presentKbps));
    this.#drawBars('.full', (node) => (classifyLoad(getLoadShare(node)) === 'bad' ? getHeight(node, node.presentKbps) : 0));
    this.#drawBars('.draining', (node) => (node.state === 'draining' ? Math.max(0.08, getHeight(node, node.presentKbps)) : 0));
    this.#drawBars('.unavailable', (node) => Number(node.state === 'unavailable' || node.isUnreachable));
    this.#renderDetail();
  }

  /**
   * @param {string} selector
   * @param {(node: NodeStatus, index: number) => number} getHeight From 0 to 1; a higher bar is clipped.
   */
  #drawBars(selector, getHeight) {
    const width = this.#forwarders.length > MAX_SPACED_BAR_COUNT ? 1 : 0.85;
    const commands = this.#forwarders.map((node, index) => {
      const height = Math.min(1, getHeight(node, index));
      return height > 0 ? `M${index} 100v-${(100 * height).toFixed(1)}h${width}V100Z` : '';
    });
    setPath(selector, commands.join(''), this.element);
  }

  #renderDetail() {
    const node = this.#forwarders[this.#pointedIndex];
    this.#drawBars('.pointed', (_, index) => Number(index === this.#pointedIndex));
    setText('.detail', node ? describeForwarder(node) : this.#summary, this.element);
  }
}

/** @param {NodeStatus} node */
function describeForwarder(node) {
  return `${node.name} (${node.isUnreachable ? 'unreachable for clients' : node.state}): ${formatPercent(getLoadShare(node))} of ${formatRate(node.capacityKbps)} · egress ${formatRate(node.measuredKbps)} · ` +
    `${formatQuantity(node.meetingCount, 'meeting')} · ${formatQuantity(node.memberCount, 'member')} · version ${node.version}`;
}

/**
 * @param {ZoneStatus} zone
 * @param {NodeStatus[]} nodes
 * @param {NodeStatus[]} forwarders
 */
function summarizeZone(zone, nodes, forwarders) {
  if (nodes.length === 0) return zone.state === 'stopped' ? 'It starts before the home zones are full.' : 'No node is registered.';
  const parts = [
    formatQuantity(sumValues(forwarders, (node) => node.memberCount), 'member'),
    `egress ${formatRate(sumValues(forwarders, (node) => node.measuredKbps))}`,
    `${formatPercent(computeShare(zone.reservedKbps, zone.capacityKbps))} with reservations`,
    formatQuantity(forwarders.length, 'forwarder'),
    formatQuantity(nodes.length - forwarders.length, 'gateway'),
  ];
  for (const state of ['draining', 'unavailable']) {
    const count = nodes.filter((node) => node.state === state).length;
    if (count > 0) parts.push(`${formatCount(count)} ${state}`);
  }
  return parts.join(' · ');
}

/** The cards of all zones, on one vertical scale. */
export class ZoneList {
  /** @type {WeakMap<HTMLElement, ZoneCard>} */
  #cards = new WeakMap();
  /** @type {KeyedList<ZoneStatus>} */
  #list = new KeyedList(findElement('#zones', HTMLElement), (zone) => zone.name, () => {
    const card = new ZoneCard();
    this.#cards.set(card.element, card);
    return card.element;
  });

  /** @param {ClusterStatus} status */
  render({ zones, nodes }) {
    const peakShare = nodes.reduce((peak, node) => Math.max(peak, computeShare(Math.max(node.presentKbps, node.reservedKbps), node.capacityKbps)), 0);
    const axisLimit = AXIS_LIMITS.find((limit) => peakShare <= limit) ?? 1;
    this.#list.render(zones, (element, zone) => this.#cards.get(element)?.render(zone, nodes.filter((node) => node.zone === zone.name), axisLimit));
  }
}
