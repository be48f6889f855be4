/** @import { MeetingSession } from '../client/session.js' */
/** @import { SourceKind } from '../client/sources.js' */
/** @import { LocalDevices } from './devices.js' */

import { SOURCE_KINDS } from '../client/sources.js';
import { AudioMixer } from './audio_mixer.js';
import { showNotice, withdrawNotice } from './dom.js';
import { describeError } from './errors.js';
import { defineMessages, translate } from './localization.js';

const MODERATION_TEXTS = defineMessages({
  microphone: 'The teacher turned off your microphone.',
  camera: 'The teacher turned off your camera.',
  screen: 'The teacher turned off your screen.',
});
const RESTORE_TEXTS = defineMessages({
  microphone: 'Your microphone was turned off while the service was recovering.',
  camera: 'Your camera was turned off while the service was recovering.',
  screen: 'Your screen was turned off while the service was recovering.',
});

/**
 * Makes the session publish exactly the devices' tracks, so that a source that is shown as on is sent.
 * @param {MeetingSession} session
 * @param {LocalDevices} devices
 */
export function publishDevices(session, devices) {
  /** @type {Record<SourceKind, MediaStreamTrack | null>} */
  const publishedTracks = { microphone: null, camera: null, screen: null };
  const mixer = new AudioMixer();
  const publishChanges = () => {
    const tracks = { ...devices.tracks, microphone: mixer.mixTracks([devices.tracks.microphone, devices.screenAudioTrack].filter((track) => track !== null)) };
    for (const kind of SOURCE_KINDS.filter((kind) => tracks[kind] !== publishedTracks[kind])) {
      const track = (publishedTracks[kind] = tracks[kind]);
      const isScreenAudioOnly = track !== null && track === devices.screenAudioTrack;
      session.publish(kind, track, { isNewChoice: devices.chosenKinds.has(isScreenAudioOnly ? 'screen' : kind), isScreenAudioOnly }).catch((error) => {
        // The end screen has the cause of a session's end.
        if (!track || publishedTracks[kind] !== track || session.state === 'ended') return;
        devices.stopPublishedSource(kind);
        showNotice(describeError(error));
      });
    }
  };
  publishChanges();
  devices.addEventListener('change', publishChanges);
  let memberIndex = 0;
  session.addEventListener('change', () => {
    const { self } = session;
    if (!self || self.index === memberIndex) return;
    memberIndex = self.index;
    // A replacement session starts with the sources, but without screen_audio_only.
    if (!self.microphone || !devices.screenAudioTrack || publishedTracks.microphone !== devices.screenAudioTrack) return;
    publishedTracks.microphone = null;
    publishChanges();
  });
  let problems = { ...devices.problems };
  devices.addEventListener('change', () => {
    for (const kind of SOURCE_KINDS.filter((kind) => problems[kind] !== devices.problems[kind])) withdrawNotice(problems[kind]);
    problems = { ...devices.problems };
  });
  devices.addEventListener('problem', (event) => showNotice(/** @type {CustomEvent<string>} */ (event).detail));
  session.addEventListener('unpublished', (event) => {
    const { detail: kind, isAfterRestore, isAfterMove } = /** @type {CustomEvent<SourceKind> & {isAfterRestore: boolean, isAfterMove: boolean}} */ (event);
    publishedTracks[kind] = null;
    devices.stopPublishedSource(kind);
    // RoomBanner announces a move together with its effects.
    if (isAfterMove) return;
    showNotice(translate((isAfterRestore ? RESTORE_TEXTS : MODERATION_TEXTS)[kind]));
  });
}
