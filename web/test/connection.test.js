import assert from 'node:assert/strict';
import { test } from 'node:test';
import { probeGateway } from '../client/gateway_probe.js';
import { advanceClock, openConnection, pauseClock } from './support/mock_connection.js';

test('a join whose WebSocket does not open gets a code and a growing retry interval', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  for (const expectedMeanMs of [400, 800, 1600]) {
    sockets.at(-1).onclose();
    const { code, retryAfterMs } = errors.at(-1);
    assert.equal(code, 'unavailable');
    assert.ok(Math.abs(retryAfterMs - expectedMeanMs) <= expectedMeanMs / 2);
    advanceClock(retryAfterMs - 1);
    assert.equal(sockets.length, errors.length);
    advanceClock(1);
  }
  // This join was sent, so its outcome is unknown.
  sockets.at(-1).onopen();
  sockets.at(-1).onclose();
  assert.equal(errors.at(-1), null);
  connection.close(new Error('closed'));
});

test("the browser's own delay of WebSockets in a long outage does not count as an overload", (context) => {
  const { connection, sockets, errors } = openConnection(context);
  for (let failureCount = 0; failureCount < 20; failureCount++) {
    if (failureCount >= 12) advanceClock(1500);
    sockets.at(-1).onclose();
    advanceClock(errors.at(-1).retryAfterMs);
  }
  assert.equal(errors.at(-1).retryAfterMs, 1000);
  connection.close(null);
});

test('a network change replaces the WebSocket before the heartbeat timeout', (context) => {
  const page = new EventTarget();
  globalThis.addEventListener = page.addEventListener.bind(page);
  const { connection, sockets } = openConnection(context);
  sockets[0].onopen();
  page.dispatchEvent(new Event('online'));
  advanceClock(100);
  assert.equal(sockets.length, 2);
  connection.close(new Error('closed'));
});

test('a recovered media path ends the backoff, but not an open WebSocket', (context) => {
  const { connection, sockets } = openConnection(context);
  sockets[0].onclose();
  const socketCount = sockets.length;
  connection.handlePathRecovery();
  advanceClock(50);
  assert.equal(sockets.length, socketCount + 1);
  sockets.at(-1).onopen();
  connection.handlePathRecovery();
  advanceClock(50);
  assert.equal(sockets.length, socketCount + 1);
  connection.close(new Error('closed'));
});

test('an announced heartbeat interval extends the timeout', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  sockets[0].onopen();
  sockets[0].onmessage({ data: '{"heartbeat_interval_ms": 3000}' });
  for (let elapsedMs = 0; elapsedMs < 4000; elapsedMs += 100) {
    assert.equal(errors.length, 0);
    advanceClock(100);
  }
  assert.equal(errors.length, 1);
  connection.close(new Error('closed'));
});

test('the timeouts follow a long round trip', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  sockets[0].onclose();
  advanceClock(600);
  // The handshakes, the join's answer and a heartbeat each lose one segment at a round trip of 1 s.
  advanceClock(4200);
  sockets[1].onopen();
  advanceClock(2200);
  sockets[1].onmessage({ data: '{}' });
  advanceClock(2200);
  assert.equal(errors.length, 1);
  advanceClock(2000);
  assert.equal(errors.length, 2);
  connection.close(new Error('closed'));
});

test('an unanswered resume is followed by at most one report', (context) => {
  const { connection, sockets } = openConnection(context);
  const send = context.mock.method(globalThis.WebSocket.prototype, 'send');
  const countReports = () => {
    connection.membership.sendWhileResuming({ report_silence: {} });
    return send.mock.calls.filter((call) => JSON.parse(call.arguments[0]).report_silence).length;
  };
  sockets[0].onopen();
  assert.equal(countReports(), 0);
  sockets[0].answerJoin({ joined: {} });
  sockets[0].onclose();
  advanceClock(100);
  assert.equal(countReports(), 0);
  sockets[1].onopen();
  assert.deepEqual([countReports(), countReports()], [1, 1]);
  connection.close(new Error('closed'));
});

