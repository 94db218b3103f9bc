/** The vectors that the Rust crates also test against. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import standardVectors from "../../../crates/protocol/tests/data/protocol-vectors.json" with { type: "json" };
import compactVectors from "../../../crates/protocol/tests/data/compact-vectors.json" with { type: "json" };
import deliveryVectors from "../../../crates/envelope/tests/data/delivery-vectors.json" with { type: "json" };
import { convertKeysToCamelCase } from "../src/config-document.js";
import { parseConfigurationResponse, verifyConfiguration } from "../src/protocol/configuration.js";
import { Metric, type MetricDefinition } from "../src/protocol/metric.js";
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

test("three consecutive reports match the protocol vectors", async () => {
  await assertReportsMatch(standardVectors);
});

test("measurements and reports in the compact layout match their vectors", async () => {
  const metric = await assertReportsMatch(compactVectors);
  for (const { measurement, values } of compactVectors.reports)
    assert.deepEqual(metric.encodeValues(measurement), values);
});

async function assertReportsMatch(vectors: typeof standardVectors): Promise<Metric> {
  const metric = new Metric(convertKeysToCamelCase(vectors.metric) as MetricDefinition);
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
      randomness: await evaluateInputs(inputs, vectors.oprf_private_key, vectors.oprf_public_key),
      clientSecret: hexToBytes(vectors.client_secret),
      sharedTags,
    });
    assert.equal(bytesToHex(bytes), report);
    assert.equal(bytes.length, metric.reportSizeBytes);
    sharedTags.push(...newTags);
  }
  return metric;
}

async function evaluateInputs(
  inputs: Uint8Array[],
  privateKey: string,
  publicKey: string,
): Promise<Uint8Array[]> {
  const batch = await BlindedBatch.create(inputs);
  return batch.finalize(
    hexToBytes(publicKey),
    multiplyElements(batch.request, hexToBytes(privateKey)),
  );
}

test("the summary of the delivery vectors is that of their full list", () => {
  const { long_list, verification_keys } = deliveryVectors;
  for (const key of verification_keys) {
    const [summarized, full] = [long_list.summary_response, long_list.full_response].map((hex) => {
      const { forwardsEvaluations, documents, summary } = parseConfigurationResponse(
        hexToBytes(hex),
      );
      assert.ok(forwardsEvaluations);
      return verifyConfiguration(documents[0], [key], summary);
    });
    assert.deepEqual(summarized, { ...full, listed: undefined });
    assert.deepEqual([full.listed?.metricIds.size, full.listVersion.retiredCount], [30, 2]);
  }
});

test("the configuration, envelopes and receipt match the delivery vectors", async () => {
  const vectors = deliveryVectors;
  for (const key of vectors.verification_keys) {
    const { listVersion, ...configuration } = verifyConfiguration(
      hexToBytes(vectors.configuration),
      [key],
    );
    assert.equal(listVersion.revision, vectors.revision);
    assert.deepEqual(configuration, {
      schedule: { originS: 345_600, lengthS: 604_800, gracePeriodS: 86_400 },
      epoch: vectors.epoch,
      slot: vectors.slot,
      randomnessKey: vectors.randomness_key,
      envelopeKey: vectors.envelope_key,
      listed: { metricIds: new Set(vectors.metric_ids), retiredMetricIds: new Set() },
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
  const layout = new UploadLayout(reports.map(({ length }) => ({ reportSizeBytes: length })));
  const envelopes = await layout.sealEnvelopes(hexToBytes(vectors.envelope_key), epoch, reports);
  assert.equal(envelopes.length, upload.envelopes.length);
  for (const bytes of [expectedBody, Buffer.from(encodeUpload({ ...upload, envelopes }))])
    assert.deepEqual((await openUpload(bytes, privateKey)).map(bytesToHex), plaintexts);
});
