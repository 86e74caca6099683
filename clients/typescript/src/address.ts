import { lookup } from "node:dns/promises";

/** A listed address, whose name may stand for several gateways. */
export class Address {
  resolved: string[] = [];
  readonly #host: string;
  readonly #port: string;
  #resolving = false;

  constructor(readonly listed: string) {
    const colon = listed.lastIndexOf(":");
    this.#host = listed.slice(0, colon);
    this.#port = listed.slice(colon + 1);
  }

  /**
   * The first round leaves a name to gRPC, which takes its first address. Later rounds take the name's others. It goes
   * by the last look-up, so that a slow resolver holds up no other name.
   */
  target(rounds: number): { address: string; options?: object } {
    if (!this.#resolving) void this.#resolve();
    const known = this.resolved;
    const turn = rounds % (known.length + 1);
    if (known.length < 2 || turn === 0) return { address: this.listed };
    return { address: known[turn % known.length], options: { "grpc.ssl_target_name_override": this.#host } };
  }

  /** How many it stands for, at the least: one gateway may have the name, and an address of each family. */
  gateways(among?: Set<string>): number {
    const known = this.resolved.filter((it) => among?.has(it) ?? true);
    const sixes = known.filter((it) => it.startsWith("[")).length;
    return Math.max(sixes, known.length - sixes, Number(among?.has(this.listed) ?? true));
  }

  async #resolve(): Promise<void> {
    this.#resolving = true;
    const found = await lookup(this.#host, { all: true }).then(
      (all) => all.map(({ address, family }) => `${family === 6 ? `[${address}]` : address}:${this.#port}`),
      () => this.resolved,
    );
    this.resolved = [...new Set([...this.resolved, ...found])].filter((it) => found.includes(it)); // In a steady order.
    this.#resolving = false;
  }
}
