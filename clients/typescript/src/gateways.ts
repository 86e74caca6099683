import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { status } from "@grpc/grpc-js";
import { loadSync, type MessageTypeDefinition, type ServiceDefinition } from "@grpc/proto-loader";
import { Address } from "./address.js";
import { bufferOf, type CallEvent, callApart, callHere, credentialsOf, type Route } from "./calls.js";
import type { Cluster } from "./cluster.js";
import type { Batch__Output } from "./generated/braid/v1/Batch.js";
import { BraidError } from "./types.js";

const PROTO = fileURLToPath(new URL("braid.proto", import.meta.url));
const API = loadSync(PROTO, { longs: String, defaults: true });
const SERVICE = API["braid.v1.Braid"] as ServiceDefinition;
export const TICK_MS = 250;
const MOST_PROBES = 8;

/** Each stream dials afresh, and does not wait out the backoff of an earlier failure. */
const OPTIONS = {
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc-node.flow_control_window": 1 << 21,
};

/** gRPC reports a proxy's 404 as UNIMPLEMENTED, and a connection that breaks in any of the last three ways. */
const RETRIABLE = ["UNAVAILABLE", "UNIMPLEMENTED", "RESOURCE_EXHAUSTED", "CANCELLED", "INTERNAL", "UNKNOWN"];

/** One gateway may have an old copy of the rules, so these are believed only from several. */
const DENIALS = ["UNAUTHENTICATED", "PERMISSION_DENIED"];
const DENIALS_TO_BELIEVE = 3;

export const parseBatch = (API["braid.v1.Batch"] as MessageTypeDefinition<object, Batch__Output>).deserialize;

/** One call. Its listener hears nothing once it has ended. */
export interface Stream<Request> {
  write(request: Request, onWritten?: () => void): void;
  /** It will write no more. */
  end(): void;
  abandon(code: string, details: string): void;
  /** Rejects unless it ended well, or another gateway may do better. */
  ended: Promise<void>;
}

export interface Listener<Response> {
  onResponse(response: Response): void;
  onTick(): void;
}

/** The gateways that a client would take next, in a form that can go to another thread. */
export interface Order {
  addresses: { listed: string; resolved: string[] }[];
  turn: number;
  credentials?: string;
}

/** Takes each of a cluster's gateways in turn, in an order of its own. */
export class Gateways {
  /** In a row. A stream that works sets it to 0. */
  failures = 0;
  trouble = "no gateway has answered";
  readonly logger;
  readonly #folder?: string;
  #addresses: Address[];
  #turn = 0;
  readonly #deniers = new Set<string>();
  #hasMetSilence = false;

  constructor(readonly cluster: Cluster) {
    const { addresses, options } = cluster;
    const left = addresses.map((it) => new Address(it));
    this.#addresses = addresses.flatMap(() => left.splice(Math.floor(Math.random() * left.length), 1));
    this.#folder = options.credentials;
    this.logger = options.logger ?? console;
  }

  get count(): number {
    return this.#addresses.reduce((sum, it) => sum + Math.max(1, it.resolved.length), 0);
  }

