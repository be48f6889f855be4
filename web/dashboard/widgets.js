import { findElement, setText } from '../page/dom.js';
import { HISTORY_MS, TimeSeries } from './series.js';

/** @typedef {'' | 'good' | 'warning' | 'bad'} Severity */
/** @typedef {string | {text: string, severity: Severity}} Cell */

/** A number with a line of detail and a plot of its history. */
export class Figure {
  series = new TimeSeries();
  #root;

  /** @param {string} selector */
  constructor(selector) {
    this.#root = findElement(selector, HTMLElement);
    const plot = document.importNode(findElement('#plot-template', HTMLTemplateElement).content, true);
    findElement('.plot', HTMLElement, this.#root).replaceChildren(plot);
  }

  /**
   * @param {number} value
   * @param {(value: number) => string} formatValue
   * @param {(peak: number) => string} formatDetail
   */
  render(value, formatValue, formatDetail) {
    const nowMs = performance.now();
    this.series.addSample(nowMs, value);
    const peak = this.series.getPeak();
    setText('.value', formatValue(value), this.#root);
    setText('.detail', formatDetail(peak), this.#root);
    const { samples } = this.series;
    // A new page fills the width with the history that it has.
    const durationMs = Math.min(HISTORY_MS, Math.max(10_000, nowMs - samples[0].timeMs));
    const getX = (/** @type {number} */ timeMs) => (100 - (100 * (nowMs - timeMs)) / durationMs).toFixed(2);
    const line = `M${samples.map((sample) => `${getX(sample.timeMs)} ${(100 - (100 * sample.value) / (peak || 1)).toFixed(1)}`).join('L')}`;
    setPath('.line', line, this.#root);
    setPath('.area', `${line}V100H${getX(samples[0].timeMs)}Z`, this.#root);
  }
}

/**
 * @param {string} selector
 * @param {string} commands
 * @param {ParentNode} root
 */
export function setPath(selector, commands, root) {
  findElement(`path${selector}`, SVGPathElement, root).setAttribute('d', commands);
}

/**
 * @param {Element} element
 * @param {Cell} cell
 */
export function setCell(element, cell) {
  const { text, severity } = typeof cell === 'string' ? { text: cell, severity: '' } : cell;
  if (element.textContent !== text) element.textContent = text;
  element.setAttribute('data-severity', severity);
}

/**
 * Fills a table body or a list. Elements are reused, so that a text selection survives an update.
 * @param {string} selector
 * @param {Cell[][]} rows Each has the same length.
 */
export function renderRows(selector, rows) {
  const container = findElement(selector, HTMLElement);
  const [rowTag, cellTag] = container instanceof HTMLTableSectionElement ? ['tr', 'td'] : ['li', 'span'];
  while (container.children.length > rows.length) container.lastElementChild?.remove();
  rows.forEach((cells, rowIndex) => {
    const row = container.children[rowIndex] ?? container.appendChild(document.createElement(rowTag));
    cells.forEach((cell, index) => setCell(row.children[index] ?? row.appendChild(document.createElement(cellTag)), cell));
  });
}

/**
 * @param {number} share Of a forwarder's or zone's capacity.
 * @returns {Severity}
 */
export function classifyLoad(share) {
  if (share >= 0.95) return 'bad';
  return share >= 0.8 ? 'warning' : '';
}
