/** The two requests to the mixing relays, with verification of their responses. */

import { equalBytes } from "@noble/curves/utils.js";
import type { Config, RelaySettings } from "../config.js";
import type { AnnouncedEpoch, Announcement } from "../delivery-path.js";
import { ClientError, ConnectError, hasProblemType, StatusError } from "../errors.js";
import {
  parseConfigurationResponse,
  verifyConfiguration,
  type Configuration,
  type ListVersion,
} from "../protocol/configuration.js";
import { getScheduleId, MAX_CLOCK_ERROR_MS, type Schedule } from "../protocol/schedule.js";
import { computeReceipt, encodeUpload, type Upload } from "../protocol/upload.js";
import { limitResponseAge, sendExchange, type Exchange } from "../requests.js";
import type { MetricList } from "../state-data.js";
import type { State } from "../state.js";
import type { Timers } from "../timers.js";
import { createMetricList, isNewerVersion, restoreIds, reuseMetricList } from "./metric-list.js";
import { ServerPool, type Attempt } from "./server-pool.js";

const CONFIGURATION_PATH = "/v1/configuration?version=3";
const FULL_LIST_PATH = `${CONFIGURATION_PATH}&metric_list=full`;
/** Far above a busy relay's queueing delay, because each hedge costs a handshake. */
const CONFIGURATION_HEDGE_DELAY_MS = 3000;

/** An upload without a receipt. */
export interface PendingUpload extends Upload {
  /** The relay that gets the retry after an unknown outcome, because it alone can recognize it. */
  retryUrl?: string;
  /** Absent if one of its reports may have been sent in other envelopes. */
  firstAttemptMs?: number;
}

export class Relays {
  /** A forwarded evaluation is in flight. */
  isForwarding = false;
  private readonly pool: ServerPool;
  /** The preferred relay forwards evaluations, and has failed none since its configuration. */
  private canForward = false;

  constructor(
    private readonly config: Config,
    private readonly settings: RelaySettings,
    timers: Timers,
  ) {
    this.pool = new ServerPool(
      config,
      "relay",
      settings.relayUrls,
      timers,
      settings.fallbackRelayCount,
    );
  }

  endSession(): void {
    this.pool.endSession();
  }

  setUnansweredUrl(url?: string): void {
    this.pool.unansweredUrl = url;
  }

  /** A configuration from before `minimumEpochs`, by schedule ID, is a failure of its relay. */
  async fetchAnnouncement(minimumEpochs: number[], state: State): Promise<Announcement> {
    // A signature by a standby key has revoked the keys before it, which may have leaked.
    const { verificationKeys } = this.settings;
    const activeIndex = verificationKeys.indexOf(state.getActiveStandbyKey() ?? "");
    const keys = verificationKeys.slice(Math.max(0, activeIndex));
    const { announcement, canForward } = await this.pool.sendHedged(
      CONFIGURATION_HEDGE_DELAY_MS,
      (url, signal) => this.fetchFromRelay(url, keys, state.getMetricList(), minimumEpochs, signal),
    );
    this.canForward = canForward;
    return announcement;
  }

  /** Returns the attempt of an evaluation on the session's connection, if its relay forwards. */
  prepareForwarding<T>(buildExchange: () => Exchange<T>): Attempt<T> | undefined {
    const url = this.pool.preferredUrl;
    if (!this.canForward || url === undefined) return undefined;
    return async (signal) => {
      // Until it answers. An upload to a frozen or dead relay would have an unknown outcome.
      [this.canForward, this.pool.unresponsiveUrl] = [false, url];
      this.isForwarding = true;
      try {
        const output = await this.sendExchange(url, buildExchange(), signal);
        [this.canForward, this.pool.unresponsiveUrl] = [true, undefined];
        return output;
      } catch (error) {
        if (error instanceof StatusError) this.pool.unresponsiveUrl = undefined;
        throw error;
      } finally {
        this.isForwarding = false;
      }
    };
  }

  /** Like `prepareForwarding`, for an optional request, whose failure says nothing about the relay. */
  prepareProbe<T>(buildExchange: () => Exchange<T>): Attempt<T> | undefined {
    const url = this.pool.preferredUrl;
    if (!this.canForward || url === undefined) return undefined;
    return (signal) => this.sendExchange(url, buildExchange(), signal);
  }

