// Finds the links in a chat message. It has no I/O.

/** Format characters, such as those that reverse the text's direction, could disguise the destination. */
const LINK_PATTERN = /(?<![\p{L}\p{N}])https?:\/\/[^\s<>"\p{Cc}\p{Cf}]+/giu;
const FINAL_PUNCTUATION = '.,;:!?\'’”»…。、،؟';
/** @type {Record<string, string>} */
const OPENING_BRACKETS = { ')': '(', ']': '[', '}': '{' };

/**
 * @param {string} text
 * @returns {{text: string, url?: string}[]} The parts of text in order. Only an http or https link has a url.
 */
export function splitLinks(text) {
  /** @type {{text: string, url?: string}[]} */
  const parts = [];
  let offset = 0;
  for (const match of text.matchAll(LINK_PATTERN)) {
    const link = trimPunctuation(match[0]);
    const url = parseURL(link);
    // In https://school.example@other.example, the apparent host is a user name.
    if (!url || url.username || url.password) continue;
    parts.push({ text: text.slice(offset, match.index) }, { text: link, url: url.href });
    offset = match.index + link.length;
  }
  return [...parts, { text: text.slice(offset) }];
}

/** @param {string} link Loses the end that belongs to the sentence around it. */
function trimPunctuation(link) {
  const countCharacter = (/** @type {string} */ character) => link.split(character).length;
  const isOutsideLink = (/** @type {string} */ last) => FINAL_PUNCTUATION.includes(last) || (last in OPENING_BRACKETS && countCharacter(last) > countCharacter(OPENING_BRACKETS[last]));
  while (isOutsideLink(link.slice(-1))) link = link.slice(0, -1);
  return link;
}

/** @param {string} link URL.parse needs Safari 18. */
function parseURL(link) {
  try {
    return new URL(link);
  } catch {
    return null;
  }
}
