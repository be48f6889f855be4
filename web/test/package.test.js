import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { joinMeeting, launchChromium, openPage } from './support/browser.js';
import { startCluster } from './support/cluster.js';

const WEB_DIRECTORY = fileURLToPath(new URL('..', import.meta.url));
const PACKAGE_ENTRY = '/node_modules/galemeet-client/client/galemeet.js';

// Each @ts-expect-error fails the compilation if the declarations permit its line.
const TYPED_PROGRAM = `
import { canPublish, MeetingSession, SignalingError, type ChatMessage, type Member } from 'galemeet-client';
const session = new MeetingSession({ gatewayURLs: [], token: '' });
session.addEventListener('chat', ({ detail }) => detail satisfies ChatMessage);
session.members.filter((member: Member) => canPublish(member, 'camera', session.settings));
session.moderate('mute', { participantID: 'id' }).catch((error) => error instanceof SignalingError && error.code === 'forbidden');
session satisfies EventTarget;
// @ts-expect-error
session.moderate('silence');
// @ts-expect-error
session.addEventListener('chat', ({ detail }) => detail.missing);
// @ts-expect-error
session.members[0].role === 'headmaster';
// @ts-expect-error
new MeetingSession({ gatewayURLs: [] });
`;

const NODE_PROGRAM = `
import * as client from 'galemeet-client';
console.log(client.getSourceID({ index: 2 }, 'camera'), client.MAX_CHAT_BYTES);
try { new client.MeetingSession({ gatewayURLs: ['https://meet.invalid'], token: 'token' }); } catch (error) { console.log(error.message); }
`;

test('the result of npm pack works in another project', async (context) => {
  const projectDirectory = mkdtempSync(join(tmpdir(), 'galemeet-project-'));
  context.after(() => rmSync(projectDirectory, { recursive: true }));
  const runProgram = (file, parameters, cwd = projectDirectory) => execFileSync(file, parameters, { cwd, encoding: 'utf8', stdio: 'pipe' });
  const writeProjectFile = (name, content) => writeFileSync(join(projectDirectory, name), content);
  const archiveName = runProgram('npm', ['pack', '--silent', '--pack-destination', projectDirectory], WEB_DIRECTORY).trim();
  writeProjectFile('package.json', '{"type": "module"}');
  runProgram('npm', ['install', '--offline', '--no-audit', '--no-fund', `./${archiveName}`]);

  await context.test('Node.js imports it', () => {
    writeProjectFile('main.js', NODE_PROGRAM);
    assert.match(runProgram(process.execPath, ['main.js']), /^9 1000\nMeetingSession needs the WebRTC of a browser/);
  });

  await context.test('TypeScript checks a program against its declarations', () => {
    writeProjectFile('typed.ts', TYPED_PROGRAM);
    runProgram(join(WEB_DIRECTORY, 'node_modules/.bin/tsc'), ['--noEmit', '--strict', '--target', 'es2022', '--module', 'nodenext', 'typed.ts']);
  });

  await context.test("the manual's example shows the teacher on another site", async (subtest) => {
    const cluster = await startCluster(subtest);
    const browser = await launchChromium(subtest);
    await joinMeeting(browser, cluster.createLink({ id: 'teacher', role: 'teacher' }));
    const [, example] = readFileSync(join(WEB_DIRECTORY, '../docs/browser-client.md'), 'utf8').match(/```js\n(.*?)```/s);
    writeProjectFile('index.html', `<!doctype html><video autoplay muted></video><audio autoplay></audio>
      <script type="importmap">{"imports": {"galemeet-client": "${PACKAGE_ENTRY}"}}</script>
      <script type="module">
        const token = '${cluster.createToken({ id: 'viewer', role: 'viewer' })}';
        ${example.replace('https://meet.example.org', cluster.gateway_urls[0])}
      </script>`);
    const site = createServer(async ({ url }, response) => {
      response.setHeader('Content-Type', url.endsWith('.js') ? 'text/javascript' : 'text/html');
      response.end(await readFile(join(projectDirectory, url)).catch(() => ''));
    }).listen(0, '127.0.0.1');
    subtest.after(() => site.close());
    await once(site, 'listening');
    const viewer = await openPage(browser, `http://127.0.0.1:${site.address().port}/index.html`);
    await viewer.waitForFunction(() => document.querySelector('video').getVideoPlaybackQuality().totalVideoFrames > 10 && document.querySelector('audio').srcObject.getTracks().length === 3);
  });
});