test('a silent gateway and silent media lead to a gateway of another zone', (context) => {
  const { connection, sockets } = openConnection(context, 'north');
  sockets[0].onopen();
  const joined = { gateway_urls: ['https://a.example', 'https://b.example', 'https://c.example'], gateway_zones: ['north', 'north', 'south'] };
  sockets[0].answerJoin({ joined });
  while (sockets.length === 1) advanceClock(100);
  assert.equal(sockets[1].url.host, 'c.example');
  connection.close(new Error('closed'));
});

test('a gateway that closes the connection during silent media leads to a gateway of another zone', (context) => {
  const { connection, sockets } = openConnection(context, 'north');
  const receive = (message) => sockets[0].onmessage({ data: JSON.stringify(message) });
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: { gateway_urls: ['https://a.example', 'https://b.example', 'https://c.example'], gateway_zones: ['north', 'north', 'south'] } });
  receive({ error: { code: 'outcome_unknown', retry_after_ms: 1 } });
  advanceClock(1);
  assert.equal(sockets[1].url.host, 'c.example');
  connection.close(new Error('closed'));
});

test('a message whose fragments take 10 s keeps its WebSocket, and the gateway hears of the progress', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  const [socket] = sockets;
  socket.onopen();
  const send = context.mock.method(socket, 'send');
  const text = JSON.stringify({ request_id: 1, padding: 'x'.repeat(100_000), waiting: { gateway_urls: ['https://other.example'] } });
  for (let offset = 0; offset < 100_000; offset += 1000) {
    socket.onmessage({ data: new TextEncoder().encode(text.slice(offset, offset + 1000)).buffer });
    advanceClock(100);
  }
  socket.onmessage({ data: text.slice(100_000) });
  assert.deepEqual([socket.url.search, errors, connection.membership.listGatewayURLs()[1]], ['?fragments=1', [], 'https://other.example']);
  assert.deepEqual(send.mock.calls.map((call) => call.arguments[0]), ['{}', '{}', '{}']);
  connection.close(null);
});

test('a hidden page notices a silent gateway although its timers run once per second', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  globalThis.document = { hidden: true };
  context.after(() => delete globalThis.document);
  sockets[0].onclose();
  while (sockets.length === 1) advanceClock(100);
  sockets[1].onopen();
  sockets[1].onmessage({ data: '{}' });
  const startTimeMs = performance.now();
  while (errors.length === 1) pauseClock(1000);
  assert.equal(performance.now() - startTimeMs, 2000);
  connection.close(null);
});

test('a pause of a visible page does not count as silence', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: {} });
  pauseClock(10_000);
  advanceClock(1800);
  assert.deepEqual(errors, []);
  advanceClock(100);
  assert.deepEqual(errors, [null]);
  connection.close(null);
});

test('a gateway whose WebSocket failed gets the next one only after a successful probe', async (context) => {
  const results = [false, false, true];
  const { connection, sockets } = openConnection(context, undefined, async () => results.shift());
  sockets[0].onclose();
  while (sockets.length === 1) await advanceClock(100);
  assert.deepEqual(results, []);
  connection.close(null);
});

test('the configured gateway is tried again when every announced zone is silent', (context) => {
  const { connection, sockets } = openConnection(context, 'north');
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: { gateway_urls: ['https://a.example', 'https://b.example'], gateway_zones: ['north', 'south'] } });
  while (sockets.length < 5) advanceClock(100);
  assert.ok(sockets.slice(1).some(({ url }) => url.host === 'gateway.example'));
  connection.close(null);
});

