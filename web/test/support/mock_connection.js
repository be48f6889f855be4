import { GatewayConnection } from '../../client/connection.js';

let nowMs;
let timers;

/** Runs each timer at its time. */
export function advanceClock(durationMs) {
  for (const endMs = nowMs + durationMs; nowMs < endMs; ) pauseClock(1);
}

/** Runs the timers that are due only at the end of durationMs. */
export function pauseClock(durationMs) {
  nowMs += durationMs;
  timers.tick(durationMs);
}

/** Opens a connection with a mock clock and mock WebSockets. Announced gateways keep their order. */
export function openConnection(context, silentZone, probeGateway) {
  [nowMs, timers] = [0, context.mock.timers];
  timers.enable({ apis: ['setTimeout'] });
  context.mock.method(performance, 'now', () => nowMs);
  context.mock.method(Math, 'random', () => 0);
  context.mock.method(globalThis, 'fetch', () => new Promise(() => {}));
  const sockets = [];
  const errors = [];
  globalThis.WebSocket = class {
    messages = [];
    constructor(url) {
      this.url = url;
      sockets.push(this);
    }
    send(text) {
      this.messages.push(JSON.parse(text));
    }
    close() {}
    /** Opens the WebSocket if necessary, and answers its join. */
    answerJoin(message) {
      if (this.messages.length === 0) this.onopen();
      this.onmessage({ data: JSON.stringify({ request_id: this.messages.findLast(({ join }) => join).request_id, ...message }) });
    }
  };
  const connection = new GatewayConnection(['https://gateway.example'], {
    createJoin: () => ({}),
    findSilentZone: () => (typeof silentZone === 'function' ? silentZone() : silentZone),
    onMessage() {},
    onInterrupted: (error) => errors.push(error),
  }, { probeGateway });
  connection.open();
  return { connection, sockets, errors };
}
