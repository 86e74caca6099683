import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Client, credentials, Metadata, status, type StatusObject } from "@grpc/grpc-js";
import { loadSync, type ServiceDefinition } from "@grpc/proto-loader";

const PROTO = fileURLToPath(new URL("braid.proto", import.meta.url));
const SERVICE = loadSync(PROTO, { longs: String, defaults: true })["braid.v1.Braid"] as ServiceDefinition;
const TICK_MS = 250;

/** Each stream dials afresh, and does not wait out the backoff of an earlier failure. */
const OPTIONS = { "grpc.max_receive_message_length": -1, "grpc.use_local_subchannel_pool": 1 };

/** gRPC reports a connection that breaks under a stream in any of the last three ways. */
const RETRIABLE = [status.UNAVAILABLE, status.RESOURCE_EXHAUSTED, status.CANCELLED, status.INTERNAL, status.UNKNOWN];

/** Order is kept for each key and sub-key. */
export interface Message {
  key: string;
  subKey: string;
  headers?: Record<string, Uint8Array>;
  value: Uint8Array;
}

/** A stream has ended. `code` is its status, which braid.proto explains. */
export class BraidError extends Error {
  constructor(
    readonly code: status,
    details: string,
  ) {
    super(`${status[code]}: ${details}`);
  }

  get retriable(): boolean {
    return RETRIABLE.includes(this.code);
  }
}

/** One call. Its callbacks are never called once it has ended. */
export interface Stream {
  write(request: object, onWritten?: () => void): void;
  abandon(reason: BraidError): void;
  /** Why it ended, unless that was with OK. */
  ended: Promise<BraidError | undefined>;
}

/** Where the gateways are, and who the caller is. */
export class Cluster {
  readonly #addresses: string[];
  readonly #folder?: string;

  /**
   * @param addresses "host:port,host:port"
   * @param options.credentials a folder from `braid credentials`: ca.crt, with either tls.crt and
   *   tls.key, or token. It is read again for each stream.
   */
  constructor(addresses: string, options: { credentials?: string } = {}) {
    this.#addresses = addresses.split(",").map((address) => address.trim());
    this.#folder = options.credentials;
  }

  /** @internal Each address in turn for ever, in an order of the caller's own. */
  *gateways(): Generator<string> {
    const left = [...this.#addresses];
    const order = this.#addresses.flatMap(() => left.splice(Math.floor(Math.random() * left.length), 1));
    for (;;) yield* order;
  }

  /** @internal */
  open<R>(address: string, method: string, onResponse: (response: R) => void, onTick: () => void): Stream {
    const tls = this.#folder
      ? credentials.createSsl(readFileSync(join(this.#folder, "ca.crt")), this.#read("tls.key"), this.#read("tls.crt"))
      : credentials.createInsecure();
    const metadata = new Metadata();
    const token = this.#read("token");
    if (token) metadata.set("authorization", `Bearer ${token.toString().trim()}`);

    const client = new Client(address, tls, OPTIONS);
    const { path, requestSerialize, responseDeserialize } = SERVICE[method];
    const call = client.makeBidiStreamRequest(path, requestSerialize, responseDeserialize, metadata);
    const ticks = setInterval(onTick, TICK_MS);
    let open = true;
    let end!: (reason?: BraidError) => void;
    const ended = new Promise<BraidError | undefined>((resolve) => {
      end = (reason) => {
        open = false;
        clearInterval(ticks);
        call.cancel();
        client.close();
        resolve(reason);
      };
    });
    call.on("data", (response: R) => open && onResponse(response));
    call.on("error", () => {}); // The status follows.
    call.on("status", ({ code, details }: StatusObject) => {
      if (open) end(code === status.OK ? undefined : new BraidError(code, details));
    });
    return {
      write: (request, onWritten) => void (open && call.write(request, () => open && onWritten?.())),
      abandon: (reason) => void (open && end(reason)),
      ended,
    };
  }

  #read(name: string): Buffer | null {
    const file = this.#folder && join(this.#folder, name);
    return file && existsSync(file) ? readFileSync(file) : null;
  }
}

/** No wait after the first failure, since the next gateway is probably well. */
export function backoff(failures: number): Promise<void> {
  return sleep(Math.random() * Math.min(1000, 50 * (failures - 1)));
}
