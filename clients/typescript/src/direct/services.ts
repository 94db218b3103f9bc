/** The requests to collectors and the randomness service. Callers do the retries. */

import { convertKeysToCamelCase } from "../config-document.js";
import type { Config } from "../config.js";
import type { Announcement } from "../delivery-path.js";
import { ClientError, convertError, StatusError } from "../errors.js";
import { Metric, type MetricDefinition } from "../protocol/metric.js";
import { validatePublicKey } from "../protocol/oprf.js";
import { MAX_CLOCK_ERROR_MS } from "../protocol/schedule.js";
import { drawInteger, shuffleItems } from "../random.js";
import {
  checkResponseAge,
  convertToObject,
  parseDocument,
  sendExchange,
  Status,
  type Exchange,
  type JsonObject,
} from "../requests.js";
import { MAX_UNVERIFIED_AGE_MS, readServiceTimeMs } from "../single-values.js";
import type { Timers } from "../timers.js";
import type { Service, Transport } from "../transport.js";

export class Services {
  private readonly collector: Endpoints;
  readonly randomness: Endpoints;

  constructor(
    private readonly config: Config,
    collectorUrls: readonly string[],
    timers: Timers,
  ) {
    this.collector = new Endpoints("collector", collectorUrls, config.transport, timers);
    this.randomness = new Endpoints("randomness", config.randomnessUrls, config.transport, timers);
  }

  async fetchAnnouncement(): Promise<Announcement> {
    const startMs = this.config.readUnixMs();
    const requests = [
      this.randomness.fetchDocument("/v1/keys"),
      this.collector.fetchDocument("/v1/config"),
    ];
    await Promise.allSettled(requests);
    const [keys, config] = await Promise.all(requests);
    checkResponseAge(startMs, this.config.readUnixMs());
    try {
      return this.compareDocuments(keys, config, startMs);
    } catch (error) {
      // Either side may be at fault, and advancing both could skip every pair that agrees.
      this.collector.selectRandomUrl();
      this.randomness.selectNextUrl();
      throw error;
    }
  }

  async sendReport(report: Uint8Array): Promise<void> {
    await this.collector.sendExchange({
      path: "/v1/reports",
      body: report,
      expectedStatus: Status.accepted,
      decodeBody: () => undefined,
    });
  }

  private compareDocuments(keys: JsonObject, config: JsonObject, startMs: number): Announcement {
    const { originS, lengthS } = this.config.schedule;
    if (config.epoch_origin !== originS || config.epoch_length_s !== lengthS) {
      throw new ClientError(
        "config",
        `schedule has originS ${originS} and lengthS ${lengthS}, but the collector has ` +
          JSON.stringify([config.epoch_origin, config.epoch_length_s]),
      );
    }
    const epoch = keys.current_epoch;
    if (typeof epoch !== "number" || epoch !== epoch >>> 0 || epoch !== config.current_epoch) {
      throw new ClientError(
        "epoch_disagreement",
        `current_epoch is ${JSON.stringify(epoch)} at the randomness service ` +
          `and ${JSON.stringify(config.current_epoch)} at the collector`,
      );
    }
    const [publicKey, mirroredKey] = [keys, config].map(
      (document) => convertToObject(document.public_keys)[epoch],
    );
    if (typeof publicKey !== "string" || publicKey !== mirroredKey) {
      throw new ClientError(
        "key_disagreement",
        `the services do not agree on a public key for epoch ${epoch}`,
      );
    }
    validatePublicKey(publicKey);
    const nowMs = this.config.readUnixMs();
    const { schedule } = this.config;
    const isInEpoch = schedule.getEpoch(nowMs) === epoch;
    const isClockWrong =
      !isInEpoch || Math.abs(Number(keys.unix_time_s) * 1000 - nowMs) > MAX_CLOCK_ERROR_MS;
    const replicaMs = readServiceTimeMs(keys, schedule, epoch, [startMs, nowMs]);
    const timeMs =
      replicaMs ?? (isInEpoch ? nowMs : schedule.getStartMs(epoch) + MAX_UNVERIFIED_AGE_MS);
    const { retired_metric_ids: ids } = config;
    return {
      epoch,
      publicKey,
      isClockWrong,
      serviceMs: [timeMs, timeMs],
      clockOffsetMs: replicaMs === undefined ? undefined : replicaMs - nowMs,
      metricIds: this.listRegisteredIds(config),
      retiredMetricIds: new Set(Array.isArray(ids) ? ids.map(String) : []),
    };
  }

  private listRegisteredIds(config: JsonObject): Set<string> {
    const names = new Set([...this.config.metricsById.values()].map(({ name }) => name));
    try {
      const metrics = ([config.metrics, config.extended_metrics ?? []] as MetricDefinition[][])
        .flat()
        .filter(({ name }) => names.has(name))
        .map((definition) => new Metric(convertKeysToCamelCase(definition) as MetricDefinition));
      return new Set(metrics.map(({ id }) => id));
    } catch (error) {
      throw convertError("transport", "the collector's list of metrics is invalid", error);
    }
  }
}

/** The interchangeable servers of one service. */
class Endpoints {
  private selectedIndex = 0;

  constructor(
    private readonly service: Service,
    private readonly urls: readonly string[],
    private readonly transport: Transport,
    private readonly timers: Timers,
  ) {
    // In a common order, all clients of a failed server would move to one other server.
    this.urls = shuffleItems(urls);
  }

  fetchDocument(path: string): Promise<JsonObject> {
    return this.sendExchange({ path, decodeBody: parseDocument });
  }

  async sendExchange<T>(exchange: Exchange<T>): Promise<T> {
    const index = this.selectedIndex;
    try {
      return await sendExchange(this.transport, this.service, this.urls[index], exchange);
    } catch (error) {
      if (error instanceof StatusError && error.retryAfterMs > 0)
        this.timers.pauseService(this.service, error.retryAfterMs);
      // Two concurrent failures of one server must not lead back to it.
      this.selectNextUrl(index);
      throw error;
    }
  }

  selectNextUrl(previousIndex = this.selectedIndex): void {
    this.selectedIndex = (previousIndex + 1) % this.urls.length;
  }

  selectRandomUrl(): void {
    this.selectedIndex = drawInteger(this.urls.length - 1);
  }
}
