import assert from 'node:assert/strict';
import { test } from 'node:test';
import { appendRestartSuffix, createRestartSuffix } from '../client/ice_restart.js';

const formatCredentials = (fragment, password) => `a=ice-ufrag:${fragment}\r\na=ice-pwd:${password}\r\n`;

test('the answer carries the encrypted password of an ICE restart, and nothing before one', async () => {
  const signaledOffer = formatCredentials('offered', 'password');
  assert.equal(await createRestartSuffix(signaledOffer, signaledOffer), '');
  const suffix = await createRestartSuffix(signaledOffer, formatCredentials('restarted', 'password/after+restart'));
  // The forwarder's consent_test.go decrypts this value.
  assert.equal(suffix, '+rk+4J8S9YNaRaxJTXqBZr9+1CC909w');
  assert.equal(appendRestartSuffix(formatCredentials('a', 'b').repeat(2), suffix), formatCredentials(`a${suffix}`, `b${suffix}`).repeat(2));
});
