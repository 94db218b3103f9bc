/** The vectors that the Rust crates also test against. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import vectors from "../../../crates/protocol/tests/data/protocol-vectors.json" with { type: "json" };
import deliveryVectors from "../../../crates/envelope/tests/data/delivery-vectors.json" with { type: "json" };
import { verifyConfiguration } from "../src/protocol/configuration.js";
import { Metric } from "../src/protocol/metric.js";
import { BlindedBatch } from "../src/protocol/oprf.js";
import { sealReport } from "../src/protocol/seal.js";
import {
  computeReceipt,
  createCipherSuite,
  encodeUpload,
  UploadLayout,
} from "../src/protocol/upload.js";
import { multiplyElements } from "./harness/elements.js";
import { openUpload } from "./harness/mock-relays.js";

test("three consecutive reports match the protocol vectors", () => {
  const attributes = vectors.metric.attributes.map(({ name, max_bytes }) => ({
    name,
    maxBytes: max_bytes,
  }));
  const metric = new Metric({ ...vectors.metric, attributes });
  assert.equal(bytesToHex(metric.digest), vectors.metric_digest);
  const sharedTags: string[] = [];
  for (const { values, slot, nonce, layers, report } of vectors.reports) {
    const inputs = metric.buildOprfInputs(vectors.epoch, values);
    assert.deepEqual(
      inputs.map(bytesToHex),
      layers.map((layer) => layer.oprf_input),
    );
    const { bytes, newTags } = sealReport({
      metric,
      epoch: vectors.epoch,
      slot,
      nonce: hexToBytes(nonce),
      values,
      randomness: evaluateInputs(inputs, vectors.oprf_private_key, vectors.oprf_public_key),
      clientSecret: hexToBytes(vectors.client_secret),
      sharedTags,
    });
    assert.equal(bytesToHex(bytes), report);
    sharedTags.push(...newTags);
  }
});

function evaluateInputs(inputs: Uint8Array[], privateKey: string, publicKey: string): Uint8Array[] {
  const batch = new BlindedBatch(inputs);
  return batch.finalize(
    hexToBytes(publicKey),
    multiplyElements(batch.request, hexToBytes(privateKey)),
  );
}

test("the configuration, envelopes and receipt match the delivery vectors", async () => {
  const vectors = deliveryVectors;
  for (const key of vectors.verification_keys) {
    assert.deepEqual(verifyConfiguration(hexToBytes(vectors.configuration), [key]), {
      schedule: { originS: 345_600, lengthS: 604_800, gracePeriodS: 86_400 },
      epoch: vectors.epoch,
      slot: vectors.slot,
      randomnessKey: vectors.randomness_key,
      envelopeKey: vectors.envelope_key,
      metricIds: new Set(vectors.metric_ids),
      retiredMetricIds: new Set(),
      verificationKey: key,
    });
  }
  const { epoch } = vectors;
  const privateKey = await createCipherSuite().DeserializePrivateKey(
    hexToBytes(vectors.envelope_private_key),
    true,
  );
  const plaintexts = vectors.reports_2.toSpliced(2, 0, ...Array<string>(6).fill(""));
  const reports = plaintexts.filter(Boolean).map(hexToBytes);
  const expectedBody = Buffer.from(vectors.upload_2, "hex");
  const upload = { epoch, isRepeat: true, envelopes: expectedBody.subarray(6) };
  assert.equal(bytesToHex(encodeUpload(upload)), vectors.upload_2);
  assert.equal(bytesToHex(computeReceipt(upload)), vectors.receipt_2);

  // Encapsulation is random, so the envelopes are compared by their plaintexts.
  const layout = new UploadLayout(reports.map(({ length }) => length));
  const envelopes = await layout.sealEnvelopes(hexToBytes(vectors.envelope_key), epoch, reports);
  assert.equal(envelopes.length, upload.envelopes.length);
  for (const bytes of [expectedBody, Buffer.from(encodeUpload({ ...upload, envelopes }))])
    assert.deepEqual((await openUpload(bytes, privateKey)).map(bytesToHex), plaintexts);
});
