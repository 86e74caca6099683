import { setTimeout as sleep } from "node:timers/promises";
import { inspect, types } from "node:util";
import { elapsedMillis } from "./clock.js";
import type { Cluster } from "./cluster.js";
import { Gateways, type Listener, parseBatch, type Stream } from "./gateways.js";
import type { Batch__Output as Batch } from "./generated/braid/v1/Batch.js";
import type { Binding } from "./generated/braid/v1/Binding.js";
import type { ConsumeRequest } from "./generated/braid/v1/ConsumeRequest.js";
import type { ConsumeResponse__Output as Response } from "./generated/braid/v1/ConsumeResponse.js";
import { fromWire } from "./messages.js";
import { BatchOutputs } from "./outputs.js";
import { BraidError, type Delivery, type Outputs, PoisonMessageError } from "./types.js";
import { startVouchers } from "./vouchers.js";

const SILENCE_MS = 2_000;
const MOST_CAUSES = 32;

// A lease lasts for 2 s. These leave about half of that for reaching another gateway.
const DOUBT_MS = 600;
const SLOW_CALL_MS = 100;

/** Ticks come every 250 ms, unless a handler blocks the event loop. */
const STARVED_MS = 400;

/** After a call that blocks the event loop, its worker leaves the loop to others for this share of that time. */
const REST_SHARE = 0.05;

/** A worker that can begin no call gives up after this long, or its timeout if that is longer. */
const HUNG_MS = 60_000;
const HUNG_TICK_MS = 1_000;

const HUNG =
  "the worker has stopped, because its calls have all timed out and none has returned. Restart its process." +
  " 'braid group describe' lists any message that is stuck";

/** What a worker keeps from one stream to the next. */
interface Lasting {
  readonly group: string;
  readonly outputTopics: string[];
  readonly timeoutMillis: number;
  /** When each running call began. Those of earlier streams have timed out. */
  readonly calls: Map<Promise<unknown>, number>;
  binding?: Binding;
}

/** Returning acknowledges the batch, and throwing has it retried. It must not block the event loop for 2 s. */
export type Handler = (batch: Delivery[]) => unknown;

/** With the option `forwardTo`, it gets one `Outputs` for each delivery. Only one call's outputs of it are stored. */
export type ForwardingHandler = (batch: Delivery[], outputs: Outputs[]) => unknown;

export interface WorkerOptions {
  /** For people, in `braid group describe`. */
  name?: string;
  /** The most messages in a call. A batch never waits to fill. Default: 500. */
  maxBatch?: number;
  /** The most calls under way. They never share a sub-key. Default: 1. */
  concurrency?: number;
  /** After this long, a call's messages go to other workers. The call is not interrupted. Default: 30,000. */
  handlerTimeoutMillis?: number;
  /** The most that the gateway reads ahead for this worker. Default: 4 MiB. */
  bufferBytes?: number;
  /** Where the group starts, if this worker creates it. Default: the beginning. */
  start?: "beginning" | "end" | Date;
  /** Whether a new group's child lanes wait only for their own ranges of their parents. */
  relaxed?: boolean;
  /** The topics to which the handler may forward, with no duplicates. See docs/forwarding.md. Default: none. */
  forwardTo?: readonly string[];
}

/** One member of a group. Delivery is at least once, so make the handler idempotent by each ID. */
export class Worker {
  readonly #gateways: Gateways;
  readonly #join: ConsumeRequest["join"];
  readonly #handler: ForwardingHandler;
  readonly #concurrency: number;
  readonly #lasting: Lasting;
  #membership?: Membership;
  #stopping = false;
  #failure?: Error;
  #hungMillis = 0;

  constructor(cluster: Cluster, topic: string, group: string, handler: ForwardingHandler, options: WorkerOptions = {}) {
    const {
      name = "",
      start = "beginning",
      relaxed,
      forwardTo = [],
      maxBatch,
      concurrency,
      handlerTimeoutMillis,
      bufferBytes,
    } = options;
    const limits = { maxBatch, concurrency, handlerTimeoutMillis, bufferBytes };
    for (const [option, value = 1] of Object.entries(limits)) {
      if (!Number.isInteger(value) || value < 1 || value >= 2 ** 31) {
        throw new RangeError(`${option} must be a whole number from 1 to 2^31 - 1, not ${value}`);
      }
    }
    const startMillis = start instanceof Date ? Math.max(0, start.getTime()) : { beginning: 0, end: -1 }[start];
    if (!Number.isInteger(startMillis)) throw new TypeError(`a group starts at "beginning", "end" or a valid Date`);
    if (![topic, group, name].every((it) => typeof it === "string") || typeof handler !== "function") {
      throw new TypeError("a worker needs the names of a topic and a group, and a function");
    }
    if (!Array.isArray(forwardTo) || !forwardTo.every((it) => typeof it === "string")) {
      throw new TypeError("forwardTo must be an array of topics' names");
    }
    const outputTopics = [...new Set(forwardTo)];
    this.#gateways = new Gateways(cluster);
    this.#join = { topic, group, workerName: name, startMillis, relaxed, outputTopics, ...limits };
    this.#handler = outputTopics.length ? handler : (batch) => (handler as Handler)(batch);
    this.#concurrency = concurrency ?? 1;
    this.#lasting = { group, outputTopics, timeoutMillis: handlerTimeoutMillis ?? 30_000, calls: new Map() };
  }

