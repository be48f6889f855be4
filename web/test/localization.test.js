import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';
import arabic from '../locales/ar.js';
import french from '../locales/fr.js';
import { SignalingError } from '../client/signaling_error.js';
import { describeError } from '../page/errors.js';
import { DIRECTIONS_BY_LANGUAGE, selectLocale, Translator } from '../page/localization.js';
import { listMessages } from './support/messages.js';

const messages = listMessages();
const listPlaceholders = (text) => [...new Set(text.match(/\{\w+\}/g))].sort();

for (const language of DIRECTIONS_BY_LANGUAGE.keys()) {
  test(`the catalog ${language} matches the pages' messages and their placeholders`, async () => {
    const { default: catalog } = await import(`../locales/${language}.js`);
    assert.deepEqual(Object.keys(catalog).filter((message) => !messages.includes(message)), [], 'unused messages');
    if (language !== 'en') assert.deepEqual(messages.filter((message) => !catalog[message]), [], 'missing messages');
    const pluralRules = new Intl.PluralRules(language);
    for (const [message, entry] of Object.entries(catalog)) {
      assert.deepEqual(listPlaceholders(entry.other ?? entry), listPlaceholders(message), message);
      if (typeof entry === 'string') continue;
      for (const count of [1, 2, 3, 11, 100]) assert.ok(entry[pluralRules.select(count)], `${message} has no form for ${count}`);
    }
  });
}

test('every error code of the protocol has a message', (context) => {
  context.mock.method(console, 'error', () => {});
  const directory = new URL('../../api/signaling/', import.meta.url);
  const codes = readdirSync(directory).filter((name) => name.endsWith('.go')).flatMap((name) => readFileSync(new URL(name, directory), 'utf8').match(/(?<=ErrorCode = ")\w+/g) ?? []);
  assert.ok(codes.includes('forbidden'));
  assert.deepEqual(codes.filter((code) => !messages.includes(describeError(new SignalingError({ code, message: '' }), ''))), []);
});

test('the first preferred locale with a catalog is selected', () => {
  assert.equal(selectLocale(['de-CH', 'fr-CH', 'en']), 'fr-CH');
  assert.equal(selectLocale(['en-GB', 'ar']), 'en-GB');
  assert.equal(selectLocale(['de', 'constructor']), 'en');
  assert.equal(selectLocale(['ES-not valid']), 'es');
  assert.equal(selectLocale([]), 'en');
});

test('count selects the plural form, and numbers have the digits of the locale', () => {
  const formatHands = (translator, count) => translator.formatMessage('{count} hands raised.', { count });
  assert.deepEqual([1, 2].map((count) => formatHands(new Translator('fr', french), count)), ['1 main levée.', '2 mains levées.']);
  assert.deepEqual([2, 3, 11, 100].map((count) => formatHands(new Translator('ar-EG', arabic), count)), ['يدان مرفوعتان.', '٣ أيدٍ مرفوعة.', '١١ يدًا مرفوعة.', '١٠٠ يد مرفوعة.']);
});

test('a parameter stays text, and is isolated if its direction can differ', () => {
  const english = new Translator('en', {});
  assert.equal(english.formatMessage('Mute {name}', { name: '{name} $&' }), 'Mute {name} $&');
  assert.equal(english.formatMessage('{name} (you)', { name: 'ليلى' }), '\u2068ليلى\u2069 (you)');
  assert.equal(new Translator('ar', arabic).formatMessage('{name} (you)', { name: 'Emma' }), '\u2068Emma\u2069 (أنت)');
});
