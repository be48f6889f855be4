/** @import { SourceKind } from './sources.js' */

import { SOURCE_KINDS } from './sources.js';

/** @typedef {Partial<Record<SourceKind, number>>} SourceVersions */

/** By default, a publication that comes this long after a reload, and after a click or key press, is no restoration. */
const RESTORATION_TIMEOUT_MS = 10_000;
/** Replaces the version of a source that neither this page nor a later one may restore. */
const FORBIDDEN_VERSION = -1;

/** The tracks that the application publishes, and what the roster has not confirmed of them. */
export class Publications {
  /** @type {Map<SourceKind, MediaStreamTrack | null>} */
  tracks = new Map();
  /** While a count is not zero, the roster may lag behind that track. */
  #pendingCounts = { microphone: 0, camera: 0, screen: 0 };
  /** @type {SourceVersions} For each source that is on and unconfirmed, the roster version at which the participant chose that. */
  #requestVersions = {};
  /** The same for the sources of the earlier page that this one has not published. */
  #restoredVersions;
  #restorationDeadlineMs = performance.now() + RESTORATION_TIMEOUT_MS;

  /** @param {SourceVersions} [restoredVersions] The result of getRestorableVersions in an earlier page. */
  constructor(restoredVersions) {
    this.#restoredVersions = { ...restoredVersions };
  }

  /**
   * @param {SourceKind} kind
   * @param {MediaStreamTrack | null} track
   * @param {number} seenVersion
   * @param {boolean} [isNewChoice] True if the participant has chosen the source in this page.
   * @returns {object} The `change` to request. finishChange follows its outcome.
   */
  beginChange(kind, track, seenVersion, isNewChoice) {
    this.tracks.set(kind, track);
    this.#pendingCounts[kind]++;
    this.#requestVersions[kind] = track ? this.#requestVersions[kind] || this.#findRestoredVersion(kind, isNewChoice) || seenVersion : undefined;
    this.#restoredVersions[kind] = undefined;
    return { [kind]: track !== null, roster_version: this.#requestVersions[kind] };
  }

  /**
   * @param {SourceKind} kind
   * @param {boolean} [isNewChoice]
   * @returns {number | undefined} The earlier page's version, if a publication now restores its source.
   */
  #findRestoredVersion(kind, isNewChoice) {
    isNewChoice ??= performance.now() > this.#restorationDeadlineMs && globalThis.navigator?.userActivation?.hasBeenActive;
    return isNewChoice ? undefined : this.#restoredVersions[kind];
  }

  forbidMicrophoneRestoration() {
    this.#restoredVersions.microphone &&= FORBIDDEN_VERSION;
  }

  /**
   * @param {SourceKind} kind
   * @param {boolean} [isNewChoice]
   */
  isForbiddenRestoration(kind, isNewChoice) {
    return this.#findRestoredVersion(kind, isNewChoice) === FORBIDDEN_VERSION;
  }

  /** @param {SourceKind} kind */
  finishChange(kind) {
    if (--this.#pendingCounts[kind] === 0) this.#requestVersions[kind] = undefined;
  }

  listActiveKinds() {
    return SOURCE_KINDS.filter((kind) => this.tracks.get(kind));
  }

  /** Returns the active kinds that have no change in progress. */
  listSettledKinds() {
    return this.listActiveKinds().filter((kind) => this.#pendingCounts[kind] === 0);
  }

  /**
   * @param {number} seenVersion
   * @returns {SourceVersions} Dates the sources that the next page may restore. Sharing a screen always takes a new click.
   */
  getRestorableVersions(seenVersion) {
    const getVersion = (/** @type {SourceKind} */ kind) => this.#requestVersions[kind] || this.#restoredVersions[kind] || (this.tracks.get(kind) ? seenVersion : undefined);
    return { microphone: getVersion('microphone'), camera: getVersion('camera') };
  }
}
