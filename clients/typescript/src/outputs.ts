import type { ConsumeRequest } from "./generated/braid/v1/ConsumeRequest.js";
import type { Message__Output } from "./generated/braid/v1/Message.js";
import { toWire } from "./messages.js";
import type { Outputs } from "./types.js";

const MOST_OUTPUTS = 1024;
const MOST_BYTES = (1 << 20) + 2048;
const PART_BYTES = 32 << 10;

interface Output {
  input: number;
  topic: string;
  message: Message__Output;
}

/** What one call forwards. */
export class BatchOutputs {
  /** One for each message of the batch. */
  readonly forHandler: Outputs[];
  readonly #parts: { outputs: Output[]; bytes: number }[] = [];
  #closed = false;

  constructor(
    readonly topics: readonly string[],
    size: number,
  ) {
    this.forHandler = Array.from({ length: topics.length ? size : 0 }, (_, input) => this.#outputsOf(input));
  }

  #outputsOf(input: number): Outputs {
    let count = 0;
    let total = 0;
    return {
      forward: (topic, given) => {
        if (this.#closed) throw new Error("the call has ended, so it can forward nothing more");
        if (!this.topics.includes(topic)) {
          throw new RangeError(`this worker forwards to [${this.topics.join(", ")}], and not to ${topic}`);
        }
        const { message, bytes } = toWire(given);
        if (count === MOST_OUTPUTS || total + bytes + 16 > MOST_BYTES) {
          throw new RangeError("one message may have 1,024 outputs, of 1 MiB in all");
        }
        count++;
        total += bytes + 16;
        this.#add({ input, topic, message }, bytes + topic.length);
      },
    };
  }

  /** In small parts, so that a slow link is not taken for a silent one. */
  #add(output: Output, bytes: number): void {
    const last = this.#parts.at(-1);
    if (last && last.bytes + bytes <= PART_BYTES) {
      last.outputs.push(output);
      last.bytes += bytes;
    } else {
      this.#parts.push({ outputs: [output], bytes });
    }
  }

  /** The call has ended. If it succeeded, these go before its result. */
  close(batchId: string): ConsumeRequest[] {
    this.#closed = true;
    return this.#parts.map(({ outputs }) => ({ outputs: { batchId, outputs } }));
  }
}
