// The Go client runs the same files in client/trace_test.go. Their README has the format.

import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';
import { Membership } from '../client/membership.js';
import { OVERLOAD_REFUSAL_DELAY_MS } from '../client/protocol.js';

const TRACE_DIRECTORY = new URL('../../api/signaling/testdata/traces/', import.meta.url);
const HANDSHAKES_MS = 30;
const MEDIA_HANDSHAKE_MS = 40;
/** When the Go client's first connectivity check after the media's stop is overdue. */
const MEDIA_TIMEOUT_MS = 715;

class TraceRunner {
  transcript = '';
  #membership;
  #nowMs = 0;
  #isConnecting = false;
  #heartbeatTimeMs;
  #mediaZone;
  #isMediaConnected = false;
  #mediaStopTimeMs;

  runLine(line) {
    const [, command, argument] = line.match(/^(\S*) ?(.*)/);
    if (command === '' || command === '#') return;
    if (command === 'media') {
      this.#mediaZone = argument;
      return;
    }
    const membership = this.#membership;
    const commands = {
      start: () => this.#startSession(argument.split(' ')),
      wait: () => this.#runClock(Number(argument)),
      open: () => this.#openNextConnection(),
      close: () => membership.handleClose(this.#nowMs),
      overload: () => this.#refuseNextConnection(),
      receive: () => this.#receiveMessage(JSON.parse(argument)),
      fragment: () => membership.handleFragment(this.#nowMs),
      heartbeats: () => (this.#heartbeatTimeMs = this.#nowMs + 1000),
      request: () => this.#submitRequest(JSON.parse(argument)),
      'address-change': () => membership.handleAddressChange(this.#nowMs),
      'path-recovery': () => membership.handlePathRecovery(this.#nowMs),
      'media-stop': () => (this.#mediaStopTimeMs = this.#nowMs),
    };
    commands[command]();
    this.#runDueTimer();
  }

  #writeOutput(text) {
    this.transcript += `> ${this.#nowMs} ${text}\n`;
  }

  #startSession(hosts) {
    [this.#nowMs, this.#mediaStopTimeMs, this.#isMediaConnected] = [0, Infinity, false];
    this.#membership = new Membership(hosts.map((host) => `https://${host}`), {
      openSocket: (gatewayURL) => {
        this.#isConnecting = true;
        this.#writeOutput(`connect ${new URL(gatewayURL).host}`);
      },
      sendMessage: ({ request_id: requestID, join, heartbeat }) => {
        const [, renewalCount] = join?.session_id.split('+') ?? [];
        const details = join ? ` ${join.resume ? 'resume' : 'join'} connection=${join.connection_sequence}${renewalCount ? ` renewal=${renewalCount}` : ''}` : '';
        this.#writeOutput(`send ${heartbeat ? 'heartbeat' : requestID}${details}`);
      },
      closeSocket: () => ([this.#isConnecting, this.#heartbeatTimeMs] = [false, undefined]),
      requestGateway() {},
      drawRandom: () => 1 - 2 ** -20,
      createSessionID: () => 'session',
    }, {
      createJoin: (resume) => ({ resume }),
      findSilentZone: () => (this.#nowMs >= this.#mediaStopTimeMs + MEDIA_TIMEOUT_MS ? this.#mediaZone : undefined),
      onMessage: ({ joined }) => joined && this.#writeOutput('joined'),
      onInterrupted() {},
      onFailed: (error) => {
        this.#membership.close(error);
        this.#writeOutput(`ended ${error.code}`);
      },
    });
    this.#membership.start(this.#nowMs);
  }

  #runDueTimer() {
    if (this.#nowMs >= Math.min(this.#membership.getDeadlineMs(), this.#mediaStopTimeMs)) this.#membership.handleTimer(this.#nowMs);
  }

  #runClock(durationMs) {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      this.#nowMs++;
      this.#runDueTimer();
      // That may have scheduled an immediate reconnection.
      this.#runDueTimer();
      if (this.#nowMs !== this.#heartbeatTimeMs) continue;
      this.#heartbeatTimeMs += 1000;
      this.#membership.handleMessage(this.#nowMs, {});
    }
  }

  #waitForConnection() {
    for (const deadlineMs = this.#nowMs + 60_000; !this.#isConnecting; this.#runClock(1)) assert.ok(this.#nowMs < deadlineMs, 'the client opens no connection');
  }

  #refuseNextConnection() {
    this.#waitForConnection();
    this.#runClock(OVERLOAD_REFUSAL_DELAY_MS);
    this.#membership.handleClose(this.#nowMs);
  }

  #openNextConnection() {
    this.#waitForConnection();
    this.#runClock(HANDSHAKES_MS);
    this.#isConnecting = false;
    this.#membership.handleOpen(this.#nowMs);
  }

  #receiveMessage(message) {
    this.#membership.handleMessage(this.#nowMs, message);
    if (!message.joined || !this.#mediaZone || this.#isMediaConnected) return;
    this.#isMediaConnected = true;
    this.#runClock(MEDIA_HANDSHAKE_MS);
  }

  #submitRequest(body) {
    const requestID = this.#membership.getSavedState().counters.lastRequestID + 1;
    this.#membership.submitRequest(this.#nowMs, body, {
      resolve: () => this.#writeOutput(`outcome ${requestID} applied`),
      reject: ({ code }) => this.#writeOutput(`outcome ${requestID} ${code === 'outcome_unknown' ? 'unknown' : 'not-applied'}`),
    });
  }
}

const fileNames = readdirSync(TRACE_DIRECTORY).filter((name) => name.endsWith('.txt'));
assert.ok(fileNames.length > 0);
for (const fileName of fileNames) {
  test(`the session follows the trace ${fileName}`, () => {
    const [expected, runner] = [readFileSync(new URL(fileName, TRACE_DIRECTORY), 'utf8'), new TraceRunner()];
    for (const line of expected.trimEnd().split('\n').filter((line) => !line.startsWith('>'))) {
      runner.transcript += `${line}\n`;
      runner.runLine(line);
    }
    assert.equal(runner.transcript, expected);
  });
}
