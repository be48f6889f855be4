// Translates a page into the browser's language. As in gettext, a message's ID is its English text.
// To add a language, copy a catalog in locales/ and list it below. test/localization.test.js names what is missing.

import english from '../locales/en.js';

/** @typedef {Record<string, string | Partial<Record<Intl.LDMLPluralRule, string>>>} Catalog The parameter `count` selects a plural form. */

/** The text direction of each language that has a catalog in locales/. */
export const DIRECTIONS_BY_LANGUAGE = new Map([['en', 'ltr'], ['es', 'ltr'], ['fr', 'ltr'], ['ar', 'rtl']]);
export const TRANSLATED_ATTRIBUTES = ['aria-label', 'title', 'placeholder'];
const RIGHT_TO_LEFT_PATTERN = /[\p{Script=Arabic}\p{Script=Hebrew}]/u;

/** Formats the messages of one language. */
export class Translator {
  #catalog;
  #pluralRules;
  #numberFormat;

  /**
   * @param {string} locale
   * @param {Catalog} catalog
   */
  constructor(locale, catalog) {
    this.locale = locale;
    this.direction = DIRECTIONS_BY_LANGUAGE.get(getLanguage(locale)) ?? 'ltr';
    this.#catalog = catalog;
    this.#pluralRules = new Intl.PluralRules(locale);
    this.#numberFormat = new Intl.NumberFormat(locale, { useGrouping: false });
  }

  /**
   * @param {string} message
   * @param {Record<string, string | number>} [parameters] The values of the placeholders, such as `{name}`.
   */
  formatMessage(message, parameters = {}) {
    const entry = this.#catalog[message] ?? message;
    const pattern = typeof entry === 'string' ? entry : (entry[this.#pluralRules.select(Number(parameters.count))] ?? entry.other ?? message);
    return pattern.replaceAll(/\{(\w+)\}/g, (_, name) => this.#formatParameter(parameters[name]));
  }

  /** @param {string | number} value Is isolated if its direction can differ from the message's, so that it reorders no other word. */
  #formatParameter(value) {
    if (typeof value === 'number') return this.#numberFormat.format(value);
    return this.direction === 'rtl' || RIGHT_TO_LEFT_PATTERN.test(value) ? `\u2068${value}\u2069` : value;
  }
}

let translator = new Translator('en', english);

/** @param {string} locale */
function getLanguage(locale) {
  return locale.split('-')[0].toLowerCase();
}

/**
 * @param {readonly string[]} preferredLocales
 * @returns {string} The first that is valid and has a catalog, else English.
 */
export function selectLocale(preferredLocales) {
  const locale = preferredLocales.find((candidate) => DIRECTIONS_BY_LANGUAGE.has(getLanguage(candidate))) ?? 'en';
  try {
    return new Intl.Locale(locale).baseName;
  } catch {
    // Firefox lets its user type the list.
    return getLanguage(locale);
  }
}

/** Loads the catalog and translates the document's static text. A page awaits it before it renders. */
export async function localizePage() {
  const locale = selectLocale(navigator.languages);
  // Without its catalog, the page still works in English.
  const catalog = getLanguage(locale) === 'en' ? null : await import(`../locales/${getLanguage(locale)}.js`).catch(() => null);
  if (!catalog) return;
  translator = new Translator(locale, catalog.default);
  Object.assign(document.documentElement, { lang: locale, dir: translator.direction });
  translateTree(document.documentElement);
}

/** @param {Node} node */
function translateTree(node) {
  const message = node instanceof Text ? node.data.trim() : '';
  if (message) node.nodeValue = String(node.nodeValue).replace(message, () => translate(message));
  for (const attribute of node instanceof Element ? node.attributes : []) {
    if (TRANSLATED_ATTRIBUTES.includes(attribute.name)) attribute.value = translate(attribute.value);
  }
  (node instanceof HTMLTemplateElement ? node.content : node).childNodes.forEach(translateTree);
}

/**
 * @param {string} message A string literal, or a value of defineMessages, so that the catalogs' test finds it.
 * @param {Record<string, string | number>} [parameters]
 */
export function translate(message, parameters) {
  return translator.formatMessage(message, parameters);
}

/**
 * Marks the string values of a table as messages, for a later call of translate.
 * @template T
 * @param {T} messages
 */
export function defineMessages(messages) {
  return messages;
}

/**
 * @param {number | string} time In Unix milliseconds or RFC 3339.
 * @param {Intl.DateTimeFormatOptions} options An English page keeps the browser's regional format.
 */
export function formatTime(time, options) {
  return new Date(time).toLocaleString(translator.locale === 'en' ? [] : translator.locale, options);
}

/**
 * @param {number} value
 * @param {Intl.NumberFormatOptions} [options]
 */
export function formatNumber(value, options) {
  return value.toLocaleString(translator.locale, { useGrouping: false, ...options });
}