  /**
   * Resolves on a relay's receipt. It never hedges: two relays would deliver the upload, and its
   * duplicates would link its reports. `saveRelayUrl` runs before each attempt, and without a URL
   * after a refusal.
   */
  async sendUpload(
    upload: PendingUpload,
    saveRelayUrl: (url?: string) => Promise<void>,
  ): Promise<void> {
    const receipt = computeReceipt(upload);
    const decodeBody = (body: Uint8Array) => {
      if (!equalBytes(body, receipt)) throw new Error("the response is not the upload's receipt");
    };
    const { retryUrl } = upload;
    let urls = this.pool.listAvailableUrls();
    if (retryUrl !== undefined && this.settings.relayUrls.includes(retryUrl))
      urls = urls.includes(retryUrl) ? [...new Set([retryUrl, ...urls])] : [];
    let lastError: unknown = this.pool.createPauseError();
    for (const url of urls) {
      try {
        await this.openConnection(url);
      } catch (error) {
        this.pool.observeFailure(url, (lastError = error));
        upload.retryUrl = undefined;
        if (this.pool.countRefusal(url, error)) break;
        continue;
      }
      await saveRelayUrl(url);
      try {
        await this.sendExchange(url, {
          path: `/v1/uploads${formatRetryQuery(upload, this.config.readUnixMs())}`,
          body: encodeUpload(upload),
          decodeBody,
        });
        this.pool.resetBackoff();
        return;
      } catch (error) {
        this.pool.observeFailure(url, (lastError = error));
      }
      const isUnknown = !(
        lastError instanceof ConnectError ||
        hasProblemType(lastError, "upload-refused", "epoch-closed", "epoch-not-started")
      );
      upload.isRepeat ||= isUnknown;
      upload.retryUrl = isUnknown && url !== retryUrl ? url : undefined;
      if (upload.retryUrl !== undefined) break;
      if (isUnknown) continue;
      const isLastAttempt = this.pool.countRefusal(url, lastError);
      await saveRelayUrl();
      if (isLastAttempt) break;
    }
    throw lastError;
  }

  /**
   * `fetch` does not distinguish a failed handshake from a lost response. So a relay that has not
   * just answered first gets a request that stores nothing, whose failure is a refusal.
   */
  private async openConnection(url: string): Promise<void> {
    if (url === this.pool.preferredUrl && url !== this.pool.unresponsiveUrl) return;
    await this.sendExchange(url, { path: CONFIGURATION_PATH, decodeBody: () => undefined });
    this.pool.preferredUrl = url;
  }

  /** Requests the metric list only if the first response and `storedList` do not determine it. */
  private async fetchFromRelay(
    url: string,
    keys: string[],
    storedList: MetricList | undefined,
    minimumEpochs: number[],
    signal: AbortSignal,
  ): Promise<{ announcement: Announcement; canForward: boolean }> {
    let announcedVersion: ListVersion | undefined;
    const decodeFullList = (body: Uint8Array) => {
      const { forwardsEvaluations, documents, summary } = parseConfigurationResponse(body);
      const configuration = verifyConfiguration(documents[0], keys, summary);
      const { listed, listVersion } = configuration;
      if (!listed || (announcedVersion && isNewerVersion(announcedVersion, listVersion)))
        throw new Error("the relay does not serve the metric list whose summary it has announced");
      const list = createMetricList(listVersion, listed, [...this.config.metricsById.keys()]);
      const announcement = this.createAnnouncement(configuration, documents, list, minimumEpochs);
      return { announcement, canForward: forwardsEvaluations };
    };
    const decodeSummary = (body: Uint8Array) => {
      const { forwardsEvaluations, documents, summary } = parseConfigurationResponse(body);
      if (!summary) return decodeFullList(body);
      let configuration;
      try {
        configuration = verifyConfiguration(documents[0], keys, summary);
      } catch {
        // A cluster with over two signing keys has no room for signatures of the summary.
        return undefined;
      }
      announcedVersion = configuration.listVersion;
      const list = reuseMetricList(storedList, announcedVersion);
      if (!list) return undefined;
      const announcement = this.createAnnouncement(configuration, documents, list, minimumEpochs);
      return { announcement, canForward: forwardsEvaluations };
    };
    const fetchDocument = <T>(path: string, decodeBody: (body: Uint8Array) => T) =>
      this.sendExchange(
        url,
        limitResponseAge({ path, decodeBody }, this.config.readUnixMs),
        signal,
      );
    return (
      (await fetchDocument(CONFIGURATION_PATH, decodeSummary)) ??
      fetchDocument(FULL_LIST_PATH, decodeFullList)
    );
  }

