import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

test('the service worker stores only a page that the browser has loaded', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const listeners = {};
  let [storedText, resolveFetch] = ['old', null];
  Object.assign(globalThis, {
    addEventListener: (name, listener) => (listeners[name] = listener),
    fetch: () => new Promise((resolve) => (resolveFetch = resolve)),
    caches: { match: async () => new Response(storedText), open: async () => ({ put: async (_, response) => (storedText = await response.text()) }) },
  });
  await import('../service_worker.js');
  for (const [delayMs, expectedText] of [[5000, 'old'], [0, 'new']]) {
    const response = new Promise((respondWith) => listeners.fetch({ request: { mode: 'navigate', url: 'https://meet.example/' }, respondWith }));
    await setImmediate();
    context.mock.timers.tick(delayMs);
    resolveFetch(new Response('new'));
    assert.equal(await (await response).text(), expectedText);
    await setImmediate();
    assert.equal(storedText, expectedText);
  }
});