  get order(): Order {
    const addresses = this.#addresses.map(({ listed, resolved }) => ({ listed, resolved }));
    return { addresses, turn: this.#turn, credentials: this.#folder };
  }

  /** One that goes on in another's order, and logs nothing. */
  static of({ addresses, turn, credentials }: Order): Gateways {
    const other = new Gateways({ addresses: [], options: { credentials, logger: { warn() {} } } });
    other.#addresses = addresses.map(({ listed, resolved }) => Object.assign(new Address(listed), { resolved }));
    other.#turn = turn;
    return other;
  }

  /** Another sequence, which skips so many of the gateways that this one would take next. */
  ahead(turns: number): Gateways {
    const other = new Gateways(this.cluster);
    other.#addresses = this.#addresses;
    other.#turn = this.#turn + turns;
    return other;
  }

  open<Request extends object, Response>(method: string, listener: Listener<Response>): Stream<Request> {
    const { address, options } = this.#target(this.#turn++);
    const { path, requestSerialize, responseDeserialize } = SERVICE[method];
    const route: Route = { address, options: { ...OPTIONS, ...options }, path };
    try {
      route.tls = this.#tls();
      route.authorization = this.#authorization();
      credentialsOf(route);
    } catch (error) {
      // A renewal replaces the files one by one, so they may be right at the next try.
      const reason = new BraidError("UNAVAILABLE", `cannot use the credentials in ${this.#folder}: ${error}`);
      return { write() {}, end() {}, abandon() {}, ended: sleep(0).then(() => this.#onEnded(address, reason, false)) };
    }
    let open = true;
    let hasStatus = false;
    const onEvent = (event: CallEvent) => {
      if (!open) return;
      if ("code" in event) {
        hasStatus = true;
        abandon(status[event.code], event.details);
        return;
      }
      let response: Response;
      try {
        response = responseDeserialize(bufferOf(event)) as Response;
      } catch (error) {
        abandon("INTERNAL", `a response is malformed: ${error}`);
        return;
      }
      listener.onResponse(response);
    };
    const onNoThread = (error: unknown) => this.logger.warn("braid: workers' heartbeats have no thread:", error);
    const call = method === "Consume" ? callApart(route, onEvent, onNoThread) : callHere(route, onEvent);
    // After the sockets are read, so that a blocked event loop is not taken for a silent gateway.
    const ticks = setInterval(() => setImmediate(() => open && listener.onTick()), TICK_MS);
    let abandon = (_code: string, _details: string) => {};
    const ended = new Promise<BraidError>((resolve) => {
      abandon = (code, details) => {
        open = false;
        clearInterval(ticks);
        resolve(new BraidError(code, details));
        call.cancel();
      };
    });
    return {
      write: (request, onWritten) => open && call.write(requestSerialize(request), () => open && onWritten?.()),
      end: () => call.end(),
      abandon,
      ended: ended.then((reason) => this.#onEnded(address, reason, !hasStatus)),
    };
  }

  #target(turn: number) {
    return this.#addresses[turn % this.#addresses.length].target(Math.floor(turn / this.#addresses.length));
  }

  #believesDenial(address: string): boolean {
    const count = (among?: Set<string>) => this.#addresses.reduce((sum, it) => sum + it.gateways(among), 0);
    return count(this.#deniers.add(address)) >= Math.min(DENIALS_TO_BELIEVE, count());
  }

  #onEnded(address: string, reason: BraidError, wasSilent: boolean): void {
    if (reason.code === "OK") return;
    if (!this.failures) this.#deniers.clear();
    this.#hasMetSilence = wasSilent || (this.#hasMetSilence && this.failures > 0);
    const isFinal = DENIALS.includes(reason.code) ? this.#believesDenial(address) : !RETRIABLE.includes(reason.code);
    if (isFinal) throw reason;
    this.trouble = `${address}: ${reason.message}`;
    if (++this.failures > 1 && Number.isInteger(Math.log2(this.failures))) {
      this.logger.warn("braid: trying the next gateway, after", this.trouble);
    }
  }

  /** No wait after the first failure, since the next gateway is probably well. */
  async backOff(): Promise<void> {
    await sleep(Math.random() * Math.min(1000, 50 * Math.max(0, this.failures - 1)));
    const isFirstRound = this.failures > 0 && this.failures < this.count - 1; // Later, a slow one must get its turn.
    if (this.#hasMetSilence && isFirstRound) await this.#skipToFirstThatAnswers();
  }

  /** A whole zone may be silent. Each tick makes an empty call on one more gateway, and the rest stay open. */
  async #skipToFirstThatAnswers(): Promise<void> {
    const probes: Stream<object>[] = [];
    const answers: Promise<number>[] = [];
    let skipped: number | undefined;
    for (let turns = 0; skipped === undefined && turns < Math.min(MOST_PROBES, this.count - 1); turns++) {
      const other = this.ahead(turns);
      const probe = other.open("Produce", { onResponse() {}, onTick() {} });
      probe.end();
      probes.push(probe);
      answers.push(new Promise((resolve) => probe.ended.then(() => other.failures || resolve(turns)).catch(() => {})));
      skipped = await Promise.race([...answers, sleep(TICK_MS, undefined)]);
    }
    for (const probe of probes) probe.abandon("OK", "");
    this.#turn += skipped ?? 0;
  }

  #tls() {
    if (this.#folder === undefined) return undefined;
    const authority = readFileSync(join(this.#folder, "ca.crt"));
    const [key, certificate] = [this.#read("tls.key"), this.#read("tls.crt")];
    if ([key, certificate ?? this.#read("token")].some((it) => it?.length === 0)) throw new Error("a file is empty");
    return [authority, key, certificate];
  }

  /** A token is read as editors and shells save it: perhaps with a byte order mark, or in UTF-16. */
  #authorization(): string | undefined {
    const token = this.#read("token");
    return token ? `Bearer ${token.toString(token[0] === 0xff ? "utf16le" : "utf8").trim()}` : undefined;
  }

  #read(name: string): Buffer | null {
    const file = this.#folder !== undefined && join(this.#folder, name);
    return file && existsSync(file) ? readFileSync(file) : null;
  }
}
