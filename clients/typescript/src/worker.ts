import { EventEmitter } from "node:events";
import { status } from "@grpc/grpc-js";
import { backoff, BraidError, type Cluster, type Message } from "./cluster.js";

const SILENCE_MS = 2_000;

export interface Delivery {
  /** The same in every delivery of the message. */
  id: string;
  message: Required<Message>;
  lane: number;
  offset: number;
  timeMillis: number;
  attempt: number;
}

/** Returning acknowledges the batch, and throwing has it retried. It must not block the event loop for 2 s. */
export type Handler = (batch: Delivery[]) => Promise<void> | void;

/** See Join in braid.proto. */
export interface WorkerOptions {
  workerName?: string;
  maxBatch?: number;
  concurrency?: number;
  handlerTimeoutMillis?: number;
  bufferBytes?: number;
  startMillis?: number;
}

interface Batch {
  id: string;
  beginByMillis: string;
  deliveries: Delivery[];
}

/**
 * One member of a group. Delivery is at least once, so make the handler idempotent by each ID.
 * Emits "joined" on each new stream, and "handlerError" with whatever the handler throws.
 */
export class Worker extends EventEmitter {
  readonly #cluster: Cluster;
  readonly #join: object;
  readonly #handler: Handler;
  #write?: (request: object) => void;
  #stopping = false;
  #failures = 0;

  constructor(cluster: Cluster, topic: string, group: string, handler: Handler, options: WorkerOptions = {}) {
    super();
    this.#cluster = cluster;
    this.#join = { topic, group, ...options };
    this.#handler = handler;
  }

  /** Resolves after `stop`. It outlasts any outage, and rejects only with what a retry cannot mend. */
  async run(): Promise<void> {
    for (const address of this.#cluster.gateways()) {
      if (this.#stopping) return;
      const error = await this.#consume(address);
      if (error && !error.retriable) throw error;
      await backoff(++this.#failures);
    }
  }

  /** Finishes the batches under way, and hands this worker's share to the others. */
  stop(): void {
    this.#stopping = true;
    this.#write?.({ leave: {} });
  }

  async #consume(address: string): Promise<BraidError | undefined> {
    const calls = new Set<Promise<unknown>>();
    let heardAt = performance.now();
    let joined = false;
    const write = (request: object) => stream.write({ clockMillis: Math.floor(performance.now()), ...request });
    const onResponse = ({ batch }: { batch: Batch | null }) => {
      heardAt = performance.now();
      if (!joined) {
        joined = true;
        this.#failures = 0;
        this.emit("joined");
      }
      if (batch) {
        const call = this.#handle(batch).then((outcome) => {
          write({ result: { batchId: batch.id, ...outcome } });
          calls.delete(call);
        });
        calls.add(call);
      }
    };
    const onTick = () =>
      performance.now() - heardAt > SILENCE_MS
        ? stream.abandon(new BraidError(status.UNAVAILABLE, "the gateway is silent"))
        : write({});
    const stream = this.#cluster.open(address, "Consume", onResponse, onTick);
    this.#write = write;
    write({ join: this.#join });
    const error = await stream.ended;
    await Promise.all(calls); // Or the next stream could give it the same sub-keys.
    return error;
  }

  async #handle({ beginByMillis, deliveries }: Batch): Promise<object> {
    const batch = deliveries.map((it) => ({
      ...it,
      lane: Number(it.lane),
      offset: Number(it.offset),
      timeMillis: Number(it.timeMillis),
    }));
    if (performance.now() >= Number(beginByMillis)) return { expired: {} };
    try {
      await this.#handler(batch);
      return { handled: {} };
    } catch (error) {
      if (!this.emit("handlerError", error)) console.warn("braid: the handler failed, and will be retried:", error);
      return { error: String(error).slice(0, 500) };
    }
  }
}
