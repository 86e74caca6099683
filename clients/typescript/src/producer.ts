import { randomUUID } from "node:crypto";
import { status } from "@grpc/grpc-js";
import { backoff, BraidError, type Cluster, type Message, type Stream } from "./cluster.js";

const DEADLINE_MS = 60_000;
const SILENCE_MS = 2_000;
const REQUEST_RECORDS = 1_000;
const REQUEST_BYTES = 60_000;
const RECORD_OVERHEAD_BYTES = 32;

export interface ProducerOptions {
  /** With a name, number the sends yourself: a new producer of that name can then replay them, and store none twice. */
  name?: string;
  /** The most that unacknowledged sends may hold. Default: 32 MiB. */
  bufferBytes?: number;
}

export interface Receipt {
  id: string;
  /** The number had been stored before, by a retry or by an earlier producer of this name. */
  duplicate: boolean;
}

/** A send has failed for good. Unless `maybeWritten`, it is not stored and never will be. */
export class SendError extends Error {
  constructor(
    cause: Error,
    readonly maybeWritten: boolean,
  ) {
    super(`${maybeWritten ? "unknown" : "not written"}: ${cause.message}`, { cause });
  }
}

interface Send {
  record: { number: string; message: Message };
  bytes: number;
  createdAt: number;
  maybeWritten: boolean;
  settled: Promise<Receipt>;
  resolve(receipt: Receipt): void;
  reject(error: SendError): void;
}

interface Response {
  producerId: string;
  stored: string[];
  duplicates: string[];
  stamp: string;
}

/** The state of one call of Produce. It begins with the oldest unacknowledged send. */
interface Attempt {
  stream: Stream;
  unsent: Set<Send>;
  stamp?: string;
  writing: boolean;
  progressAt: number;
}

/**
 * Stores each message once, and each sub-key's in the order of the calls to `send`. The first failed
 * send stops it, so that no message is stored after a gap.
 */
export class Producer {
  readonly #named: boolean;
  readonly #bufferBytes: number;
  readonly #unacknowledged = new Map<string, Send>();
  #heldBytes = 0;
  #lastNumber = -1n;
  #id = "";
  #attempt?: Attempt;
  #failures = 0;
  #silenceMs = SILENCE_MS;
  #stoppedBy?: Error;
  #failed = false;

  constructor(cluster: Cluster, topic: string, { name, bufferBytes = 32 << 20 }: ProducerOptions = {}) {
    this.#named = name !== undefined;
    this.#bufferBytes = bufferBytes;
    const open = this.#named ? { topic, name } : { topic, session: randomUUID() };
    this.#run(cluster, open).catch((error) => this.#fail(error));
  }

