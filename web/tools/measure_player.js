// Times the page of a recording in Chromium, for BenchmarkPlayback in internal/recorder:
//   node web/tools/measure_player.js LINK

import { launchChromium, openPage } from '../test/support/browser.js';

// Runs in a page.
function hasPictures() {
  const videos = [...document.querySelectorAll('video')].filter((video) => video.checkVisibility());
  return videos.length > 0 && videos.every((video) => video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking);
}

const cleanups = [];
try {
  const page = await openPage(await launchChromium({ after: (cleanup) => cleanups.push(cleanup) }), process.argv[2]);
  await page.waitForFunction(hasPictures);
  const loadMs = await page.evaluate(() => performance.now());
  const startTime = performance.now();
  await page.$eval('#clock', (clock) => new Promise((resolve) => Object.assign(clock, { onseeked: () => resolve(), currentTime: 0.8 * clock.duration })));
  await page.waitForFunction(hasPictures);
  console.log(`first pictures after ${loadMs.toFixed(0)} ms, and ${(performance.now() - startTime).toFixed(0)} ms after a seek`);
} finally {
  for (const cleanup of cleanups) await cleanup();
}
