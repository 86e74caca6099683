import { randomUUID } from "node:crypto";
import { setImmediate as nextTurn } from "node:timers/promises";
import { elapsedMillis } from "./clock.js";
import type { Cluster } from "./cluster.js";
import { Gateways, type Stream } from "./gateways.js";
import type { Binding } from "./generated/braid/v1/Binding.js";
import type { Message__Output } from "./generated/braid/v1/Message.js";
import type { ProduceRequest } from "./generated/braid/v1/ProduceRequest.js";
import type { ProduceResponse__Output } from "./generated/braid/v1/ProduceResponse.js";
import { toWire } from "./messages.js";
import { BraidError, type Message, NumberConflictError, type Receipt, SendError, UnprovedError } from "./types.js";

const SILENCE_MS = 2_000;
const MOST_SILENCE_MS = 16_000;
const RESEND_MS = 300_000;
const YIELD_MS = 5;
const REQUEST_RECORDS = 1_000;
const REQUEST_BYTES = 60_000;
const SEND_OVERHEAD_BYTES = 512;
const STATUSES = ["stored", "duplicate"] as const;

export interface ProducerOptions {
  /** After this long, a send without a receipt fails. Default: 60,000, and at most 300,000. */
  deadlineMillis?: number;
  /** While sends without receipts hold more than this, `drain` waits. Default: 32 MiB. */
  bufferBytes?: number;
  /** For a named producer: go on past a message that the cluster cannot prove to be stored. See UnprovedError. */
  replaying?: boolean;
}

class Send {
  readonly sentAt = performance.now();
  readonly resendUntil = elapsedMillis() + RESEND_MS;
  resolve = (_: Receipt) => {};
  reject = (_: SendError) => {};
  readonly settled = handled(new Promise<Receipt>((resolve, reject) => Object.assign(this, { resolve, reject })));

  constructor(
    readonly record: { number: string; message: Message__Output },
    readonly bytes: number,
    public maybeStored: boolean,
  ) {}
}

/** The state of one call of Produce. It begins with the oldest send that has no receipt. */
interface Attempt {
  stream: Stream<ProduceRequest>;
  unsent: Set<Send>;
  stamp?: string;
  writing: boolean;
  progressAt: number;
}

/** It resends through one gateway after another, until each send has a receipt. */
abstract class AnyProducer {
  readonly #named: boolean;
  readonly #deadlineMillis: number;
  readonly #bufferBytes: number;
  readonly #gateways: Gateways;
  readonly #unanswered = new Map<string, Send>();
  #heldBytes = 0;
  #lastNumber = -1n;
  #attempt?: Attempt;
  #silenceMillis = SILENCE_MS;
  #conflict?: string;
  /** Why it takes no more sends. */
  #refusal?: SendError;
  #hasFailures = false;
  /** The first. It stops nothing, but no flush succeeds after it. */
  #unproved?: UnprovedError;
  #ended = false;
  #closed = false;
  #acceptsUntil = Infinity;
  #yieldedAt = performance.now();
  #binding?: Binding | null;

  protected constructor(cluster: Cluster, topic: string, name: string | undefined, options: ProducerOptions) {
    this.#named = name !== undefined;
    this.#deadlineMillis = options.deadlineMillis ?? 60_000;
    this.#bufferBytes = options.bufferBytes ?? 32 << 20;
    if (!(this.#deadlineMillis > 0 && this.#deadlineMillis <= RESEND_MS && this.#bufferBytes > 0)) {
      throw new RangeError("a producer needs a deadline of over 0 and at most 300,000 ms, and a positive buffer");
    }
    if (typeof topic !== "string") throw new TypeError("a topic's name must be a string");
    this.#gateways = new Gateways(cluster);
    const replaying = options.replaying === true;
    this.#run({ open: this.#named ? { topic, name, replaying } : { topic, session: randomUUID() } }).catch((error) =>
      this.#end(error instanceof BraidError ? error : new BraidError("INTERNAL", String(error))),
    );
  }

