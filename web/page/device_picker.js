/** @import { LocalDevices } from './devices.js' */

import { DEVICE_KINDS } from './devices.js';
import { findElement, runAction, setText, setVisible } from './dom.js';
import { defineMessages, translate } from './localization.js';

const LEVEL_INTERVAL_MS = 80;
const DEFAULT_LABELS = defineMessages({ microphone: 'Default microphone', camera: 'Default camera' });
const MISSING_LABELS = defineMessages({ microphone: 'No microphone found', camera: 'No camera found' });

/** The choice of microphone and camera, with their problems. The device check and the meeting's dialog share its element. */
export class DevicePicker {
  #element = findElement('#device-choices', HTMLElement);
  #levelMeter = new LevelMeter();
  #isShown = false;
  #devices;

  /** @param {LocalDevices} devices */
  constructor(devices) {
    this.#devices = devices;
    devices.addEventListener('change', () => this.#render());
    navigator.mediaDevices.addEventListener('devicechange', () => this.#render());
    for (const kind of DEVICE_KINDS) {
      const select = findElement(`#${kind}-choice`, HTMLSelectElement);
      select.addEventListener('change', () => devices.selectDevice(kind, select.value));
    }
    const screenChoice = findElement('#screen-choice', HTMLSelectElement);
    screenChoice.addEventListener('change', () => devices.setScreenMode(screenChoice.value === 'motion'));
  }

  /** @param {Element} nextSibling */
  showBefore(nextSibling) {
    nextSibling.before(this.#element);
    setVisible('#screen-mode', nextSibling.closest('dialog') !== null && 'getDisplayMedia' in navigator.mediaDevices);
    this.#setShown(true);
  }

  hide() {
    this.#setShown(false);
  }

  /** @param {boolean} isShown */
  #setShown(isShown) {
    this.#isShown = isShown;
    this.#element.hidden = !isShown;
    this.#render();
  }

  #render() {
    this.#levelMeter.setTrack(this.#isShown ? this.#devices.tracks.microphone : null);
    if (!this.#isShown) return;
    for (const kind of DEVICE_KINDS) setText(`#${kind}-problem`, this.#devices.problems[kind]);
    runAction(() => this.#renderChoices());
  }

  async #renderChoices() {
    const devices = this.#devices;
    const available = await navigator.mediaDevices.enumerateDevices();
    for (const kind of DEVICE_KINDS) {
      const activeID = (!devices.isStarting(kind) && devices.tracks[kind]?.getSettings().deviceId) || devices.deviceIDs[kind];
      const options = available
        .filter((device) => device.kind === (kind === 'camera' ? 'videoinput' : 'audioinput'))
        .map((device) => new Option(device.label || translate(DEFAULT_LABELS[kind]), device.deviceId, false, device.deviceId === activeID));
      findElement(`#${kind}-choice`, HTMLSelectElement).replaceChildren(...(options.length > 0 ? options : [new Option(translate(MISSING_LABELS[kind]), '')]));
    }
  }
}

/** Shows the microphone's peak level. */
export class LevelMeter {
  #meter = findElement('#microphone-level', HTMLMeterElement);
  /** @type {MediaStreamTrack | null} */
  #track = null;
  #stop = () => {};

  /** @param {MediaStreamTrack | null} track */
  setTrack(track) {
    if (track === this.#track) return;
    this.#track = track;
    this.#stop();
    this.#stop = track ? this.#start(track) : () => {};
  }

  /** @param {MediaStreamTrack} track */
  #start(track) {
    const context = new AudioContext();
    const analyser = context.createAnalyser();
    context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
    const samples = new Float32Array(analyser.fftSize);
    const timer = setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      this.#meter.value = Math.sqrt(Math.max(0, ...samples));
    }, LEVEL_INTERVAL_MS);
    return () => {
      clearInterval(timer);
      context.close();
      this.#meter.value = 0;
    };
  }
}
