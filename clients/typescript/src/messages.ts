import { types } from "node:util";
import type { Delivery__Output } from "./generated/braid/v1/Delivery.js";
import type { Message__Output } from "./generated/braid/v1/Message.js";
import type { Delivery, Message } from "./types.js";

/** Checks a message, and copies it, so that a resend is the same whatever the caller does to it. */
export function toWire({ key, subKey, value, headers = {} }: Message): { message: Message__Output; bytes: number } {
  if (Symbol.iterator in headers) throw new TypeError("a message's headers must be a plain object");
  const keys = [textBytes(key, "key"), textBytes(subKey, "subKey")];
  const message = {
    key,
    subKey,
    value: copyOf(value, "value"),
    headers: Object.entries(headers).map(([name, value]) => ({ name, value: copyOf(value, "header's value") })),
  };
  let bytes = keys[0] + keys[1] + message.value.length;
  for (const it of message.headers) bytes += textBytes(it.name, "header's name") + it.value.length;
  if (bytes > 1 << 20 || message.headers.length > 128 || Math.max(...keys) > 1024) {
    throw new RangeError("a message may have 1 MiB, 128 headers, and 1,024 bytes in its key or sub-key");
  }
  return { message, bytes: bytes + 32 + 8 * message.headers.length };
}

function textBytes(text: string, field: string): number {
  if (typeof text !== "string" || /\p{Surrogate}/u.test(text)) {
    throw new TypeError(`a message's ${field} must be a string, with no half of a surrogate pair`);
  }
  return Buffer.byteLength(text);
}

function copyOf(value: Uint8Array | string, field: string): Buffer {
  if (typeof value === "string") {
    textBytes(value, field);
  } else if (!types.isUint8Array(value)) {
    throw new TypeError("a message's value and its headers' values must be Uint8Arrays or strings");
  }
  return Buffer.from(value);
}

export function fromWire(it: Delivery__Output): Delivery {
  const { key, subKey, value, headers } = it.message as Message__Output;
  return {
    id: it.id,
    message: { key, subKey, value, headers: Object.fromEntries(headers.map((each) => [each.name, each.value])) },
    lane: BigInt(it.lane),
    offset: Number(it.offset),
    timeMillis: Number(it.timeMillis),
    attempt: it.attempt,
    logTimeMillis: Number(it.logTimeMillis),
  };
}
