// ShippedClientsTest runs these, with a cluster and its topics.
import assert from "node:assert/strict";
import { test } from "node:test";
import { status } from "@grpc/grpc-js";
import { BraidError, Cluster, Producer, SendError, Worker } from "../src/index.js";

const cluster = new Cluster(process.env.GATEWAYS!, { credentials: process.env.CREDENTIALS });
const message = (text: string) => ({ key: "merchant", subKey: "order", value: Buffer.from(text) });
const failsWith = (code: status) => (error: SendError) => (error.cause as BraidError).code === code;

test("a named producer's replay stores nothing twice, and a reused number is refused", async () => {
  const big = 2n ** 62n + 1n;
  const first = new Producer(cluster, "ts-named", { name: "outbox" });
  const receipt = await first.send(message("a"), big);
  first.abort();

  const second = new Producer(cluster, "ts-named", { name: "outbox" });
  assert.ok(receipt.id.endsWith(`-${big}`) && !receipt.duplicate);
  assert.deepEqual(await second.send(message("a"), big), { id: receipt.id, duplicate: true });
  await second.close();

  const third = new Producer(cluster, "ts-named", { name: "outbox" });
  await assert.rejects(third.send(message("b"), big), failsWith(status.ALREADY_EXISTS));
});

test("a failed send stops the producer, and says that it was not written", async () => {
  const lost = new Producer(cluster, "nowhere");
  await assert.rejects(lost.send(message("a")), failsWith(status.NOT_FOUND));

  const producer = new Producer(cluster, "ts-named");
  const largest = producer.send(message("x".repeat((1 << 20) - 13)));
  await assert.rejects(producer.send(message("x".repeat(1 << 20))), { maybeWritten: false });
  await assert.rejects(producer.send(message("after the gap")), { maybeWritten: false });
  await largest;
  await assert.rejects(producer.close(), SendError);
});

test("a worker gets a sub-key in order, past a failure, and stops when asked", async () => {
  const sent = Array.from({ length: 3000 }, (_, i) => String(i));
  const producer = new Producer(cluster, "ts-worker", { bufferBytes: 20_000 });
  for (const text of sent) {
    await producer.drain();
    void producer.send({ ...message(text), headers: { copy: Buffer.from(text) } });
  }
  await producer.close();

  const handled = new Set<string>();
  let failures = 0;
  const worker = new Worker(cluster, "ts-worker", "ledger", (batch) => {
    const texts = batch.map(({ message }) => message.value.toString());
    if (texts.includes("1500") && failures++ < 3) throw new Error("the database is down");
    batch.forEach(({ message }) => handled.add(message.headers.copy.toString()));
    if (handled.size === sent.length) worker.stop();
  });
  await worker.on("handlerError", () => {}).run();
  assert.deepEqual([...handled], sent);
  assert.ok(failures > 3);

  await assert.rejects(new Worker(cluster, "nowhere", "ledger", () => {}).run(), { code: status.NOT_FOUND });
});

test("a batch that has outlived its lease is not handled", async () => {
  // The first call blocks the event loop, with a second batch on its way, until the leases have ended.
  const producer = new Producer(cluster, "ts-named");
  const ids = await Promise.all(["one", "two"].map((subKey) => producer.send({ ...message("late"), subKey })));
  await producer.close();
  const callsOfStream: number[] = [];
  const handled = new Set<string>();
  let blocked = false;
  const worker = new Worker(
    cluster,
    "ts-named",
    "frozen",
    ([{ id }]) => {
      callsOfStream[callsOfStream.length - 1]++;
      if (!blocked) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000);
      blocked = true;
      if (ids.every(({ id: wanted }) => handled.add(id).has(wanted))) worker.stop();
    },
    { maxBatch: 1, concurrency: 4 },
  );
  await worker.on("joined", () => callsOfStream.push(0)).run();
  assert.equal(callsOfStream.find((calls) => calls > 0), 1);
});
