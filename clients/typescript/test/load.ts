// TypeScript's part of bench/gateway. usage: load.js GATEWAYS TOPIC BYTES RATE COUNT
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, type Message, Producer, Worker } from "braid-client";

const [cluster, topic] = [new Cluster(process.argv[2]), process.argv[3]];
const [size, rate, count] = process.argv.slice(4).map(Number);
const [saved, delivered] = [new Map<number, number>(), new Map<number, number>()];

function message(index: number): Message {
  const value = Buffer.alloc(size);
  value.writeInt32BE(index);
  return { key: `merchant-${index % 100}`, subKey: `order-${index}`, value };
}

function percentiles(times: Map<number, number>): string {
  const timed = [...times].filter(([index]) => index >= count / 5 && index < count);
  const millis = timed.map(([index, at]) => at - begin - (1000 * index) / rate).sort((a, b) => a - b);
  return [0.5, 0.99].map((part) => millis[Math.floor(millis.length * part)].toFixed(1)).join(" ");
}

const worker = new Worker(cluster, topic, "ledger", (batch) => {
  for (const it of batch) delivered.set(it.message.value.readInt32BE(), performance.now());
  if (delivered.size > count) worker.stop();
});
const working = worker.run();
const producer = new Producer(cluster, topic);
await producer.send(message(count));
while (!delivered.size) await sleep(1);
const begin = performance.now();
for (let index = 0; index < count; index++) {
  while (performance.now() - begin < (1000 * index) / rate) await sleep(1);
  producer.send(message(index)).then(() => saved.set(index, performance.now()));
  await producer.drain();
}
await Promise.all([producer.close(), working]);
console.log(`${percentiles(saved)}, ${percentiles(delivered)}`);
