/** The cause of a {@link ClientError}. */
export type ErrorCode =
  | "config"
  | "unknown_metric"
  | "unregistered_metric"
  | "value"
  | "wrong_method"
  | "queue_full"
  | "store"
  | "state_lost"
  | "transport"
  | "status"
  | "epoch_disagreement"
  | "key_disagreement"
  | "key_not_destroyed"
  | "signature"
  | "pin_violation"
  | "oprf";

/** A failure of the client. Its message never contains a measured value or a secret. */
export class ClientError extends Error {
  override readonly name = "ClientError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A response with an unexpected HTTP status. */
export class StatusError extends ClientError {
  constructor(
    message: string,
    readonly status: number,
    readonly retryAfterMs: number,
    /** From the problem document, if there is one. */
    readonly detail?: string,
    /** The `type` of that document. */
    readonly typeUri?: string,
    /** The `epoch` of that document. */
    readonly epoch?: unknown,
  ) {
    super("status", message);
  }
}

/** A transport's failure before any byte of the request can have reached the server. */
export class ConnectError extends ClientError {
  constructor(message: string) {
    super("transport", message);
  }
}

/** Returns `error` if it is a {@link ClientError}, and otherwise wraps its message and cause. */
export function convertError(code: ErrorCode, context: string, error: unknown): ClientError {
  if (error instanceof ClientError) return error;
  const cause = error instanceof Error && error.cause instanceof Error ? [error.cause] : [];
  const message = [context, ...[error, ...cause].map(describeError)].join(": ");
  return new ClientError(code, message, { cause: error });
}

/** The name of a `DOMException` is its cause, and its message can be empty. */
function describeError(error: unknown): string {
  if (error instanceof DOMException) return [error.name, error.message].filter(Boolean).join(": ");
  return error instanceof Error ? error.message : String(error);
}

export function hasStatus(error: unknown, ...statuses: number[]): boolean {
  return error instanceof StatusError && statuses.includes(error.status);
}

type ProblemType =
  "epoch-closed" | "epoch-not-started" | "malformed-report" | "unknown-metric" | "upload-refused";

/** A proxy uses the same statuses for causes of its own, so only the type proves a refusal. */
export function hasProblemType(error: unknown, ...types: ProblemType[]): error is StatusError {
  return (
    error instanceof StatusError &&
    types.some((type) => error.typeUri === `urn:asterism:problem:${type}`)
  );
}

export function validateInteger(
  name: string,
  value: number,
  minimum: number,
  maximum = 2 ** 32 - 1,
): number {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new ClientError(
      "config",
      `${name} is ${value}, expected an integer from ${minimum} to ${maximum}`,
    );
  }
  return value;
}

/** A misspelled setting would otherwise select its default unnoticed. */
export function rejectUnknownKeys(context: string, remainder: object): void {
  const keys = Object.keys(remainder);
  if (keys.length > 0)
    throw new ClientError("config", `${context} has unknown keys: ${keys.join(", ")}`);
}
