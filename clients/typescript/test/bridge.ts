// Lets the workload runner drive this client over standard input and output: see BridgedClients.java.
import { createInterface } from "node:readline";
import { Cluster, Producer, Worker, type Delivery } from "../src/index.js";

const [addresses, topic, credentials] = process.argv.slice(2);
const cluster = new Cluster(addresses, { credentials });
const producers = new Map<number, { producer: Producer; number?: number }>();
const calls = new Map<number, () => void>();
let lastCall = 0;

const emit = (event: object) => console.log(JSON.stringify(event));

const commands: Record<string, (fields: any) => void> = {
  producer({ ref, name }) {
    producers.set(ref, { producer: new Producer(cluster, topic, { name: name ?? undefined }), number: name ? 1 : undefined });
  },
  send({ ref, producer, key, subKey, value }) {
    const sender = producers.get(producer)!;
    sender.producer.send({ key, subKey, value: Buffer.from(value, "base64") }, (sender.number &&= sender.number + 3)).then(
      ({ id }) => emit({ event: "acked", ref, id }),
      ({ maybeWritten }) => emit({ event: "failed", ref, maybeWritten }),
    );
  },
  abort: ({ ref }) => producers.get(ref)!.producer.abort(),
  worker({ ref, group, name, maxBatch, concurrency }) {
    const handle = (batch: Delivery[]) =>
      new Promise<void>((resolve) => {
        calls.set(++lastCall, resolve);
        const deliveries = batch.map(({ id, message: { key, subKey, value }, lane, offset }) => {
          return { id, key, subKey, value: Buffer.from(value).toString("base64"), lane, offset };
        });
        emit({ event: "batch", ref, call: lastCall, deliveries });
      });
    const worker = new Worker(cluster, topic, group, handle, { workerName: name, maxBatch, concurrency });
    void worker.once("joined", () => emit({ event: "joined", ref })).run();
  },
  handled({ call }) {
    calls.get(call)!();
    calls.delete(call);
  },
};

emit({ event: "started" });
for await (const line of createInterface({ input: process.stdin })) {
  const fields = JSON.parse(line);
  commands[fields.command](fields);
}
process.exit(0);
