/** The two requests to the mixing relays, with verification of their responses. */

import { equalBytes } from "@noble/curves/utils.js";
import type { Config, RelaySettings } from "../config.js";
import type { Announcement } from "../delivery-path.js";
import { ClientError, ConnectError, hasProblemType, StatusError } from "../errors.js";
import { verifyConfiguration } from "../protocol/configuration.js";
import { MAX_CLOCK_ERROR_MS } from "../protocol/schedule.js";
import { computeReceipt, encodeUpload, type Upload } from "../protocol/upload.js";
import { sendExchange, type Exchange } from "../requests.js";
import type { Timers } from "../timers.js";
import { ServerPool, type Attempt } from "./server-pool.js";

const CONFIGURATION_PATH = "/v1/configuration?version=2";
const FORWARDING_FLAG = 1;
/** Far above a busy relay's queueing delay, because each hedge costs a handshake. */
const CONFIGURATION_HEDGE_DELAY_MS = 3000;

/** An upload without a receipt. */
export interface PendingUpload extends Upload {
  /** The relay that gets the retry after an unknown outcome, because it alone can recognize it. */
  retryUrl?: string;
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
    this.pool = new ServerPool(config, "relay", settings.relayUrls, timers);
  }

  endSession(): void {
    this.pool.endSession();
  }

  setUnansweredUrl(url?: string): void {
    this.pool.unansweredUrl = url;
  }

  /** A configuration from before `minimumEpoch` is a failure of its relay. */
  async fetchAnnouncement(minimumEpoch: number, activeStandbyKey = ""): Promise<Announcement> {
    // A signature by a standby key has revoked the keys before it, which may have leaked.
    const { verificationKeys } = this.settings;
    const keys = verificationKeys.slice(Math.max(0, verificationKeys.indexOf(activeStandbyKey)));
    // A version and the relay's flags precede the signed document.
    const decodeBody = (body: Uint8Array) => ({
      announcement: this.decodeAnnouncement(body.subarray(2), keys, minimumEpoch),
      canForward: (body[1] & FORWARDING_FLAG) !== 0,
    });
    const { announcement, canForward } = await this.pool.sendHedged(
      CONFIGURATION_HEDGE_DELAY_MS,
      (url, signal) => this.sendExchange(url, { path: CONFIGURATION_PATH, decodeBody }, signal),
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
        this.pool.countRefusal(error);
        upload.retryUrl = undefined;
        continue;
      }
      await saveRelayUrl(url);
      try {
        await this.sendExchange(url, {
          path: "/v1/uploads",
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
      this.pool.countRefusal(lastError);
      await saveRelayUrl();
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

  private decodeAnnouncement(
    document: Uint8Array,
    keys: string[],
    minimumEpoch: number,
  ): Announcement {
    const {
      schedule,
      epoch,
      slot,
      randomnessKey,
      envelopeKey,
      metricIds,
      retiredMetricIds,
      verificationKey,
    } = verifyConfiguration(document, keys);
    const standbyKey =
      verificationKey === this.settings.verificationKeys[0] ? undefined : verificationKey;
    const { originS, lengthS, gracePeriodS } = this.config.schedule;
    const [expected, actual] = [{ originS, lengthS, gracePeriodS }, schedule].map((definition) =>
      JSON.stringify(definition),
    );
    if (actual !== expected)
      throw new ClientError("config", `schedule is ${expected}, but the cluster has ${actual}`);
    if (epoch < minimumEpoch) {
      throw new ClientError(
        "pin_violation",
        `the configuration is for epoch ${epoch}, expected at least ${minimumEpoch}`,
      );
    }
    // Relays have the next epoch's slot 0 in advance. A client that pinned it would release its held
    // reports, and would be recognizable as the only one that refuses the current epoch.
    const excessMs =
      this.config.schedule.getStartMs(epoch) - MAX_CLOCK_ERROR_MS - this.config.readUnixMs();
    if (slot === 0 && excessMs > 0 && excessMs < lengthS * 1000) {
      throw new ClientError(
        "epoch_disagreement",
        `a relay announces epoch ${epoch} more than 300 s before its start on the local clock`,
      );
    }
    return {
      epoch,
      publicKey: randomnessKey,
      metricIds,
      retiredMetricIds,
      isClockWrong: this.config.schedule.getEpoch(this.config.readUnixMs()) !== epoch,
      serviceMs: [
        this.config.schedule.getSlotStartMs(epoch, slot),
        this.config.schedule.getLatestTimeMs(epoch, slot),
      ],
      signed: { slot, envelopeKey, standbyKey },
    };
  }

  private sendExchange<T>(url: string, exchange: Exchange<T>, signal?: AbortSignal): Promise<T> {
    return sendExchange(this.config.transport, "relay", url, exchange, signal);
  }
}
