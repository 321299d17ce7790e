// Where a client keeps what must outlast it: the members' handovers, and its unfinished actions.

/**
 * Several clients may share one. A `Map` will do, if nothing need last.
 * @typedef {object} Store
 * @property {(key: string) => string | undefined | Promise<string | undefined>} get
 * @property {(key: string, value: string) => unknown} set If it gives a promise, that is awaited.
 * @property {(key: string) => unknown} delete
 * @property {() => Iterable<string> | Promise<Iterable<string>>} keys
 */

const PREFIX = "harbourline.";

/**
 * @param {Storage} storage
 * @returns {Store}
 */
export const webStore = (storage) => ({
  get: (key) => storage.getItem(PREFIX + key) ?? undefined,
  set: (key, value) => storage.setItem(PREFIX + key, value),
  delete: (key) => storage.removeItem(PREFIX + key),
  keys: () => Object.keys(storage).flatMap((key) => (key.startsWith(PREFIX) ? [key.slice(PREFIX.length)] : [])),
});
