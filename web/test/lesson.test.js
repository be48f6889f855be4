import { test } from 'node:test';
import { launchChromium } from './support/browser.js';
import { startCluster } from './support/cluster.js';
import { LESSON_FRAME_RATE, runLesson } from './support/lesson.js';

test('a whole lesson, operated by keyboard', async (context) => {
  await runLesson(context, await startCluster(context), await launchChromium(context, [], LESSON_FRAME_RATE), 'udp');
});
