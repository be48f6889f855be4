// JSON values in the browser's storage, by default that of the tab. A browser that blocks cookies also denies the storage.

/** @typedef {'sessionStorage' | 'localStorage'} StorageName */

/**
 * @param {string} key
 * @param {StorageName} [storageName]
 * @returns {any} Null if nothing is stored.
 */
export function readItem(key, storageName = 'sessionStorage') {
  try {
    return JSON.parse(globalThis[storageName].getItem(key) ?? 'null');
  } catch {
    return null;
  }
}

/**
 * @param {string} key
 * @param {unknown} value Null removes the item.
 * @param {StorageName} [storageName]
 * @returns {boolean} False if the browser denies the storage.
 */
export function writeItem(key, value, storageName = 'sessionStorage') {
  try {
    if (value === null) globalThis[storageName].removeItem(key);
    else globalThis[storageName].setItem(key, JSON.stringify(value));
    return true;
  } catch {
    return false;
  }
}
