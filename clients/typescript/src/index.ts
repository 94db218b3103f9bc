/** The Asterism client. `asterism-client/node` adds `FileStore`. */

export { Client, type Measurement } from "./client.js";
export { parseClientConfig, parseMetrics } from "./config-document.js";
export type { ClientOptions, DroppedMeasurement, DropReason } from "./config.js";
export { ClientError, ConnectError, StatusError, type ErrorCode } from "./errors.js";
export type { ListedMeasurement } from "./history.js";
export { ObliviousTransport } from "./oblivious.js";
export type { AttributeDefinition } from "./protocol/attribute.js";
export type { BucketsDefinition } from "./protocol/buckets.js";
export type { Aggregate, MetricDefinition, Mode } from "./protocol/metric.js";
export type { NamedScheduleDefinition, ScheduleDefinition } from "./protocol/schedule.js";
export type { Progress } from "./sender.js";
export { IndexedDbStore } from "./stores/indexed-db.js";
export type { StateStore } from "./stores/store.js";
export { FetchTransport, type Service, type Transport } from "./transport.js";
