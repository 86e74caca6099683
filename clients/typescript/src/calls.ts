import { MessageChannel, type MessagePort, Worker as Thread } from "node:worker_threads";
import { type ChannelCredentials, type ChannelOptions, Client, credentials, Metadata, status } from "@grpc/grpc-js";

/** All that a call needs, in a form that can go to another thread. */
export interface Route {
  address: string;
  options: ChannelOptions;
  path: string;
  /** The authority, the key and the certificate. */
  tls?: (Uint8Array | null)[];
  authorization?: string;
}

/** A call whose messages are bytes. */
export interface RawCall {
  write(request: Buffer, onWritten?: () => void): void;
  end(): void;
  cancel(): void;
}

export type CallEvent = Uint8Array | { code: status; details: string };

export function bufferOf(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength);
}

/** Throws if they are unusable. */
export function credentialsOf({ tls, authorization }: Route): [ChannelCredentials, Metadata] {
  const metadata = new Metadata();
  if (authorization) metadata.set("authorization", authorization);
  if (!tls) return [credentials.createInsecure(), metadata];
  const [authority, key, certificate] = tls.map((it) => it && bufferOf(it));
  return [credentials.createSsl(authority, key, certificate), metadata];
}

export function callHere(route: Route, onEvent: (event: CallEvent) => void): RawCall {
  const [tls, metadata] = credentialsOf(route);
  const client = new Client(route.address, tls, route.options);
  const call = client.makeBidiStreamRequest(route.path, bufferOf, bufferOf, metadata);
  call.on("data", onEvent);
  call.on("error", () => {}); // The status follows.
  call.on("status", ({ code, details }) => setImmediate(onEvent, { code, details })); // Behind the data.
  return {
    write: (request, onWritten) => call.write(request, onWritten),
    end: () => call.end(),
    cancel() {
      call.cancel();
      client.close();
    },
  };
}

/** One for the whole process. It is null if it cannot run, as where threads are forbidden. */
let thread: Thread | null | undefined;

/**
 * Makes a worker's call on a thread that keeps it alive. On this one, a heartbeat would take several turns of the
 * event loop, and a handler may block in each.
 */
export function callApart(route: Route, onEvent: (event: CallEvent) => void, onNoThread: (error: unknown) => void) {
  if (thread === undefined) startThread(onNoThread);
  const port = portApart({ route });
  if (!port) return callHere(route, onEvent);
  // Node drains a port without turning the event loop, so handlers must not run from its events.
  const handOn = (event: CallEvent) => setImmediate(onEvent, event);
  port.on("message", handOn);
  port.on("close", () => handOn({ code: status.UNAVAILABLE, details: "the stream's thread has ended" }));
  const call: RawCall = {
    write: (request) => port.postMessage(Uint8Array.from(request)), // Or its whole pool would be copied.
    end: () => port.close(),
    cancel: () => port.close(),
  };
  return call;
}

/** A port to which the thread listens, with this message about it; or none if there is no thread. */
export function portApart(message: object): MessagePort | undefined {
  if (!thread) return undefined;
  const { port1, port2 } = new MessageChannel();
  thread.postMessage({ ...message, port: port2 }, [port2]);
  return port1;
}

function startThread(onNoThread: (error: unknown) => void): void {
  const onError = (error: unknown) => {
    thread = null;
    onNoThread(error);
  };
  try {
    thread = new Thread(new URL("stream-thread.js", import.meta.url), { execArgv: [] });
    thread.on("error", onError).unref();
  } catch (error) {
    onError(error);
  }
}
