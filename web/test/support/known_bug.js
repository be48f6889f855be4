import assert from 'node:assert/strict';

/**
 * Marks a test of an open bug, which the README's known issues list. `body` asserts the correct behaviour, and
 * must reject with a message that matches `failurePattern`.
 */
export function expectFailure(bugName, failurePattern, body) {
  return assert.rejects(body, failurePattern, `the test of the known bug ${bugName} did not fail with ${failurePattern}`);
}
