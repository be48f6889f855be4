import assert from 'node:assert/strict';
import axe from 'axe-core';

// Applies the default rules of axe-core: WCAG levels A and AA, and its best practices.
export async function checkAccessibility(page) {
  if (!(await page.evaluate(() => 'axe' in globalThis))) await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => globalThis.axe.run({ resultTypes: ['violations'], preload: false }));
  assert.deepEqual(violations.flatMap(({ id, nodes }) => nodes.map(({ target }) => `${id}: ${target}`)), []);
}
