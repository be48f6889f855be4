// English. Every other message is its own ID.

/** @type {import('../page/localization.js').Catalog} */
export default {
  '{count} hands raised.': { one: '{count} hand raised.', other: '{count} hands raised.' },
};
