// The TypeScript package's client in bench/interfaces/run, which describes the arguments.
import { readFileSync } from "node:fs";
import { Cluster, Producer, Worker } from "braid-client";

const [mode, gateways, topic, count, group] = process.argv.slice(2);
if (mode === "send") {
  const filler = readFileSync("filler");
  const producer = new Producer(new Cluster(gateways), topic);
  for (const line of readFileSync("plan", "utf8").split("\n", Number(count))) {
    const [key, subKey, number] = line.split(" ");
    const value = Buffer.from(filler);
    value.write(number);
    producer.send({ key, subKey, value });
    await producer.drain();
  }
  await producer.close();
} else {
  const seen = [];
  const worker = new Worker(new Cluster(gateways), topic, group, (batch) => {
    for (const { message } of batch) seen.push(`${message.value.toString("utf8", 0, 8)} ${message.value.length}`);
    if (seen.length >= Number(count)) worker.stop();
  });
  await worker.run();
  console.log(seen.join("\n"));
}
