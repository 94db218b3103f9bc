/** Epochs, slots and their mapping to Unix time. */

import { rejectUnknownKeys, validateInteger } from "../errors.js";

const DAY_S = 86_400;
export const SLOTS_PER_EPOCH = 168;
/** A clock that differs more from that of the services counts as wrong. */
export const MAX_CLOCK_ERROR_MS = 300_000;

/** The deployment's epoch parameters, in seconds. */
export interface ScheduleDefinition {
  /** Unix time at which epoch 0 starts. Default: 345600, a Monday at 00:00 UTC. */
  originS?: number;
  /** Default: one week. */
  lengthS?: number;
  /** Default: 24 hours. */
  gracePeriodS?: number;
}

/** A validated {@link ScheduleDefinition}. */
export class Schedule {
  readonly originS: number;
  readonly lengthS: number;
  readonly gracePeriodS: number;
  /** Equal for the schedules that number their epochs alike. */
  readonly numbering: string;

  constructor({
    originS = 4 * DAY_S,
    lengthS = 7 * DAY_S,
    gracePeriodS = DAY_S,
    ...unknown
  }: ScheduleDefinition = {}) {
    rejectUnknownKeys("schedule", unknown);
    this.originS = validateInteger("schedule.originS", originS, 0);
    this.lengthS = validateInteger("schedule.lengthS", lengthS, 1);
    this.gracePeriodS = validateInteger("schedule.gracePeriodS", gracePeriodS, 0);
    this.numbering = `${originS}+${lengthS}`;
  }

  getEpoch(unixMs: number): number {
    return Math.max(0, Math.floor((unixMs - this.getStartMs(0)) / (this.lengthS * 1000)));
  }

  /** A slot beyond the close would identify a client by its wrong clock, so it becomes slot 0. */
  getSlot(epoch: number, unixMs: number): number {
    const elapsedMs = unixMs - this.getStartMs(epoch);
    if (elapsedMs < 0 || unixMs >= this.getCloseMs(epoch)) return 0;
    return Math.min(0xffff, Math.floor((elapsedMs * SLOTS_PER_EPOCH) / (this.lengthS * 1000)));
  }

  getStartMs(epoch: number): number {
    return (this.originS + epoch * this.lengthS) * 1000;
  }

  getSlotStartMs(epoch: number, slot: number): number {
    return this.getStartMs(epoch) + (slot * this.lengthS * 1000) / SLOTS_PER_EPOCH;
  }

  /** Returns the latest time at which a relay, which may pass a new slot on late, serves `slot`. */
  getLatestTimeMs(epoch: number, slot: number): number {
    return this.getSlotStartMs(epoch, slot + 2) + MAX_CLOCK_ERROR_MS;
  }

  getCloseMs(epoch: number): number {
    return this.getStartMs(epoch + 1) + this.gracePeriodS * 1000;
  }

  /** Returns the close on the local clock, given that the services announce `epoch` at `nowMs`. */
  estimateLocalCloseMs(epoch: number, nowMs: number): number {
    const offsetMs = this.getEpoch(nowMs) === epoch ? 0 : nowMs - this.getStartMs(epoch);
    return this.getCloseMs(epoch) + offsetMs;
  }
}

/** Returns a schedule with this `Schedule.numbering`. */
export function parseNumbering(numbering: string): Schedule {
  const [originS, lengthS] = numbering.split("+").map(Number);
  return new Schedule({ originS, lengthS });
}
