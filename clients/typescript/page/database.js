// The browser's IndexedDB. All tabs see a change at once, and it is on disk before it is confirmed.

/**
 * Gives a function that runs one request on a database's only store.
 * @type {(name: string, store: string) => (mode: IDBTransactionMode, use: (store: IDBObjectStore) => IDBRequest) => Promise<any>}
 */
export const database = (name, store) => (mode, use) =>
  new Promise((resolve, reject) => {
    const opening = indexedDB.open(name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(store);
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      try {
        const change = opening.result.transaction(store, mode, { durability: "strict" });
        const request = use(change.objectStore(store));
        change.oncomplete = () => resolve(request.result);
        change.onabort = () => reject(change.error);
      } catch (error) {
        reject(error);
      }
      opening.result.close();
    };
  });
