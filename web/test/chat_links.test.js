import assert from 'node:assert/strict';
import { test } from 'node:test';
import { splitLinks } from '../page/chat_links.js';

test('only http and https addresses become links, and no text is lost', () => {
  for (const [text, ...expectedURLs] of [
    ['See https://school.example/a?b=1#c, then HTTP://school.example.', 'https://school.example/a?b=1#c', 'http://school.example/'],
    ['(https://school.example/Cell_(biology))', 'https://school.example/Cell_(biology)'],
    ['<a href="https://school.example/x">', 'https://school.example/x'],
    ['https://school.example/\u202egnp.exe', 'https://school.example/'],
    ['javascript:alert(1) data:text/html,x ftp://school.example //school.example xhttp://school.example'],
    ['https://school.example@other.example https://... https://[x'],
  ]) {
    const parts = splitLinks(text);
    assert.deepEqual(parts.flatMap(({ url }) => url ?? []), expectedURLs);
    assert.equal(parts.map((part) => part.text).join(''), text);
  }
});
