/** Epochs, slots and their mapping to Unix time. */

import { ClientError, rejectUnknownKeys, validateInteger } from "../errors.js";

const DAY_S = 86_400;
const FIRST_NAMED_EPOCH = 2 ** 31;
const EPOCHS_PER_NAMED_SCHEDULE = 2 ** 28;
const MAX_SCHEDULE_ID = 7;
const MAX_LEAD_MS = 2000;
/** A shorter slot would narrow down the time of an upload more than a relay's delay hides it. */
const MIN_SLOT_S = 3600;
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

/** One of the deployment's further schedules. A `lengthS` of 0 means calendar months in UTC. */
export interface NamedScheduleDefinition extends Required<ScheduleDefinition> {
  name: string;
  /** Its position in the list of named schedules, starting at 1. */
  id: number;
}

/** A validated {@link ScheduleDefinition}. The default schedule has the `id` 0, and no `name`. */
export class Schedule {
  readonly originS: number;
  readonly lengthS: number;
  readonly gracePeriodS: number;
  /** Equal for the schedules that number their epochs alike. */
  readonly numbering: string;
  /** The length of the longest epoch. */
  readonly maxLengthMs: number;
  private readonly firstEpoch: number;

  constructor(
    {
      originS = 4 * DAY_S,
      lengthS = 7 * DAY_S,
      gracePeriodS = DAY_S,
      ...unknown
    }: ScheduleDefinition = {},
    readonly id = 0,
    readonly name?: string,
  ) {
    rejectUnknownKeys("schedule", unknown);
    this.originS = validateInteger("schedule.originS", originS, 0);
    this.lengthS = validateInteger("schedule.lengthS", lengthS, id === 0 ? 1 : 0);
    this.gracePeriodS = validateInteger("schedule.gracePeriodS", gracePeriodS, 0);
    this.maxLengthMs = (lengthS || 31 * DAY_S) * 1000;
    this.firstEpoch = id === 0 ? 0 : FIRST_NAMED_EPOCH + (id - 1) * EPOCHS_PER_NAMED_SCHEDULE;
    // Releases up to 0.3.1 may share the store. They read the first two fields, and refuse a length of 0.
    this.numbering = [originS, this.maxLengthMs / 1000, ...(id === 0 ? [] : [id, lengthS])].join(
      "+",
    );
  }

  getEpoch(unixMs: number): number {
    const date = new Date(unixMs);
    const index =
      this.lengthS === 0
        ? 12 * (date.getUTCFullYear() - 1970) + date.getUTCMonth()
        : Math.floor((unixMs - this.originS * 1000) / this.maxLengthMs);
    return this.firstEpoch + Math.max(0, index);
  }

  /** Relays announce an epoch up to 2 s before its start. */
  getAnnouncedEpoch(unixMs: number): number {
    return this.getEpoch(unixMs + Math.min(this.maxLengthMs / 1000, MAX_LEAD_MS));
  }

  /** A slot beyond the close would identify a client by its wrong clock, so it becomes slot 0. */
  getSlot(epoch: number, unixMs: number): number {
    const elapsedMs = unixMs - this.getStartMs(epoch);
    if (elapsedMs < 0 || unixMs >= this.getCloseMs(epoch)) return 0;
    return Math.min(0xffff, Math.floor((elapsedMs * SLOTS_PER_EPOCH) / this.getLengthMs(epoch)));
  }

  /** Returns the slot that a report has if the signed one is `slot`. */
  roundSlot(slot: number): number {
    if (this.id === 0 || this.lengthS === 0) return slot;
    return slot - (slot % Math.ceil((MIN_SLOT_S * SLOTS_PER_EPOCH) / this.lengthS));
  }

  getStartMs(epoch: number): number {
    const index = Math.max(0, epoch - this.firstEpoch);
    return this.lengthS === 0
      ? Date.UTC(1970, index)
      : (this.originS + index * this.lengthS) * 1000;
  }

  getSlotStartMs(epoch: number, slot: number): number {
    return this.getStartMs(epoch) + (slot * this.getLengthMs(epoch)) / SLOTS_PER_EPOCH;
  }

  /** Returns the latest time at which a relay normally serves `slot`. In an outage it serves it for longer. */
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

  private getLengthMs(epoch: number): number {
    return this.getStartMs(epoch + 1) - this.getStartMs(epoch);
  }
}

/** Returns a schedule with this `Schedule.numbering`. */
export function parseNumbering(numbering: string): Schedule {
  const [originS, maxLengthS, id = 0, lengthS = maxLengthS] = numbering.split("+").map(Number);
  return new Schedule({ originS, lengthS }, id);
}

/** Returns the default schedule and the named ones, each at the index of its ID. */
export function createSchedules(
  definition: ScheduleDefinition | undefined,
  namedDefinitions: readonly NamedScheduleDefinition[],
): Schedule[] {
  const named = namedDefinitions.map(({ name, id, ...parameters }, index) => {
    if (id !== index + 1 || id > MAX_SCHEDULE_ID || typeof name !== "string") {
      throw new ClientError(
        "config",
        `namedSchedules[${index}] has id ${id} and name ${name}, expected id ${index + 1}, at most ${MAX_SCHEDULE_ID}, and a name`,
      );
    }
    return new Schedule(parameters, id, name);
  });
  return [new Schedule(definition), ...named];
}

export function getScheduleId(epoch: number): number {
  return epoch < FIRST_NAMED_EPOCH
    ? 0
    : 1 + Math.floor((epoch - FIRST_NAMED_EPOCH) / EPOCHS_PER_NAMED_SCHEDULE);
}

/**
 * Maps each of the current `epochs` to its carrier: the epoch of the upload that takes its reports. An
 * upload per schedule would show the relay which schedules have values.
 */
export function assignCarriers(schedules: Schedule[], epochs: number[]): Map<number, number> {
  const periods = epochs.map((epoch) => {
    const schedule = schedules[getScheduleId(epoch)];
    return {
      epoch,
      startMs: schedule.getStartMs(epoch),
      endMs: schedule.getStartMs(epoch + 1),
      closeMs: schedule.getCloseMs(epoch),
    };
  });
  periods.sort((left, right) => left.closeMs - right.closeMs || right.startMs - left.startMs);
  const carriers = new Map<number, number>();
  for (const { epoch, startMs, endMs } of periods) {
    const carrier = periods.find(
      (other) =>
        carriers.get(other.epoch) === other.epoch &&
        startMs <= other.startMs &&
        other.startMs < endMs,
    );
    carriers.set(epoch, carrier?.epoch ?? epoch);
  }
  return carriers;
}
