/** @import { GatewayAnnouncement } from './messages.js' */

/** @param {string} gatewayURL */
const normalizeURL = (gatewayURL) => new URL(gatewayURL).origin;

/**
 * @param {string[]} urls
 * @param {number} firstIndex
 */
const rotateURLs = (urls, firstIndex) => [...urls.slice(firstIndex), ...urls.slice(0, firstIndex)];

/** @param {string[]} gatewayURLs */
export function validateGatewayURLs(gatewayURLs) {
  if (Array.isArray(gatewayURLs) && gatewayURLs.every((url) => /^\s*(http|ws)s?:\/\//i.test(url))) return;
  throw new TypeError(`gatewayURLs is ${JSON.stringify(gatewayURLs)}; expected an array such as ["https://meet.example.org"]`);
}

/** Chooses the gateway of each connection. */
export class GatewayList {
  #configuredURLs;
  #urls;
  #index = 0;
  /** @type {Map<string, string | undefined>} The zones of the last announcement, by URL. */
  #zones = new Map();
  /** @type {string | undefined} The zone of the meeting's owner, until a reconnection has avoided it. */
  #ownerZone;
  /** @type {string | undefined} The gateway of the last message, until it has timed out. */
  #lastAnsweredURL;

  /** @param {string[]} configuredURLs */
  constructor(configuredURLs) {
    if (configuredURLs.length === 0) throw new TypeError('gatewayURLs is empty');
    this.#urls = this.#configuredURLs = [...new Set(configuredURLs.map(normalizeURL))];
  }

  get count() {
    return this.#urls.length;
  }

  get currentURL() {
    return this.#urls[this.#index];
  }

  /** Undefined for a gateway that was not announced. */
  get currentZone() {
    return this.#zones.get(this.currentURL);
  }

  get hasSeveralZones() {
    return new Set(this.#zones.values()).size > 1;
  }

  /** Returns all gateways, starting with the one most likely to answer. */
  listURLs() {
    return rotateURLs(this.#urls, this.#urls.indexOf(this.#lastAnsweredURL ?? this.currentURL));
  }

  /**
   * Counts each origin once, because gateways behind one load balancer share it.
   * @param {GatewayAnnouncement} announcement
   */
  isShorterThan({ gateway_urls: gatewayURLs = [] }) {
    return this.count < new Set(gatewayURLs.map(normalizeURL)).size;
  }

  recordAnswer() {
    this.#lastAnsweredURL = this.currentURL;
  }

  recordTimeout() {
    if (this.#lastAnsweredURL === this.currentURL) this.#lastAnsweredURL = undefined;
  }

  /**
   * Lists the current gateway, then the announced ones from a random index, then the configured ones.
   * The random index spreads the clients of a failed gateway.
   * An announcement of one gateway keeps the former ones too, because no later message says that they have restarted.
   * @param {GatewayAnnouncement} announcement
   * @param {number} randomShare From 0 to below 1.
   */
  recordAnnouncement({ gateway_urls: gatewayURLs = [], gateway_zones: zones = [] }, randomShare) {
    const urls = gatewayURLs.map(normalizeURL);
    const formerURLs = urls.length === 1 ? this.#urls : [];
    this.#urls = [...new Set([this.currentURL, ...rotateURLs(urls, Math.floor(randomShare * urls.length)), ...this.#configuredURLs, ...formerURLs])];
    this.#zones = new Map(urls.map((url, index) => [url, zones[index]]));
    this.#index = 0;
    this.#ownerZone = zones[0];
  }

  /** @param {string} [avoidedZone] May be lost, so that each of its gateways would cost a timeout. It is used only if all others are in it. */
  selectNext(avoidedZone) {
    const otherURLs = rotateURLs(this.#urls, this.#index).slice(1);
    const offset = avoidedZone ? otherURLs.findIndex((url) => this.#zones.get(url) !== avoidedZone) : 0;
    this.#index = (this.#index + 1 + Math.max(offset, 0)) % this.count;
  }

  /** The owner may be lost with its zone. That is avoided only once, because it may be the only one that reaches the owner. */
  selectNextOutsideOwnerZone() {
    this.selectNext(this.#ownerZone);
    this.#ownerZone = undefined;
  }
}