test('a gateway that closes the connection with other_zone leads to a gateway of another zone', (context) => {
  const { connection, sockets } = openConnection(context);
  const receive = (message) => sockets.at(-1).onmessage({ data: JSON.stringify(message) });
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: { gateway_urls: ['https://gateway.example', 'https://north-2', 'https://south'], gateway_zones: ['north', 'north', 'south'] } });
  receive({ error: { code: 'outcome_unknown', retry_after_ms: 1, other_zone: true } });
  advanceClock(1);
  assert.equal(sockets.at(-1).url.host, 'south');
  connection.close(new Error('closed'));
});

test('the next page starts with the gateway that answered last, and lists each origin once', (context) => {
  const { connection, sockets } = openConnection(context);
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: { gateway_urls: ['https://gateway.example:443', 'https://lost.example'] } });
  // Firefox closes the WebSocket before pagehide.
  sockets[0].onclose();
  assert.deepEqual(connection.membership.listGatewayURLs(), ['https://gateway.example', 'https://lost.example']);
  connection.close(null);
});

test('the next page does not start with a gateway that has become silent', (context) => {
  const { connection, sockets, errors } = openConnection(context);
  sockets[0].onopen();
  sockets[0].answerJoin({ joined: { gateway_urls: ['https://other.example'] } });
  while (errors.length === 0) advanceClock(100);
  assert.equal(connection.membership.listGatewayURLs()[0], 'https://other.example');
  connection.close(null);
});

/** Opens a connection whose HTTP requests are answered after answerDelayMs. */
function openProbedConnection(context, answerDelayMs) {
  const opened = openConnection(context);
  globalThis.fetch.mock.mockImplementation(() => new Promise((resolve) => setTimeout(resolve, answerDelayMs)));
  const advanceTime = async (durationMs) => {
    for (const endMs = performance.now() + durationMs; performance.now() < endMs; await new Promise(setImmediate)) advanceClock(100);
  };
  return { ...opened, advanceTime };
}

for (const isOpen of [false, true]) {
  test(`a WebSocket that stalls ${isOpen ? 'after' : 'in'} its handshakes is replaced if the gateway answers a request`, async (context) => {
    const { connection, sockets, advanceTime } = openProbedConnection(context, 300);
    for (let roundIndex = 0; roundIndex < 2; roundIndex++) {
      // Two failures double the timeout of the first message, which would otherwise come first.
      for (let failureCount = roundIndex; isOpen && failureCount < 2; failureCount++) {
        sockets.at(-1).onopen();
        sockets.at(-1).onclose();
        await advanceTime(100);
      }
      const expectedCount = sockets.length;
      if (isOpen) sockets.at(-1).onopen();
      await advanceTime(2400);
      assert.equal(sockets.length, expectedCount);
      await advanceTime(400);
      assert.equal(sockets.length, expectedCount + 1);
      sockets.at(-1).onopen();
      sockets.at(-1).answerJoin({ joined: {} });
      sockets.at(-1).onclose();
      await advanceTime(100);
    }
    connection.close(null);
  });
}

test('a WebSocket that stalls in its handshakes on a long path is replaced in time for an answer within 5 s', async (context) => {
  const roundTripMs = 400;
  const { connection, sockets, advanceTime } = openProbedConnection(context, 3 * roundTripMs);
  await advanceTime(5000 - 4 * roundTripMs);
  assert.equal(sockets.length, 2);
  connection.close(null);
});

test('a WebSocket that TCP repairs soon after the answer to that request is kept', async (context) => {
  const { connection, sockets, advanceTime } = openProbedConnection(context, 1400);
  await advanceTime(4500);
  sockets[0].onopen();
  await advanceTime(2000);
  assert.equal(sockets.length, 1);
  connection.close(null);
});

test('an unresponsive gateway gets one HTTP request per join', async (context) => {
  const { connection, advanceTime } = openProbedConnection(context, 3_600_000);
  await advanceTime(60_000);
  assert.equal(globalThis.fetch.mock.callCount(), 1);
  connection.close(null);
});

