import assert from 'node:assert/strict';
import { checkAccessibility } from './axe.js';
import { pressButton } from './browser.js';

const SCREENSHOT_DIRECTORY = process.env.GALEMEET_TEST_SCREENSHOTS;

// Checks a phone's and a laptop's layout of the present screen. With GALEMEET_TEST_SCREENSHOTS, it saves both in that directory.
export async function checkScreen(page, name) {
  for (const [width, height] of [[360, 640], [1366, 650]]) {
    await page.setViewport({ width, height });
    await checkAccessibility(page);
    if (SCREENSHOT_DIRECTORY) await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${name}-${width}.png` });
    const listOverflows = (elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).map(({ tagName, id }) => `${tagName}#${id}`);
    assert.deepEqual(await page.$$eval('html, header, aside, dialog, #controls', listOverflows), [], `${name} at ${width} pixels`);
  }
}

export async function openDetails(page, selector) {
  await page.waitForSelector(`${selector} summary`, { visible: true });
  await page.focus(`${selector} summary`);
  if (!(await page.$(`${selector}[open]`))) await page.keyboard.press('Enter');
}

// Opens a section of the Activities panel by keyboard.
export async function openSection(page, name) {
  if (await page.$('#activities-panel[hidden]')) await pressButton(page, '#activities');
  await openDetails(page, `#${name}-section`);
}

// Returns a preparePage function that sets the browser's preferred language.
export function preferLanguage(locale) {
  return (page) => page.evaluateOnNewDocument((locale) => Object.defineProperty(navigator, 'languages', { value: [locale] }), locale);
}

// Returns the text of the file that the button downloads.
export async function readDownload(page, selector) {
  return page.evaluate((selector) => new Promise((resolve) => {
    URL.createObjectURL = (blob) => resolve(blob.text());
    HTMLAnchorElement.prototype.click = () => {};
    document.querySelector(selector).click();
  }), selector);
}
