/** @import { DevicePicker } from './device_picker.js' */
/** @import { LocalDevices } from './devices.js' */

import { DEVICE_KINDS } from './devices.js';
import { attachTrack, findElement, handleClick, renderToggle, setText, setVisible } from './dom.js';
import { translate } from './localization.js';

/**
 * Shows the preview until the participant presses Join.
 * @param {LocalDevices} devices
 * @param {DevicePicker} picker
 * @param {boolean} canPublish
 * @returns {Promise<void>}
 */
export function runDeviceCheck(devices, picker, canPublish) {
  const video = findElement('#preview video', HTMLVideoElement);
  const render = () => {
    attachTrack(video, devices.tracks.camera);
    setVisible('#preview .placeholder', !devices.tracks.camera);
    setText('#preview .placeholder', devices.isStarting('camera') ? translate('Your camera is starting…') : translate('Your camera is off'));
    for (const kind of DEVICE_KINDS) renderToggle(`#preview-${kind}`, devices.isRequested(kind), devices.isStarting(kind));
  };
  render();
  devices.addEventListener('change', render);
  for (const kind of DEVICE_KINDS) handleClick(`#preview-${kind}`, () => devices.toggle(kind));
  setVisible('#preview', canPublish);
  if (canPublish) picker.showBefore(findElement('#join', HTMLElement));
  return new Promise((resolve) => {
    handleClick('#join', () => {
      devices.removeEventListener('change', render);
      attachTrack(video, null);
      picker.hide();
      resolve();
    });
  });
}