  /** `configuration` is the content of the first of `documents`. */
  private createAnnouncement(
    configuration: Configuration,
    documents: Uint8Array[],
    metricList: MetricList,
    minimumEpochs: number[],
  ): Announcement {
    const { verificationKeys } = this.settings;
    const keyIndex = verificationKeys.indexOf(configuration.verificationKey);
    const [announced, ...namedEpochs] = this.config.schedules.map((schedule, id) => {
      // A relay that could leave a schedule out would learn whether only that one has values.
      if (id >= documents.length)
        throw new ClientError(
          "transport",
          `the relay has no configuration of schedule ${schedule.name}`,
        );
      const content =
        id === 0
          ? configuration
          : verifyConfiguration(documents[id], verificationKeys.slice(keyIndex));
      return this.checkEpoch(schedule, content, minimumEpochs[id]);
    });
    return {
      ...announced,
      ...(configuration.listed ?? restoreIds(metricList, [...this.config.metricsById.keys()])),
      namedEpochs,
      standbyKey: keyIndex > 0 ? configuration.verificationKey : undefined,
      metricList,
    };
  }

  private checkEpoch(
    own: Schedule,
    configuration: Configuration,
    minimumEpoch: number,
  ): AnnouncedEpoch {
    const { schedule, epoch, slot, randomnessKey, envelopeKey } = configuration;
    const { originS, lengthS, gracePeriodS } = own;
    const [expected, actual] = [{ originS, lengthS, gracePeriodS }, schedule].map((definition) =>
      JSON.stringify(definition),
    );
    if (actual !== expected)
      throw new ClientError("config", `schedule is ${expected}, but the cluster has ${actual}`);
    if (getScheduleId(epoch) !== own.id)
      throw new ClientError("config", `epoch ${epoch} is not of the schedule with id ${own.id}`);
    if (epoch < minimumEpoch) {
      throw new ClientError(
        "pin_violation",
        `the configuration is for epoch ${epoch}, expected at least ${minimumEpoch}`,
      );
    }
    // Relays have the next epoch's slot 0 in advance. A client that pinned it would release its held
    // reports, and would be recognizable as the only one that refuses the current epoch.
    const excessMs = own.getStartMs(epoch) - MAX_CLOCK_ERROR_MS - this.config.readUnixMs();
    if (slot === 0 && excessMs > 0 && excessMs < own.maxLengthMs) {
      throw new ClientError(
        "epoch_disagreement",
        `a relay announces epoch ${epoch} more than 300 s before its start on the local clock`,
      );
    }
    return {
      epoch,
      publicKey: randomnessKey,

      isClockWrong: own.getEpoch(this.config.readUnixMs()) !== epoch,
      serviceMs: [own.getSlotStartMs(epoch, slot), own.getLatestTimeMs(epoch, slot)],
      signed: { slot, envelopeKey },
    };
  }

  private sendExchange<T>(url: string, exchange: Exchange<T>, signal?: AbortSignal): Promise<T> {
    return sendExchange(this.config.transport, "relay", url, exchange, signal);
  }
}

/**
 * The age lets the relays establish that none has stored the upload, which then keeps the normal
 * delay. It is a power of two, so that it does not identify the session of the first attempt.
 */
function formatRetryQuery({ isRepeat, firstAttemptMs }: PendingUpload, nowMs: number): string {
  if (!isRepeat || firstAttemptMs === undefined || nowMs < firstAttemptMs) return "";
  const ageS = Math.max(1, (nowMs - firstAttemptMs) / 1000);
  return `?age_s=${2 ** Math.ceil(Math.log2(ageS))}`;
}
