// Plays the tracks of a recording in sync. The first audio track is the clock, and all other elements follow it.

import { translate } from '../page/localization.js';

/**
 * @typedef {object} Track
 * @property {string} name
 * @property {number} offset_ms The recording's time at the start of the track's file.
 * @property {number} duration_ms That of the file.
 * @property {{start_ms: number, end_ms: number}[]} [spans] The intervals in which the track has a source.
 */

const CLOCK_TRACK_NAME = 'audio-1';
const UPDATE_INTERVAL_MS = 100;
/** A playing element with a larger error seeks, which decodes from the previous keyframe. Otherwise it changes its speed. */
const MAX_PLAYING_ERROR_S = 0.5;
/** An element with a smaller error is left alone. */
const TOLERATED_ERROR_S = 0.02;
/** The relative change of speed per second of error. */
const CORRECTION_GAIN = 2;
/** A larger change of speed would be audible. */
const MAX_AUDIO_CORRECTION = 0.05;
const MAX_VIDEO_CORRECTION = 0.5;

/** One media element that follows the clock. */
class Follower {
  #track;

  /**
   * @param {Track} track
   * @param {string} url
   */
  constructor(track, url) {
    this.#track = track;
    this.isVideo = !track.name.startsWith('audio');
    this.element = Object.assign(document.createElement(this.isVideo ? 'video' : 'audio'), { src: url, preload: 'auto', muted: this.isVideo, playsInline: true, hidden: true });
    this.element.dataset.track = track.name;
    this.element.ariaLabel = track.name === 'screen' ? translate('Shared screen') : this.isVideo ? translate('Camera') : null;
  }

  /** @param {number} time */
  #getTarget(time) {
    return Math.min(time - this.#track.offset_ms / 1000, this.#track.duration_ms / 1000);
  }

  /**
   * Shows or hides the element for the clock's time, and seeks if necessary.
   * @param {number} time
   * @param {boolean} isExact
   * @returns {boolean} False while the clock must wait for the element.
   */
  prepareTime(time, isExact) {
    const { element } = this;
    element.hidden = !this.#track.spans?.some((span) => span.start_ms <= 1000 * time && 1000 * time <= span.end_ms);
    if (element.hidden || element.error) return true;
    const target = this.#getTarget(time);
    if (Math.abs(element.currentTime - target) > (isExact ? TOLERATED_ERROR_S : MAX_PLAYING_ERROR_S)) element.currentTime = target;
    const isNearEnd = element.duration - element.currentTime < MAX_PLAYING_ERROR_S;
    return !element.seeking && (isNearEnd || element.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA);
  }

  /**
   * @param {number} time
   * @param {number} speed Zero while the clock stands still.
   */
  followClock(time, speed) {
    const { element } = this;
    // A call of play would restart an element that has ended.
    if (speed === 0 || element.hidden || element.ended) return element.pause();
    const error = element.currentTime - this.#getTarget(time);
    const correction = Math.abs(error) < TOLERATED_ERROR_S ? 0 : Math.min(Math.abs(error) * CORRECTION_GAIN, this.isVideo ? MAX_VIDEO_CORRECTION : MAX_AUDIO_CORRECTION);
    element.playbackRate = speed * (1 - Math.sign(error) * correction);
    // A pause rejects the promise, and a failure has its own event.
    if (element.paused) element.play().catch(() => {});
  }
}

/** Dispatches 'change' after each update. */
export class Player extends EventTarget {
  speed = 1;
  isBuffering = false;
  #clock;
  #followers;
  /** The clock's state before its failure, because a reload resets it. */
  #resumeState = { time: 0, isPaused: true };

  /**
   * @param {HTMLAudioElement} clock Its time is that of the recording. The user controls it directly.
   * @param {HTMLElement} stage Receives the other elements.
   * @param {Track[]} tracks
   * @param {(track: Track) => string} getURL
   */
  constructor(clock, stage, tracks, getURL) {
    super();
    this.#clock = clock;
    this.#followers = /** @type {Follower[]} */ ([]);
    for (const track of tracks) {
      if (track.name === CLOCK_TRACK_NAME) clock.src = getURL(track);
      else this.#followers[track.name === 'screen' ? 'unshift' : 'push'](new Follower(track, getURL(track)));
    }
    stage.append(...this.#followers.map(({ element }) => element));
    for (const type of ['play', 'pause', 'seeking', 'waiting', 'playing', 'volumechange']) clock.addEventListener(type, () => this.#synchronizeElements(type === 'seeking'));
    setInterval(() => this.#synchronizeElements(false), UPDATE_INTERVAL_MS);
  }

  listFailedElements() {
    return [this.#clock, ...this.#followers.map(({ element }) => element)].filter(({ error }) => error);
  }

  /** A browser never repeats a request that has made an element fail. */
  reloadFailedElements() {
    for (const element of this.listFailedElements()) {
      element.load();
      if (element !== this.#clock) continue;
      element.currentTime = this.#resumeState.time;
      if (!this.#resumeState.isPaused) element.play().catch(() => {});
    }
  }

  /** @param {boolean} hasSeeked */
  #synchronizeElements(hasSeeked) {
    const clock = this.#clock;
    if (!clock.error) this.#resumeState = { time: clock.currentTime, isPaused: clock.paused };
    // A browser may stop decoding video in a background tab, which must not stop the sound.
    const followers = this.#followers.filter(({ isVideo }) => !isVideo || !document.hidden);
    const areReady = followers.map((follower) => follower.prepareTime(clock.currentTime, hasSeeked)).every(Boolean);
    clock.playbackRate = areReady ? this.speed : 0;
    this.isBuffering = !clock.paused && (!areReady || clock.seeking || clock.readyState < HTMLMediaElement.HAVE_FUTURE_DATA);
    const mainFollower = followers.find(({ isVideo, element }) => isVideo && !element.hidden);
    for (const follower of this.#followers) {
      follower.followClock(clock.currentTime, clock.paused || this.isBuffering || !followers.includes(follower) ? 0 : this.speed);
      if (!follower.isVideo) Object.assign(follower.element, { muted: clock.muted, volume: clock.volume });
      follower.element.classList.toggle('main', follower === mainFollower);
    }
    this.dispatchEvent(new Event('change'));
  }
}
