import assert from 'node:assert/strict';
import { test } from 'node:test';
import { TURNPolicy } from '../client/turn_policy.js';

const URLS = ['turns:a.example.org:443', 'turns:b.example.org:443', 'turns:c.example.org:443'];

function createPolicy() {
  return Object.assign(new TURNPolicy(), { credentials: { urls: URLS, username: 'name', credential: 'password' } });
}

function describePath(id, local) {
  return [{ type: 'transport', selectedCandidatePairId: id }, { type: 'candidate-pair', id, state: 'succeeded', localCandidateId: 'local' }, { id: 'local', ...local }];
}

function listTimeoutPolls(policy, statistics) {
  policy.expectResponse();
  return Array.from({ length: 20 }, (_, index) => index + 1).filter(() => policy.observeStatistics(statistics));
}

test('TURN starts once, when a new forwarder has not answered for five polls', () => {
  const policy = createPolicy();
  const directPath = describePath('first', { candidateType: 'host' });
  assert.deepEqual(listTimeoutPolls(policy, directPath), []);
  assert.equal(policy.getServer(), undefined);
  assert.deepEqual(listTimeoutPolls(policy, directPath), [5], 'the previous forwarder of an adoption does not count');
  assert.deepEqual(listTimeoutPolls(policy, []), [5]);
  assert.deepEqual(listTimeoutPolls(policy, []), [2], 'a session that needs TURN waits for two polls');
  assert.deepEqual(policy.getServer().urls, URLS);
  policy.observeStatistics(describePath('second', { candidateType: 'host' }));
  assert.equal(policy.getServer(), undefined);
  assert.deepEqual(listTimeoutPolls(new TURNPolicy(), []), []);
});

test('only a lasting interruption of a direct path starts TURN', () => {
  const policy = createPolicy();
  policy.handleInterruption(false);
  assert.equal(policy.getServer(), undefined);
  policy.handleInterruption(true);
  assert.deepEqual(policy.getServer().urls, URLS);
});

test('the server of an interrupted path gets the lowest priority', () => {
  const policy = createPolicy();
  for (const url of URLS.slice(0, 2)) {
    policy.observeStatistics(describePath(url, { candidateType: 'prflx', relayProtocol: 'tls', url: `${url}?transport=tcp` }));
    policy.handleInterruption(false);
  }
  assert.deepEqual(policy.getServer().urls, [URLS[2], URLS[0], URLS[1]]);
});
