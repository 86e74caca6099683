import { inspect, types } from "node:util";
import { elapsedMillis } from "./clock.js";
import type { Cluster } from "./cluster.js";
import { Gateways, type Listener, parseBatch, type Stream } from "./gateways.js";
import type { Batch__Output as Batch } from "./generated/braid/v1/Batch.js";
import type { ConsumeRequest } from "./generated/braid/v1/ConsumeRequest.js";
import type { ConsumeResponse__Output as Response } from "./generated/braid/v1/ConsumeResponse.js";
import { fromWire } from "./messages.js";
import { type Delivery, PoisonMessageError } from "./types.js";

const SILENCE_MS = 2_000;
const MOST_CAUSES = 32;

/** Returning acknowledges the batch, and throwing has it retried. It must not block the event loop for 2 s. */
export type Handler = (batch: Delivery[]) => unknown;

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
}

/** One member of a group. Delivery is at least once, so make the handler idempotent by each ID. */
export class Worker {
  readonly #gateways: Gateways;
  readonly #join: ConsumeRequest["join"];
  readonly #handler: Handler;
  #membership?: Membership;
  #stopping = false;
  #failure?: TypeError;

  constructor(cluster: Cluster, topic: string, group: string, handler: Handler, options: WorkerOptions = {}) {
    const {
      name = "",
      start = "beginning",
      relaxed,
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
    this.#gateways = new Gateways(cluster);
    this.#join = { topic, group, workerName: name, startMillis, relaxed, ...limits };
    this.#handler = handler;
  }

  /**
   * Resolves after `stop`, which the signal also calls. It outlasts any outage, and rejects only with what a retry
   * cannot mend.
   */
  async run({ signal }: { signal?: AbortSignal } = {}): Promise<void> {
    const stop = () => this.stop();
    signal?.addEventListener("abort", stop);
    try {
      while (!this.#stopping && !signal?.aborted) {
        this.#membership = new Membership(this.#gateways, (batch) => this.#handle(batch));
        this.#membership.write({ join: this.#join });
        await this.#membership.ended();
        await this.#gateways.backOff();
      }
      if (this.#failure) throw this.#failure;
    } finally {
      signal?.removeEventListener("abort", stop);
    }
  }

  /** Finishes the batches under way, and hands this worker's share to others. */
  stop(): void {
    this.#stopping = true;
    this.#membership?.write({ leave: {} });
  }

  /** A generator returns before its body runs, so that must not acknowledge the batch. */
  async #handle(batch: Delivery[]): Promise<void> {
    if (!types.isGeneratorObject(await this.#handler.call(undefined, batch))) return;
    this.#failure = new TypeError("the handler returned without running: it must not be or return a generator");
    this.stop();
    throw this.#failure;
  }
}

/** One call of Consume. */
class Membership implements Listener<Response> {
  readonly #stream: Stream<ConsumeRequest>;
  readonly #calls = new Set<Promise<unknown>>();
  readonly #renewing = new Map<string, Batch>();
  readonly #parts: Buffer[] = [];
  #heardAt = performance.now();
  #wroteAt = performance.now();

  constructor(
    readonly gateways: Gateways,
    readonly handler: Handler,
  ) {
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

  /** Waits for the running calls too, or the next stream could bring the same sub-keys. */
  ended(): Promise<void> {
    return this.#stream.ended.finally(() => {
      this.#wroteAt = Infinity;
      return Promise.all(this.#calls);
    });
  }

  onResponse({ batch, part, renewal }: Response): void {
    this.#heardAt = performance.now();
    this.gateways.failures = 0;
    if (batch) {
      this.#begin(batch);
    } else if (part) {
      this.#parts.push(part.data);
      if (part.last) this.#begin(parseBatch(Buffer.concat(this.#parts.splice(0))));
    } else if (renewal) {
      const { batchId, beginByMillis } = renewal;
      const late = this.#renewing.get(batchId);
      this.#renewing.delete(batchId);
      if (late && beginByMillis) this.#begin({ ...late, beginByMillis });
    }
  }

  onTick(): void {
    if (performance.now() - this.#heardAt > SILENCE_MS) this.#stream.abandon("UNAVAILABLE", "the gateway is silent");
    else this.write({});
  }

  #begin(batch: Batch): void {
    const deliveries = batch.deliveries.map(fromWire);
    if (elapsedMillis() >= Number(batch.beginByMillis)) {
      this.#renewing.set(batch.id, batch);
      this.write({ renew: batch.id });
      return;
    }
    const call = this.#call(deliveries).then((outcome) => {
      this.write({ result: { batchId: batch.id, ...outcome } });
      this.#calls.delete(call);
    });
    this.#calls.add(call);
  }

  async #call(deliveries: Delivery[]): Promise<ConsumeRequest["result"]> {
    try {
      await this.handler.call(undefined, deliveries);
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