  /**
   * Resolves after `stop`, which the signal also calls. It outlasts any outage, and rejects only with what a retry
   * cannot mend.
   */
  async run({ signal }: { signal?: AbortSignal } = {}): Promise<void> {
    const stop = () => this.stop();
    const places = () => this.#concurrency - this.#lasting.calls.size;
    const watch = setInterval(() => this.#countHang(), HUNG_TICK_MS).unref();
    signal?.addEventListener("abort", stop);
    try {
      while (!this.#stopping && !signal?.aborted) {
        this.#membership = new Membership(this.#gateways, this.#lasting, (...call) => this.#handle(...call));
        this.#membership.write({ join: { ...this.#join, binding: this.#lasting.binding, concurrency: places() } });
        await this.#membership.ended(() => this.#stopping || places() > 0);
        await this.#gateways.backOff();
      }
      if (this.#failure) throw this.#failure;
    } finally {
      clearInterval(watch);
      signal?.removeEventListener("abort", stop);
    }
  }

  /** Finishes the batches under way, and hands this worker's share to others. */
  stop(): void {
    this.#stopping = true;
    this.#membership?.write({ leave: {} });
  }

  /** It counts ticks, so that a pause of this process is one. Only its end can end calls that never return. */
  #countHang(): void {
    const { calls, timeoutMillis } = this.#lasting;
    const timedOut = [...calls.values()].filter((began) => performance.now() - began >= timeoutMillis);
    this.#hungMillis = timedOut.length >= this.#concurrency && !this.#stopping ? this.#hungMillis + HUNG_TICK_MS : 0;
    if (this.#hungMillis <= Math.max(HUNG_MS, timeoutMillis)) return;
    this.#failure = new BraidError("ABORTED", HUNG);
    this.stop();
  }

  /** A generator returns before its body runs, so that must not acknowledge the batch. */
  async #handle(batch: Delivery[], outputs: Outputs[]): Promise<void> {
    if (!types.isGeneratorObject(await this.#handler.call(undefined, batch, outputs))) return;
    this.#failure = new TypeError("the handler returned without running: it must not be or return a generator");
    this.stop();
    throw this.#failure;
  }
}

/** One call of Consume. */
class Membership implements Listener<Response> {
  readonly #stream: Stream<ConsumeRequest>;
  readonly #hung: Promise<unknown>[];
  /** The batches that have not begun, oldest first. */
  readonly #waiting = new Map<string, Batch>();
  readonly #renewing = new Set<string>();
  readonly #parts: Buffer[] = [];
  #heardAt = performance.now();
  #wroteAt = performance.now();
  #tickedAt = performance.now();
  #starvedAt = -Infinity;
  #callEndedAt = 0;
  #vouchers?: ReturnType<typeof startVouchers>;
  #oldestGroup = 0;
  #unleased = false;
  #resting = false;

  constructor(
    readonly gateways: Gateways,
    readonly lasting: Lasting,
    readonly handler: ForwardingHandler,
  ) {
    this.#hung = [...lasting.calls.keys()];
    this.#stream = gateways.open("Consume", this);
  }

  write(request: ConsumeRequest): void {
    const gap = Math.round(performance.now() - this.#wroteAt);
    if (gap > SILENCE_MS) {
      this.gateways.logger.warn(
        "braid: a worker's batches may come again:",
        `its event loop was blocked for ${gap} ms`,
      );
    }
    this.#wroteAt = Math.max(this.#wroteAt, performance.now());
    this.#stream.write({ clockMillis: Math.floor(elapsedMillis()), ...request });
  }

  /** Also waits until its calls end or time out, or the next stream could bring the same sub-keys. */
  ended(mayGoOn: () => boolean): Promise<void> {
    return this.#stream.ended.finally(async () => {
      this.#wroteAt = Infinity;
      this.#unleased = true;
      this.#waiting.clear();
      while (this.#ages().length || !mayGoOn()) {
        this.#tellVouchers();
        await sleep(SLOW_CALL_MS);
      }
      this.#vouchers?.close();
      this.#vouchers = undefined;
    });
  }

  onResponse({ batch, part, renewal, binding, secret, unleased }: Response): void {
    this.#heardAt = performance.now();
    this.gateways.failures = 0;
    if (batch) {
      this.#onBatch(batch);
    } else if (part) {
      this.#parts.push(part.data);
      if (part.last) this.#onBatch(parseBatch(Buffer.concat(this.#parts.splice(0))));
    } else if (renewal) {
      const { batchId, beginByMillis } = renewal;
      const late = this.#waiting.get(batchId);
      this.#renewing.delete(batchId);
      if (late && beginByMillis) this.#waiting.set(batchId, { ...late, beginByMillis });
      else this.#waiting.delete(batchId);
      this.#beginNext();
    } else if (binding && binding.outputTopics.length !== this.lasting.outputTopics.length) {
      this.#stream.abandon("FAILED_PRECONDITION", "the gateway is too old to forward: upgrade the cluster");
    } else if (binding) {
      this.lasting.binding = binding;
      const request = { group: this.lasting.group, binding, secret };
      this.#vouchers = startVouchers({ order: this.gateways.order, request });
    } else {
      this.#unleased = unleased;
    }
  }

  onTick(): void {
    const now = performance.now();
    if (now - this.#tickedAt > STARVED_MS) this.#starvedAt = now;
    this.#tickedAt = now;
    // A call may starve the event loop that would hear. Nor could another stream begin before it ends.
    const silence = this.#ages().length ? 0 : performance.now() - Math.max(this.#heardAt, this.#callEndedAt);
    if (silence > SILENCE_MS) this.#stream.abandon("UNAVAILABLE", "the gateway is silent");
    else this.write({});
    const hasMorePlaces = this.#hung.some((it) => !this.lasting.calls.has(it));
    if (hasMorePlaces) this.write({ leave: {} });
    this.#tellVouchers();
  }

  /** Of the calls whose messages no other may have. */
  #ages(): number[] {
    const { calls, timeoutMillis } = this.lasting;
    return [...calls.values()].map((began) => performance.now() - began).filter((age) => age < timeoutMillis);
  }

  /** They vouch for slow calls if the gateway is in doubt, or once this event loop is too slow to know that. */
  #tellVouchers(ages = this.#ages()): void {
    const now = performance.now();
    const inDoubt = this.#unleased || now - this.#heardAt > DOUBT_MS || now - this.#starvedAt < SILENCE_MS;
    const beginIn = Math.max(inDoubt ? 0 : this.#tickedAt + STARVED_MS - now, SLOW_CALL_MS - Math.max(0, ...ages));
    const endIn = ages.length ? this.lasting.timeoutMillis - Math.min(...ages) : 0;
    this.#vouchers?.follow({ beginIn, endIn, oldestGroup: this.#oldestGroup });
  }

  #onBatch(batch: Batch): void {
    this.#oldestGroup = batch.oldestGroup;
    this.#waiting.set(batch.id, batch);
    this.#beginNext();
  }

  /** One in a turn of the event loop. Calls that block it, one after another, would make all others' batches late. */
  #beginNext(): void {
    const batch: Batch | undefined = this.#waiting.values().next().value;
    if (!batch || this.#resting || this.#renewing.has(batch.id)) return;
    const deliveries = batch.deliveries.map(fromWire);
    const now = elapsedMillis();
    if (now >= Number(batch.beginByMillis)) {
      for (const { id, beginByMillis } of this.#waiting.values()) {
        if (now < Number(beginByMillis) || this.#renewing.has(id)) continue;
        this.#renewing.add(id);
        this.write({ renew: id });
      }
      return;
    }
    this.#waiting.delete(batch.id);
    this.#resting = true;
    const began = performance.now();
    this.#begin(batch, deliveries);
    const rest = (performance.now() - began) * REST_SHARE;
    const goOn = () => {
      this.#resting = false;
      this.#beginNext();
    };
    if (rest < 5) setImmediate(goOn);
    else setTimeout(() => setImmediate(goOn), rest);
  }

  #begin(batch: Batch, deliveries: Delivery[]): void {
    const began = performance.now();
    this.#tellVouchers([...this.#ages(), 0]); // First, since the handler may block at once.
    const outputs = new BatchOutputs(this.lasting.outputTopics, deliveries.length);
    const call = this.#call(deliveries, outputs.forHandler).then((outcome) => {
      const parts = outputs.close(batch.id);
      for (const part of outcome?.handled ? parts : []) this.write(part);
      this.write({ result: { batchId: batch.id, ...outcome } });
      this.#callEndedAt = performance.now();
      this.lasting.calls.delete(call);
      this.#tellVouchers();
    });
    this.lasting.calls.set(call, began);
  }

  async #call(deliveries: Delivery[], outputs: Outputs[]): Promise<ConsumeRequest["result"]> {
    try {
      await this.handler.call(undefined, deliveries, outputs);
      return { handled: {} };
    } catch (error) {
      this.gateways.logger.warn("braid: the handler failed:", error);
      const text = error instanceof Error ? `${error.name}: ${error.message}` : inspect(error);
      return { failed: { error: text.slice(0, 300).replace(/\p{Surrogate}/gu, "?"), poison: isPoison(error) } };
    }
  }
}

function isPoison(error: unknown, depth = 0): boolean {
  if (!(error instanceof Error) || depth === MOST_CAUSES) return false;
  return error instanceof PoisonMessageError || isPoison(error.cause, depth + 1);
}
