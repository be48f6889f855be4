import { findElement, runAction, setText } from './dom.js';

/** @typedef {{value: string, label: string, isDestructive: boolean, onSelect: () => unknown}} Choice */

/**
 * Shows a modal dialog with one button per choice, and Cancel.
 * @param {string} title
 * @param {Choice[]} choices
 */
export function openChoiceDialog(title, choices) {
  const dialog = findElement('#action-dialog', HTMLDialogElement);
  const buttons = choices.map(({ value, label, isDestructive, onSelect }) => {
    const button = Object.assign(document.createElement('button'), { type: 'button', value, textContent: label, className: isDestructive ? 'danger' : '' });
    button.addEventListener('click', () => {
      // A choice can move the focus only after the dialog has returned it.
      dialog.close();
      runAction(onSelect);
    });
    return button;
  });
  setText('#action-title', title);
  findElement('#action-buttons', HTMLElement).replaceChildren(...buttons);
  dialog.showModal();
}
