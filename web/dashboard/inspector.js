import { findElement, setText, setVisible } from '../page/dom.js';
import { formatQuantity, formatRate } from './format.js';
import { Figure, renderRows } from './widgets.js';

/** @import { API, Participant, Tile } from './api.js' */
/** @import { Cell } from './widgets.js' */

/** A datalist of a whole fleet's meetings would stall the page. Any other ID can be typed. */
const MAX_OPTION_COUNT = 500;
const LAYER_NAMES = ['0 (low)', '1 (medium)', '2 (high)'];

/** Shows the downlink of the participant that the operator names. */
export class Inspector {
  #api;
  #meetingInput = findElement('#meeting-id', HTMLInputElement);
  #participantInput = findElement('#participant-id', HTMLInputElement);
  #estimate = new Figure('#estimate');
  /** The IDs that the plot belongs to. */
  #plottedSelection = '';

  /** @param {API} api */
  constructor(api) {
    this.#api = api;
    // The lists are large and personal, so they are read only on demand.
    this.#meetingInput.addEventListener('focus', () => this.#suggestMeetings());
    this.#participantInput.addEventListener('focus', () => this.#suggestParticipants());
  }

  async #suggestMeetings() {
    const meetings = await this.#api.listMeetings();
    setOptions('#meeting-options', meetings instanceof Error ? [] : meetings
      .sort((a, b) => b.member_count - a.member_count)
      .map((meeting) => [meeting.id, `${formatQuantity(meeting.member_count, 'member')} in ${meeting.zone}`]));
  }

  async #suggestParticipants() {
    const [meetingID] = this.#getSelection();
    const members = meetingID ? await this.#api.listMembers(meetingID) : [];
    setOptions('#participant-options', members instanceof Error ? [] : members.map((member) => [member.id, `${member.name ?? member.id} (${member.role})`]));
  }

  #getSelection() {
    return [this.#meetingInput.value.trim(), this.#participantInput.value.trim()];
  }

  async refresh() {
    const [meetingID, participantID] = this.#getSelection();
    if (!meetingID || !participantID) return showMessage('Choose a meeting and a participant.');
    const selection = this.#getSelection().join('/');
    const participant = await this.#api.getParticipant(meetingID, participantID);
    if (selection !== this.#getSelection().join('/')) return;
    if (participant instanceof Error) return showMessage(`Not shown: ${participant.message}.`);
    if (selection !== this.#plottedSelection) [this.#estimate, this.#plottedSelection] = [new Figure('#estimate'), selection];
    setText('#inspector-message', describeConnections(participant));
    setVisible('#link', true);
    this.#estimate.render(participant.estimate_kbps, formatRate, (peak) => `peak ${formatRate(peak)}`);
    renderRows('#tiles', participant.tiles.map((tile) => [
      `${tile.participant_id || 'a member that left'}, ${tile.kind}`, describeLayer(tile, tile.requested_layer), describeForwardedLayer(tile),
    ]));
  }
}

/** @param {string} message */
function showMessage(message) {
  setText('#inspector-message', message);
  setVisible('#link', false);
}

/**
 * @param {string} selector
 * @param {string[][]} options Each is a value and its label.
 */
function setOptions(selector, options) {
  findElement(selector, HTMLDataListElement).replaceChildren(...options.slice(0, MAX_OPTION_COUNT).map(([value, label]) => new Option(label, value)));
}

/** @param {Participant} participant */
function describeConnections({ id, name, role, gateway, forwarder, connected }) {
  const media = forwarder ? `media ${connected ? 'connected to' : 'not connected to'} ${forwarder}` : 'no media transport';
  return `${name ?? id} (${role}): ${gateway ? `signaling through ${gateway}` : 'signaling disconnected'}, ${media}.`;
}

/**
 * @param {Tile} tile
 * @param {number} layer
 */
function describeLayer(tile, layer) {
  return tile.kind === 'screen' ? 'full (single layer)' : LAYER_NAMES[layer];
}

/**
 * @param {Tile} tile
 * @returns {Cell}
 */
function describeForwardedLayer(tile) {
  if (tile.suspended) return { text: 'paused for bandwidth', severity: 'bad' };
  if (tile.forwarded_layer === null) return 'not reported yet';
  return { text: describeLayer(tile, tile.forwarded_layer), severity: tile.kind !== 'screen' && tile.forwarded_layer < tile.requested_layer ? 'warning' : 'good' };
}
