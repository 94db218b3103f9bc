/** The application that the browser tests load. Its settings are JSON in the URL's fragment. */

import { Client, IndexedDbStore, ObliviousTransport, type ClientOptions } from "../../src/index.js";

export type PageSettings = Omit<ClientOptions, "store"> & {
  relay?: { url: string; keys: number[] };
};

declare global {
  var clientPromise: Promise<Client>;
  var errorCodes: string[];
  var openClient: (options: PageSettings) => Promise<Client>;
  var store: IndexedDbStore;
}

const { relay, ...options } = JSON.parse(
  decodeURIComponent(location.hash.slice(1)),
) as PageSettings;
globalThis.errorCodes = [];
globalThis.store = new IndexedDbStore();
globalThis.openClient = (options) => Client.open({ ...options, store });
globalThis.clientPromise = Client.open({
  ...options,
  store,
  transport: relay && new ObliviousTransport(relay.url, Uint8Array.from(relay.keys)),
  onError: (error) => errorCodes.push(error.code),
});