  /** Throws if the number or the message is invalid. */
  protected submit(numberAfter: (last: bigint) => bigint, message: Message): Promise<Receipt> {
    if (performance.now() > this.#acceptsUntil) {
      this.#refusal ??= new SendError("ABORTED", "sends kept coming for a whole deadline after close");
    }
    if (this.#refusal) {
      this.#hasFailures = true;
      const details = `the producer has stopped: ${this.#refusal.details}`;
      const refused = Promise.reject(new SendError(this.#refusal.code, details, this.#named));
      return this.#closed ? refused : handled(refused); // Nothing else can report it once `close` has succeeded.
    }
    try {
      const wire = toWire(message);
      this.#lastNumber = numberAfter(this.#lastNumber);
      const send = new Send({ number: String(this.#lastNumber), message: wire.message }, wire.bytes, this.#named);
      this.#heldBytes += send.bytes + SEND_OVERHEAD_BYTES;
      this.#unanswered.set(send.record.number, send);
      const attempt = this.#attempt;
      if (attempt?.unsent.add(send).size === 1) queueMicrotask(() => this.#write(attempt));
      return send.settled;
    } catch (error) {
      if (this.#named) {
        // A later message would make this one look stored.
        this.#hasFailures = true;
        this.#refusal = new SendError("INVALID_ARGUMENT", `a send threw ${error}`);
      }
      throw error;
    }
  }

  /** Waits while the buffer is full. Call it between sends whose promises are not awaited. */
  async drain(): Promise<void> {
    if (performance.now() - this.#yieldedAt > YIELD_MS) {
      await nextTurn(); // Nothing leaves the process until the event loop turns.
      this.#yieldedAt = performance.now();
    }
    if (this.#heldBytes > this.#bufferBytes) {
      for (const send of this.#unanswered.values()) {
        if (this.#heldBytes <= this.#bufferBytes * 0.75) break;
        await Promise.allSettled([send.settled]);
      }
    }
    if (this.#hasFailures) throw this.#refusal;
  }

  /** Waits for every send so far. Rejects with a SendError if any has ever failed. */
  async flush(): Promise<void> {
    await this.#awaitAnswers();
    if (this.#unproved) throw this.#unproved;
  }

  async #awaitAnswers(): Promise<void> {
    await Promise.allSettled([...this.#unanswered.values()].map((send) => send.settled));
    if (this.#hasFailures) throw this.#refusal;
  }

  /**
   * Waits for every send, even those made meanwhile, and then stops. Rejects with a SendError if any has failed. Until
   * then, a producer keeps its process alive.
   */
  async close(): Promise<void> {
    this.#acceptsUntil = Math.min(this.#acceptsUntil, performance.now() + this.#deadlineMillis);
    try {
      do {
        await this.#awaitAnswers();
        await nextTurn(); // Whatever awaited those sends may send more.
      } while (this.#unanswered.size || this.#hasFailures);
      if (this.#unproved) throw this.#unproved;
      this.#closed = true;
    } finally {
      this.abort();
    }
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  /** Stops at once, and fails the sends that have no receipt. */
  abort(): void {
    this.#end(new BraidError("ABORTED", "the producer was closed"));
    this.#attempt?.stream.abandon("OK", "");
  }

  async #run({ open }: ProduceRequest): Promise<void> {
    while (!this.#ended) {
      const stream = this.#gateways.open<ProduceRequest, ProduceResponse__Output>("Produce", {
        onResponse: (response) => this.#onResponse(attempt, response),
        onTick: () => this.#onTick(attempt),
      });
      const unsent = new Set(this.#unanswered.values());
      const attempt: Attempt = { stream, unsent, writing: false, progressAt: performance.now() };
      this.#attempt = attempt;
      stream.write({ open: { ...open, binding: this.#binding } });
      await stream.ended;
      if (this.#isOverdue()) {
        const details = `no receipt in ${this.#deadlineMillis} ms, after ${this.#gateways.trouble}`;
        throw new BraidError("DEADLINE_EXCEEDED", details);
      }
      await this.#gateways.backOff();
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
      send.maybeStored = true;
      records.push(send.record);
    }
    attempt.writing = true;
    attempt.stream.write({ records, stamp: attempt.stamp }, () => {
      attempt.writing = false;
      this.#write(attempt);
    });
  }

  #onResponse(attempt: Attempt, response: ProduceResponse__Output): void {
    const { receipts, unproved, stamp, working, conflict, binding } = response;
    this.#binding ??= binding;
    if (receipts.length || unproved.length || working || !attempt.stamp) attempt.progressAt = performance.now();
    attempt.stamp = stamp;
    this.#conflict ??= conflict;
    for (const { number, id, status } of receipts) {
      this.#takeAnswered(number).resolve({ id, status: STATUSES[status - 1] });
    }
    for (const number of unproved) {
      const why = `the name has passed number ${number}, and the cluster cannot prove that its message is stored`;
      const error = new UnprovedError("ABORTED", why);
      this.#unproved ??= error;
      this.#takeAnswered(number).reject(error);
    }
    this.#write(attempt);
  }

  #takeAnswered(number: string): Send {
    const send = this.#unanswered.get(number) as Send;
    this.#unanswered.delete(number);
    this.#heldBytes -= send.bytes + SEND_OVERHEAD_BYTES;
    this.#gateways.failures = 0;
    this.#silenceMillis = SILENCE_MS;
    return send;
  }

  #onTick({ stream, progressAt, stamp }: Attempt): void {
    const oldest = this.#oldest();
    if (this.#isOverdue()) {
      stream.abandon("OK", "");
    } else if (oldest && performance.now() - Math.max(progressAt, oldest.sentAt) > this.#silenceMillis) {
      const mayAllBeSlow = stamp || this.#gateways.failures + 1 >= this.#gateways.count;
      if (mayAllBeSlow) this.#silenceMillis = Math.min(2 * this.#silenceMillis, MOST_SILENCE_MS);
      stream.abandon("UNAVAILABLE", "the gateway gives no receipts");
    }
  }

  /** The second test is for a machine that was suspended, while the cluster forgot its session. */
  #isOverdue(): boolean {
    const oldest = this.#oldest();
    if (!oldest) return false;
    return performance.now() - oldest.sentAt > this.#deadlineMillis || elapsedMillis() > oldest.resendUntil;
  }

  #oldest(): Send | undefined {
    return this.#unanswered.values().next().value;
  }

  #end({ code, details }: BraidError): void {
    const conflict = new NumberConflictError(code, details, false);
    if (!this.#ended) this.#refusal = this.#conflict ? conflict : (this.#refusal ?? new SendError(code, details));
    this.#ended = true;
    for (const [number, send] of this.#unanswered) {
      this.#hasFailures = true;
      send.reject(number === this.#conflict ? conflict : new SendError(code, details, send.maybeStored));
    }
    this.#unanswered.clear();
    this.#heldBytes = 0;
  }
}

/**
 * Stores each message once, and each sub-key's in the order of the calls to `send`. The first failed send stops it, so
 * that no message is stored after a gap.
 */
export class Producer extends AnyProducer {
  constructor(cluster: Cluster, topic: string, options: ProducerOptions = {}) {
    super(cluster, topic, undefined, options);
  }

  /** Sends at once, and resolves when the message is fsynced on a majority. Throws if the message is invalid. */
  send(message: Message): Promise<Receipt> {
    // By the clock, so that clones of this machine number their messages differently.
    const micros = BigInt(Math.floor(performance.now() * 1000));
    return this.submit((last) => (micros > last ? micros : last + 1n), message);
  }
}

/**
 * A producer that survives its own crash: another with its name can replay its sends, and store none twice. A number
 * must always mean the same message, and no message without a receipt may be skipped. Every failure stops it. See
 * docs/named-producers.md.
 */
export class NamedProducer extends AnyProducer {
  constructor(cluster: Cluster, topic: string, name: string, options: ProducerOptions = {}) {
    if (typeof name !== "string" || !/^\P{Surrogate}+$/u.test(name) || name.length > 255) {
      throw new TypeError("a producer's name has 1 to 255 characters");
    }
    super(cluster, topic, name, options);
  }

  /** Numbers must rise. Throws if the number or the message is invalid. */
  send(number: bigint | number, message: Message): Promise<Receipt> {
    return this.submit((last) => {
      if (typeof number !== "bigint" && !Number.isSafeInteger(number)) {
        throw new TypeError(`a number must be a bigint or a safe integer, unlike ${JSON.stringify(number)}`);
      }
      if (number <= last || number >= 2n ** 63n) {
        throw new RangeError(`number ${number} must be above ${last}, and below 2^63`);
      }
      return BigInt(number);
    }, message);
  }
}

/** A caller may ignore a send's promise and rely on `flush`, without ending the process. */
function handled<T>(promise: Promise<T>): Promise<T> {
  promise.catch(() => {});
  return promise;
}
