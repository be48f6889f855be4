// JSON values in the tab's sessionStorage. A browser that blocks cookies also denies sessionStorage.

/**
 * @param {string} key
 * @returns {any} Null if nothing is stored.
 */
export function readItem(key) {
  try {
    return JSON.parse(sessionStorage.getItem(key) ?? 'null');
  } catch {
    return null;
  }
}

/**
 * @param {string} key
 * @param {unknown} value Null removes the item.
 * @returns {boolean} False if the browser denies the storage.
 */
export function writeItem(key, value) {
  try {
    if (value === null) sessionStorage.removeItem(key);
    else sessionStorage.setItem(key, JSON.stringify(value));
    return true;
  } catch {
    return false;
  }
}
