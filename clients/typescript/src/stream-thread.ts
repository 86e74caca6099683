// The thread that carries workers' streams, and keeps their workers alive while the main event loop is slow.
import { type MessagePort, parentPort } from "node:worker_threads";
import { bufferOf, callHere, type Route } from "./calls.js";
import { NO_PLAN, type Opening, Vouchers } from "./vouchers.js";

/** Longer than the time between a worker's own heartbeats. */
const QUIET_MS = 500;

/** A worker may take four turns of its loop to write, of up to 2 s each. After that it is stuck. */
const MOST_IN_A_ROW = (4 * 2_000) / QUIET_MS;

/** Its clock reads 0, so a batch that follows it is renewed before it is handled. */
const HEARTBEAT = Buffer.alloc(0);

parentPort?.on("message", (it: ({ route: Route } | Opening) & { port: MessagePort }) =>
  "route" in it ? carry(it.route, it.port) : vouch(it, it.port),
);

function vouch(opening: Opening, port: MessagePort): void {
  const vouchers = new Vouchers(opening);
  port.on("message", (plan) => vouchers.follow(plan));
  port.on("close", () => vouchers.follow(NO_PLAN));
}

function carry(route: Route, port: MessagePort): void {
  const call = callHere(route, (event) => port.postMessage(event));
  let left = 0; // None may come before the join.
  const quiet = setInterval(() => left-- > 0 && call.write(HEARTBEAT), QUIET_MS);
  port.on("message", (request: Uint8Array) => {
    call.write(bufferOf(request));
    left = MOST_IN_A_ROW;
    quiet.refresh();
  });
  port.on("close", () => {
    clearInterval(quiet);
    call.cancel();
  });
}