test('gateways that all refuse at once get a growing interval, after one attempt each', (context) => {
  const { connection, sockets } = openConnection(context);
  const receive = (message) => sockets.at(-1).onmessage?.({ data: JSON.stringify(message) });
  const refuseConnections = (durationMs) => {
    const initialCount = sockets.length;
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      receive({ error: { code: 'unavailable', retry_after_ms: 50 } });
      advanceClock(10);
    }
    return sockets.length - initialCount;
  };
  sockets[0].answerJoin({ waiting: { gateway_urls: ['https://a.example', 'https://b.example'] } });
  assert.equal(refuseConnections(150), 3);
  refuseConnections(10_000);
  const connectionCount = refuseConnections(8000);
  connection.close(null);
  assert.ok(connectionCount >= 9 && connectionCount <= 21, `connectionCount is ${connectionCount}, expected one per 400 to 800 ms`);
});

for (const [outcome, expectedHost] of [['times out', 'south'], ['is refused', 'north-2']]) {
  test(`a probe that ${outcome} leads to the gateway ${expectedHost}`, async (context) => {
    const { connection, sockets } = openConnection(context, undefined, probeGateway);
    context.mock.method(AbortSignal, 'timeout', () => (outcome === 'times out' ? AbortSignal.abort() : new AbortController().signal));
    globalThis.fetch.mock.mockImplementation(() => Promise.reject(new Error(outcome)));
    const waitForSocket = async () => {
      for (const count = sockets.length; sockets.length === count; await new Promise(setImmediate)) advanceClock(10);
      return sockets.at(-1);
    };
    sockets[0].answerJoin({ joined: { gateway_urls: ['https://north-1', 'https://north-2', 'https://south'], gateway_zones: ['north', 'north', 'south'] } });
    // Only the WebSocket to north-1 does not open, so the second pass begins with its probe.
    for (let index = 0; index < 5; index++) {
      const socket = sockets.at(-1);
      if (socket.url.host !== 'north-1') socket.onopen();
      socket.onclose();
      await waitForSocket();
    }
    connection.close(null);
    assert.equal(sockets.at(-1).url.host, expectedHost);
  });
}

for (const isAnswered of [true, false]) {
  test(`silent media requests a heartbeat, and the zone is ${isAnswered ? 'kept if that arrives' : 'left without it'}`, (context) => {
    let silentZone;
    const { connection, sockets } = openConnection(context, () => silentZone);
    sockets[0].answerJoin({ joined: { gateway_urls: ['https://gateway.example', 'https://c.example'], gateway_zones: ['north', 'south'] } });
    const send = context.mock.method(sockets[0], 'send');
    silentZone = 'north';
    advanceClock(100);
    if (isAnswered) sockets[0].onmessage({ data: '{}' });
    for (let elapsedMs = 0; elapsedMs < 600; elapsedMs += 100) advanceClock(100);
    assert.deepEqual(send.mock.calls.map((call) => call.arguments[0]), ['{"heartbeat":{}}']);
    assert.equal(sockets.length, isAnswered ? 1 : 2);
    connection.close(null);
  });
}

for (const [silentZone, expectedHosts] of [['north', ['gateway.example', 'c.example']], ['south', ['gateway.example']]]) {
  test(`a late heartbeat from zone north and silent media from zone ${silentZone} open ${expectedHosts.length} WebSockets`, (context) => {
    let isMediaSilent = false;
    const { connection, sockets } = openConnection(context, () => (isMediaSilent ? silentZone : undefined));
    sockets[0].answerJoin({ joined: { gateway_urls: ['https://gateway.example', 'https://b.example', 'https://c.example'], gateway_zones: ['north', 'north', 'south'] } });
    isMediaSilent = true;
    for (let elapsedMs = 0; elapsedMs < 1500; elapsedMs += 100) advanceClock(100);
    assert.deepEqual(sockets.map((socket) => socket.url.host), expectedHosts);
    connection.close(null);
  });
}
