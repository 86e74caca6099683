/** Order is kept for each key and sub-key. A hot key is spread over lanes by its sub-keys. */
export interface Message {
  key: string;
  subKey: string;
  /** A string is sent as UTF-8. */
  value: Uint8Array | string;
  headers?: Record<string, Uint8Array | string>;
}

/** A message as it was stored. */
export interface Delivery {
  /** The same in every delivery. Make the handler idempotent by the whole of it. */
  id: string;
  message: { key: string; subKey: string; value: Buffer; headers: Record<string, Buffer> };
  lane: bigint;
  offset: number;
  /** When it was stored, as a Unix time. */
  timeMillis: number;
  /** 1, plus the number of times that a handler has failed on this message alone. */
  attempt: number;
  /** A time that never goes back for a sub-key, whatever the nodes' clocks do. */
  logTimeMillis: number;
}

/** Takes what a handler forwards for one message, until that call ends. */
export interface Outputs {
  /** It never waits, and nothing is sent unless the call returns. Throws beyond a limit, or for another topic. */
  forward(topic: string, message: Message): void;
}

/** The message with this ID is fsynced on a majority. docs/named-producers.md explains each status. */
export interface Receipt {
  id: string;
  status: "stored" | "duplicate";
}

/** `code` is the name of a gRPC status, such as NOT_FOUND. braid.proto explains each. */
export class BraidError extends Error {
  override name = "BraidError";

  constructor(
    readonly code: string,
    readonly details: string,
  ) {
    super(`${code}: ${details}`);
  }
}

/** A send has failed, and its producer has stopped. Unless `maybeStored`, it is not stored and never will be. */
export class SendError extends BraidError {
  override name = "SendError";

  constructor(
    code: string,
    details: string,
    readonly maybeStored = true,
  ) {
    super(code, details);
    this.message += ` (the message ${maybeStored ? "may be" : "is not"} stored)`;
  }
}

/** The send's number was skipped, or was used for another message. */
export class NumberConflictError extends SendError {
  override name = "NumberConflictError";
}

/**
 * The name has passed the send's number, and the cluster cannot prove that its message is stored. No replay will store
 * it. It is thrown only with `replaying`, and the producer goes on.
 */
export class UnprovedError extends SendError {
  override name = "UnprovedError";
}

/**
 * What a handler throws to say that a message itself is at fault, as when it cannot be parsed. Only such a failure
 * counts towards a group's limit on attempts, so never throw it for one that may pass.
 */
export class PoisonMessageError extends Error {
  override name = "PoisonMessageError";
}
