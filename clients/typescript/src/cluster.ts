import { existsSync } from "node:fs";
import { join } from "node:path";

const ADDRESS = /^(\[[^\]]+\]|[\w.-]+):\d{1,5}$/;

export interface ClusterOptions {
  /**
   * A folder from `braid credentials`: ca.crt, with either tls.crt and tls.key, or token. It is read again for each
   * connection.
   */
  credentials?: string;
  /** Hears of failures that will be retried: a handler's, and those of one gateway after another. Default: console. */
  logger?: { warn(message: string, error: unknown): void };
}

/** Where the gateways are, and who the caller is. It holds no connection. */
export class Cluster {
  readonly addresses: readonly string[];

  /** @param addresses "host:port,host:port", of gRPC ports */
  constructor(
    addresses: string,
    readonly options: Readonly<ClusterOptions> = {},
  ) {
    this.addresses = addresses.split(/[\s,]+/).filter(Boolean);
    if (!this.addresses.length || !this.addresses.every((it) => ADDRESS.test(it))) {
      throw new TypeError(`"${addresses}" is not a list of addresses, such as "one:9400,two:9400"`);
    }
    if (options.credentials !== undefined && !existsSync(join(options.credentials, "ca.crt"))) {
      throw new TypeError(`there is no ca.crt in "${options.credentials}"`);
    }
  }
}
