/** Transactions on the state, and its stored format `VERSION:SHA256:JSON`. */

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Config } from "./config.js";
import { convertError } from "./errors.js";
import { hashParts } from "./protocol/encoding.js";
import { State, type StateData } from "./state.js";

const STATE_VERSION = "1";

/** Keeps no copy in memory, because another tab or process can change the state at any time. */
export class StoredState {
  constructor(private readonly config: Config) {}

  async readState(): Promise<State> {
    try {
      return new State(decodeState(await this.config.store.readState()), this.config);
    } catch (error) {
      throw convertError("store", "cannot read the client's state", error);
    }
  }

  /** Resolves once the change is durable, so nothing that a restart would forget is sent. */
  async updateState<T>(applyTransition: (state: State) => T): Promise<T> {
    let output!: T;
    try {
      await this.config.store.updateState((text) => {
        const data = decodeState(text);
        output = applyTransition(new State(data, this.config));
        const json = JSON.stringify(data);
        return `${STATE_VERSION}:${computeChecksum(STATE_VERSION, json)}:${json}`;
      });
    } catch (error) {
      throw convertError("store", "cannot update the client's state", error);
    }
    return output;
  }
}

function decodeState(text: string | undefined): StateData {
  const [, version, checksum, json] = /^(\d+):(\w+):(.*)$/s.exec(text ?? "") ?? ["", "", "", ""];
  if (checksum !== computeChecksum(version, json)) {
    return { epochs: [], entries: [], hasLostSecret: text !== undefined };
  }
  if (version !== STATE_VERSION)
    throw new Error(`state version is ${version}, expected ${STATE_VERSION}`);
  return JSON.parse(json) as StateData;
}

function computeChecksum(version: string, json: string): string {
  return bytesToHex(hashParts(utf8ToBytes(`${version}:${json}`)));
}