  /** Resolves when the message is fsynced on a majority. Its bytes must not change until then. */
  send(message: Message, number?: bigint | number): Promise<Receipt> {
    let next = 0n;
    let bytes = 0;
    try {
      if (this.#stoppedBy) throw this.#stoppedBy;
      if (this.#named === (number === undefined)) throw new TypeError("only a named producer's sends have numbers");
      next = BigInt(number ?? this.#lastNumber + 1n);
      if (next <= this.#lastNumber || next >= 2n ** 63n) throw new RangeError("numbers must rise, from 0 up to 2^63");
      bytes = checkedSize(message) + RECORD_OVERHEAD_BYTES;
      if (this.#heldBytes + bytes > this.#bufferBytes) throw new Error("the buffer is full: await drain() between sends");
    } catch (error) {
      this.#stoppedBy = error as Error;
      return handled(Promise.reject(new SendError(this.#stoppedBy, this.#named)));
    }
    const record = { number: String(next), message: { ...message } };
    const send = { record, bytes, createdAt: performance.now(), maybeWritten: this.#named } as Send;
    send.settled = handled(new Promise((resolve, reject) => Object.assign(send, { resolve, reject })));
    this.#lastNumber = next;
    this.#heldBytes += bytes;
    this.#unacknowledged.set(record.number, send);
    const attempt = this.#attempt;
    if (attempt?.unsent.add(send).size === 1) queueMicrotask(() => this.#write(attempt));
    return send.settled;
  }

  /** Backpressure: waits until the buffer is at most half full. */
  async drain(): Promise<void> {
    while (this.#heldBytes > this.#bufferBytes / 2) await this.#oldest()!.settled;
  }

  /** Waits for every send so far. Rejects if any has ever failed. */
  async flush(): Promise<void> {
    await Promise.all([...this.#unacknowledged.values()].map((send) => send.settled));
    if (this.#stoppedBy) throw new SendError(this.#stoppedBy, true);
  }

  /** Flushes, and then stops. */
  close(): Promise<void> {
    return this.flush().finally(() => this.abort());
  }

  /** Fails whatever is unacknowledged. */
  abort(): void {
    const reason = new BraidError(status.ABORTED, "the producer was closed");
    this.#fail(reason);
    this.#attempt?.stream.abandon(reason);
  }

  async #run(cluster: Cluster, open: object): Promise<void> {
    for (const address of cluster.gateways()) {
      if (this.#failed) return;
      const stream = cluster.open<Response>(
        address,
        "Produce",
        (response) => this.#onResponse(attempt, response),
        () => this.#onTick(attempt),
      );
      const unsent = new Set(this.#unacknowledged.values());
      const attempt: Attempt = { stream, unsent, writing: false, progressAt: performance.now() };
      this.#attempt = attempt;
      stream.write({ open });
      const error = await stream.ended;
      if (error && (!error.retriable || this.#isOverdue())) throw error;
      await backoff(++this.#failures);
    }
  }

  /** One request at a time, so that sends gather while HTTP/2 pushes back. */
  #write(attempt: Attempt): void {
    if (attempt.writing || !attempt.stamp || !attempt.unsent.size || this.#isOverdue()) return;
    const records = [];
    let bytes = 0;
    for (const send of attempt.unsent) {
      bytes += send.bytes;
      if (records.length === REQUEST_RECORDS || (records.length && bytes > REQUEST_BYTES)) break;
      attempt.unsent.delete(send);
      send.maybeWritten = true;
      records.push(send.record);
    }
    attempt.writing = true;
    attempt.stream.write({ records, stamp: attempt.stamp }, () => {
      attempt.writing = false;
      this.#write(attempt);
    });
  }

  #onResponse(attempt: Attempt, { producerId, stored, duplicates, stamp }: Response): void {
    this.#id ||= producerId;
    attempt.stamp = stamp;
    stored.forEach((number) => this.#settle(number, false));
    duplicates.forEach((number) => this.#settle(number, true));
    if (stored.length || duplicates.length) {
      attempt.progressAt = performance.now();
      this.#failures = 0;
      this.#silenceMs = SILENCE_MS;
    }
    this.#write(attempt);
  }

  #settle(number: string, duplicate: boolean): void {
    const send = this.#unacknowledged.get(number)!;
    this.#unacknowledged.delete(number);
    this.#heldBytes -= send.bytes;
    send.resolve({ id: `${this.#id}-${number}`, duplicate });
  }

  #onTick({ stream, progressAt }: Attempt): void {
    const oldest = this.#oldest();
    if (this.#isOverdue()) {
      stream.abandon(new BraidError(status.DEADLINE_EXCEEDED, `no acknowledgement in ${DEADLINE_MS} ms`));
    } else if (oldest && performance.now() - Math.max(progressAt, oldest.createdAt) > this.#silenceMs) {
      this.#silenceMs = Math.min(2 * this.#silenceMs, 16_000);
      stream.abandon(new BraidError(status.UNAVAILABLE, "the gateway acknowledges nothing"));
    }
  }

  /** Checked before each request too, since the cluster forgets a session while a process is suspended. */
  #isOverdue(): boolean {
    return performance.now() - (this.#oldest()?.createdAt ?? Infinity) > DEADLINE_MS;
  }

  #oldest(): Send | undefined {
    return this.#unacknowledged.values().next().value;
  }

  #fail(cause: Error): void {
    this.#stoppedBy ??= cause;
    this.#failed = true;
    this.#unacknowledged.forEach((send) => send.reject(new SendError(cause, send.maybeWritten)));
    this.#unacknowledged.clear();
    this.#heldBytes = 0;
  }
}

function checkedSize({ key, subKey, headers = {}, value }: Message): number {
  const keys = [Buffer.byteLength(key), Buffer.byteLength(subKey)];
  const entries = Object.entries(headers).map(([name, bytes]) => Buffer.byteLength(name) + bytes.byteLength);
  const size = [...keys, ...entries].reduce((sum, bytes) => sum + bytes, value.byteLength);
  if (Number.isNaN(size)) throw new TypeError("a message's value and headers must be Uint8Arrays");
  if (size > 1 << 20 || entries.length > 128 || Math.max(...keys) > 1024) {
    throw new RangeError("a message may have 1 MiB, 128 headers, and 1,024 bytes in its key or sub-key");
  }
  return size;
}

/** A caller may ignore a send's promise and rely on `flush`, without ending the process. */
function handled<T>(promise: Promise<T>): Promise<T> {
  promise.catch(() => {});
  return promise;
}
