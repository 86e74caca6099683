// An outside client of testing/check. usage: outside.js GATEWAYS TOPIC plain|named|GROUP
import { createInterface } from "node:readline";
import { Cluster, type Delivery, NamedProducer, Producer, Worker } from "braid-client";

const [gateways, topic, role] = process.argv.slice(2);
const cluster = new Cluster(gateways, { credentials: process.env.BRAID_CREDENTIALS });
const lines = createInterface(process.stdin).on("close", () => process.exit());
const calls = new Map<string, (outcome: string) => void>();
let lastCall = 0;

function word({ id, message, lane, offset, timeMillis, logTimeMillis }: Delivery): string {
  const content = [message.key, message.subKey, message.headers.h0.toString("hex"), message.value.toString("hex")];
  return [id, ...content, lane, offset, timeMillis, logTimeMillis].join();
}

async function handle(batch: Delivery[]): Promise<void> {
  const call = String(++lastCall);
  console.log(call, ...batch.map(word));
  const outcome = await new Promise((resolve) => calls.set(call, resolve));
  calls.delete(call);
  if (outcome !== "ok") throw new Error("a handler fails on purpose");
}

console.log("ready");
if (role === "plain" || role === "named") {
  const producer = role === "named" ? new NamedProducer(cluster, topic, "typescript") : new Producer(cluster, topic);
  lines.on("line", (line) => {
    const [number, key, subKey, header, value] = line.split(" ");
    const message = { key, subKey, value: Buffer.from(value, "hex"), headers: { h0: Buffer.from(header, "hex") } };
    (producer instanceof Producer ? producer.send(message) : producer.send(BigInt(number), message)).then(
      ({ id }) => console.log(number, "saved", id),
      (error) => console.log(number, "unknown ?", JSON.stringify(String(error))),
    );
  });
} else {
  lines.on("line", (line) => calls.get(line.split(" ")[0])?.(line.split(" ")[1]));
  await new Worker(cluster, topic, role, handle, { concurrency: 4 }).run();
}
