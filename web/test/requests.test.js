import assert from 'node:assert/strict';
import { test } from 'node:test';
import { SignalingError } from '../client/signaling_error.js';
import { openConnection } from './support/mock_connection.js';

const getOutcome = (promise) => promise.then(() => 'applied', (error) => error.code);

function expireSession(connection) {
  connection.membership.replaceSession(new SignalingError({ code: 'session_ended', last_request: { request_id: 0 } }));
}

/** Acknowledges the join and then each request of the next session, and returns its messages. */
function runNextSession(connection, sockets) {
  connection.open();
  const socket = sockets.at(-1);
  socket.answerJoin({ joined: {} });
  for (let index = 1; index < socket.messages.length; index++) socket.onmessage({ data: JSON.stringify({ request_id: socket.messages[index].request_id, acknowledgement: {} }) });
  connection.close(null);
  return socket.messages;
}

test('between two sessions only a change is queued, because the next one may be in another lesson', async (context) => {
  const { connection, sockets } = openConnection(context);
  sockets[0].answerJoin({ joined: {} });
  expireSession(connection);
  const outcomes = ['moderate', 'chat', 'change'].map((kind) => getOutcome(connection.sendRequest({ [kind]: {} })));
  runNextSession(connection, sockets);
  assert.deepEqual(await Promise.all(outcomes), ['session_ended', 'session_ended', 'applied']);
});

test('changes that were not applied continue in the next session, ahead of later ones', async (context) => {
  const { connection, sockets } = openConnection(context);
  sockets[0].answerJoin({ joined: {} });
  const outcomes = [{ change: { camera: true } }, { moderate: {} }, { change: { hand: true } }].map((body) => getOutcome(connection.sendRequest(body)));
  expireSession(connection);
  outcomes.push(getOutcome(connection.sendRequest({ change: { camera: false } })));
  const [{ join }, ...requests] = runNextSession(connection, sockets);
  assert.notEqual(join.session_id, sockets[0].messages[0].join.session_id);
  assert.deepEqual(requests.map(({ change }) => change), [{ camera: true }, { hand: true }, { camera: false }]);
  assert.deepEqual(await Promise.all(outcomes), ['applied', 'session_ended', 'applied', 'applied']);
});

test('a change of room does not continue in the next session', async (context) => {
  const { connection, sockets } = openConnection(context);
  sockets[0].answerJoin({ joined: {} });
  const enterRoom = () => getOutcome(connection.sendRequest({ change: { room: 1 } }));
  const outcomes = [enterRoom()];
  expireSession(connection);
  outcomes.push(enterRoom());
  runNextSession(connection, sockets);
  assert.deepEqual(await Promise.all(outcomes), ['session_ended', 'session_ended']);
});
