/** The messages of the session tokens, as docs/enrollment.md specifies them. */

import { ed25519, ristretto255_oprf } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import {
  bytesToHex,
  concatBytes,
  createView,
  hexToBytes,
  randomBytes,
  utf8ToBytes,
} from "@noble/hashes/utils.js";
import { ClientError } from "../errors.js";
import { TimeSlicer } from "../time-slice.js";
import { encodeInteger, encodeText, hashParts, splitBytes } from "./encoding.js";

export const MAX_CREDENTIAL_BYTES = 8192;
const TOKEN_TYPE = encodeInteger(5, 2);
const KEY_COUNT = 256;
const MAX_TOKEN_COUNT = 500;
const KEY_CONTENT_BYTES = 35;
const SIGNATURE_BYTES = 64;
const ELEMENT_BYTES = 32;
/** The size of the nonce and of the authenticator in a request. */
const FIELD_BYTES = 16;

export interface IssuerKey {
  epoch: number;
  tokenCount: number;
  /** Hexadecimal. */
  publicKey: string;
}

export interface IssuerAnnouncement {
  /** Those of the current epoch and of the next. */
  keys: IssuerKey[];
  /** The time until the current epoch ends. */
  remainingMs: number;
}

/** The hexadecimal secrets of one token, until the issuer has answered. */
export type BlindedToken = [nonce: string, blind: string, element: string];

/** Returns the issuer's configuration if one of `verificationKeys` has signed each of its keys. */
export function verifyIssuerAnnouncement(
  body: Uint8Array,
  verificationKeys: string[],
): IssuerAnnouncement {
  const view = createView(body);
  let offset = 8;
  const keys = [0, 1].map((epochOffset) => {
    const document = body.subarray(offset + 2, (offset += 2 + view.getUint16(offset)));
    const content = document.subarray(0, KEY_CONTENT_BYTES);
    const message = concatBytes(utf8ToBytes("asterism-v1 issuer key"), content);
    const isSigned = splitBytes(document.subarray(KEY_CONTENT_BYTES), SIGNATURE_BYTES).some(
      (signature) =>
        verificationKeys.some((key) =>
          ed25519.verify(signature, message, hexToBytes(key), { zip215: false }),
        ),
    );
    const [epoch, tokenCount] = [view.getUint32(0) + epochOffset, content[1] * 256 + content[2]];
    if (!isSigned || content[0] !== epoch % KEY_COUNT || tokenCount > MAX_TOKEN_COUNT)
      throw new ClientError(
        "signature",
        "the issuer's key has no signature by a valid verification key",
      );
    return { epoch, tokenCount, publicKey: bytesToHex(content.subarray(3)) };
  });
  return { keys, remainingMs: view.getUint32(4) * 1000 };
}

export function blindTokens(key: IssuerKey): Promise<BlindedToken[]> {
  const nonces = Array.from({ length: key.tokenCount }, () => bytesToHex(randomBytes(FIELD_BYTES)));
  return new TimeSlicer().map(nonces, (nonce): BlindedToken => {
    const { blind, blinded } = ristretto255_oprf.voprf.blind(buildTokenInput(key, nonce));
    return [nonce, bytesToHex(blind), bytesToHex(blinded)];
  });
}

export function encodeIssuanceRequest(
  key: IssuerKey,
  tokens: BlindedToken[],
  credential: string,
): Uint8Array {
  return concatBytes(
    encodeInteger(key.epoch, 4),
    encodeText(credential),
    TOKEN_TYPE,
    hashParts(hexToBytes(key.publicKey)).subarray(-1),
    encodeElementsLength(tokens.length),
    ...tokens.map(([, , element]) => hexToBytes(element)),
  );
}

/** Verifies the issuer's proof, and returns each token as the value of the query parameter. */
export function finalizeTokens(
  key: IssuerKey,
  tokens: BlindedToken[],
  response: Uint8Array,
): string[] {
  const prefix = encodeElementsLength(tokens.length);
  if (!equalBytes(prefix, response.subarray(0, prefix.length)))
    throw new ClientError("oprf", `the issuer's response does not have ${tokens.length} elements`);
  const proofOffset = prefix.length + tokens.length * ELEMENT_BYTES;
  const elements = splitBytes(response.subarray(prefix.length, proofOffset), ELEMENT_BYTES);
  const items = tokens.map(([nonce, blind, element], index) => ({
    input: buildTokenInput(key, nonce),
    blind: hexToBytes(blind),
    blinded: hexToBytes(element),
    evaluated: elements[index],
  }));
  const outputs = ristretto255_oprf.voprf.finalizeBatch(
    items,
    hexToBytes(key.publicKey),
    response.subarray(proofOffset),
  );
  return outputs.map((output, index) => {
    const bytes = [
      key.epoch % KEY_COUNT,
      ...hexToBytes(tokens[index][0]),
      ...output.subarray(0, FIELD_BYTES),
    ];
    return btoa(String.fromCharCode(...bytes))
      .replaceAll("+", "-")
      .replaceAll("/", "_");
  });
}

function buildTokenInput({ epoch, publicKey }: IssuerKey, nonce: string): Uint8Array {
  const context = concatBytes(encodeInteger(32, 1), encodeInteger(epoch, 32));
  return concatBytes(
    TOKEN_TYPE,
    hexToBytes(nonce),
    new Uint8Array(FIELD_BYTES),
    hashParts(TOKEN_TYPE, encodeText("asterism"), context, encodeText("")),
    hashParts(hexToBytes(publicKey)),
  );
}

/** The variable-length integer of RFC 9000. */
function encodeElementsLength(elementCount: number): Uint8Array {
  const sizeBytes = elementCount * ELEMENT_BYTES;
  return sizeBytes < 64 ? encodeInteger(sizeBytes, 1) : encodeInteger(0x4000 + sizeBytes, 2);
}
