import { portApart } from "./calls.js";
import { Gateways, type Order, type Stream, TICK_MS } from "./gateways.js";
import type { VouchRequest } from "./generated/braid/v1/VouchRequest.js";

/** At once, since there is no time to try them in turn. Even one address may be a balancer's. */
const VOUCHERS = 2;

const SILENT_TICKS = 2_000 / TICK_MS;

/** A stream lingers for its worker's next call, since a new one has its gateway dial every node. */
const LINGERING_TICKS = 1_500 / TICK_MS;

/** Whom to vouch for, and where. */
export interface Opening {
  order: Order;
  request: VouchRequest;
}

/** When to vouch, in milliseconds from now, unless another plan comes first. */
export interface Plan {
  beginIn: number;
  endIn: number;
  oldestGroup: number;
}

export const NO_PLAN: Plan = { beginIn: 0, endIn: 0, oldestGroup: 0 };

/**
 * Has gateways vouch for the worker of one call of Consume, so that its calls keep their messages when its own gateway
 * fails. It runs on the streams' thread, where no handler can block it.
 */
export class Vouchers {
  readonly #gateways: Gateways;
  readonly #request: VouchRequest;
  readonly #running = new Set<number>();
  #timer?: NodeJS.Timeout;
  #hasBegun = false;
  #endAt = 0;

  constructor({ order, request }: Opening) {
    this.#gateways = Gateways.of(order);
    this.#request = { ...request };
  }

  follow({ beginIn, endIn, oldestGroup }: Plan): void {
    clearTimeout(this.#timer);
    this.#request.oldestGroup = oldestGroup;
    this.#endAt = performance.now() + endIn;
    this.#hasBegun = false;
    if (beginIn <= 0) this.#begin();
    else if (beginIn < endIn) this.#timer = setTimeout(() => this.#begin(), beginIn);
  }

  get #isWanted(): boolean {
    return this.#hasBegun && performance.now() < this.#endAt;
  }

  #begin(): void {
    this.#hasBegun = true;
    for (let turns = 0; this.#isWanted && turns < VOUCHERS; turns++) {
      if (!this.#running.has(turns)) void this.#vouch(turns);
    }
  }

  /** Calls Vouch, on one gateway after another. */
  async #vouch(turns: number): Promise<void> {
    const gateways = this.#gateways.ahead(turns);
    this.#running.add(turns);
    while (this.#isWanted) {
      let [unanswered, idle] = [0, 0];
      const onTick = () => {
        if (unanswered >= SILENT_TICKS) {
          stream.abandon("UNAVAILABLE", "the gateway is silent");
        } else if (this.#isWanted) {
          [unanswered, idle] = [unanswered + 1, 0];
          stream.write(this.#request);
        } else if (++idle > LINGERING_TICKS) {
          stream.abandon("OK", "");
        }
      };
      const onResponse = () => {
        unanswered = gateways.failures = 0;
      };
      const stream: Stream<VouchRequest> = gateways.open("Vouch", { onResponse, onTick });
      onTick();
      // Whatever one gateway says, the next may do better: this one may be of an older release.
      await stream.ended.catch(() => gateways.failures++);
      if (this.#isWanted) await gateways.backOff();
    }
    this.#running.delete(turns);
  }
}

/** Starts them on the streams' thread, or on this one if there is no other. */
export function startVouchers(opening: Opening): { follow(plan: Plan): void; close(): void } {
  const port = portApart(opening);
  if (port) return { follow: (plan) => port.postMessage(plan), close: () => port.close() };
  const here = new Vouchers(opening);
  return { follow: (plan) => here.follow(plan), close: () => here.follow(NO_PLAN) };
}
