/** The stored format of the state: `VERSION:SHA256:JSON`. */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Config } from "./config.js";
import {
  createStateData,
  migrateVersion1,
  type StateData,
  type StateDataVersion1,
} from "./state-data.js";

const STATE_VERSION = "2";

export class StateCodec {
  /** The latest valid text. Most transactions read or write it again, and the checksum is most of their cost. */
  private known?: { text: string; json: string };

  constructor(private readonly config: Config) {}

  /** Returns `undefined` if the state is damaged. */
  decodeState(text: string | undefined): StateData | undefined {
    if (text === undefined) return createStateData(false);
    if (text === this.known?.text) return JSON.parse(this.known.json) as StateData;
    const [, version, checksum, json] = /^(\d+):(\w+):(.*)$/s.exec(text) ?? ["", "", "", ""];
    if (checksum !== computeChecksum(version, json)) return undefined;
    if (version === "1")
      return migrateVersion1(JSON.parse(json) as StateDataVersion1, this.config.readUnixMs());
    if (version !== STATE_VERSION)
      throw new Error(`state version is ${version}, expected at most ${STATE_VERSION}`);
    this.known = { text, json };
    return JSON.parse(json) as StateData;
  }

  encodeState(data: StateData): string {
    const json = JSON.stringify(data);
    if (json !== this.known?.json)
      this.known = {
        text: `${STATE_VERSION}:${computeChecksum(STATE_VERSION, json)}:${json}`,
        json,
      };
    return this.known.text;
  }
}

/** Keeps an opt-out that is still legible in `text`. JSON escapes the quotes of a recorded value. */
export function replaceDamagedState(text: string | undefined): StateData {
  return { ...createStateData(true), isDisabled: text?.includes('"isDisabled":true') ?? false };
}

function computeChecksum(version: string, json: string): string {
  return bytesToHex(sha256(utf8ToBytes(`${version}:${json}`)));
}
