// The installed package against real nodes, which clients/test starts.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import dns from "node:dns/promises";
import { once } from "node:events";
import { cpSync } from "node:fs";
import { connect as connectHttp2, createServer as createHttp2Server, type ServerHttp2Stream } from "node:http2";
import { syncBuiltinESMExports } from "node:module";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { pipeline } from "node:stream/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Cluster,
  type Delivery,
  NamedProducer,
  NumberConflictError,
  type Outputs,
  PoisonMessageError,
  Producer,
  SendError,
  UnprovedError,
  Worker,
} from "braid-client";

const { GATEWAY = "", SECURE_GATEWAY = "", BRAID = "" } = process.env;
const CLUSTER = new Cluster(GATEWAY, { logger: { warn() {} } });
const PAYMENT = { key: "merchant", subKey: "order", value: "1" };

function newTopic(name: string): string {
  execFileSync(BRAID, ["topic", "create", name, "--lanes", "2"]);
  return name;
}

async function read(topic: string, count: number, cluster = CLUSTER): Promise<Delivery[]> {
  const got: Delivery[] = [];
  const worker: Worker = new Worker(cluster, topic, "reader", (batch) => got.push(...batch) >= count && worker.stop());
  await worker.run({ signal: AbortSignal.timeout(60_000) });
  return got;
}

/** A way to the gateway that carries so many bytes a second, and can be cut. */
async function newLink(rate: number): Promise<{ cluster: Cluster; sockets: Socket[] }> {
  async function* slowly(source: AsyncIterable<Buffer>) {
    for await (const data of source) {
      yield data;
      await sleep((1000 * data.length) / rate);
    }
  }
  const [host, port] = GATEWAY.split(":");
  const sockets: Socket[] = [];
  const server = createServer((client) => {
    sockets.push(client);
    pipeline(client, slowly, connect(Number(port), host), slowly, client).catch(() => {});
  });
  await once(server.listen(0, host).unref(), "listening");
  return { cluster: new Cluster(`${host}:${(server.address() as AddressInfo).port}`), sockets };
}

test("any message arrives as sent, under its whole ID", async () => {
  await using producer = new Producer(CLUSTER, newTopic("any"));
  const halves = [{ key: "\ud800" }, { value: "paid \ud83d" }, { headers: { note: "\ude00" } }];
  for (const bad of [...halves, { subKey: undefined }, { value: 7 }, { headers: new Map() }]) {
    assert.throws(() => producer.send({ ...PAYMENT, ...(bad as object) }), TypeError);
  }
  assert.throws(() => producer.send({ ...PAYMENT, value: Buffer.alloc(1 << 20) }), RangeError);
  const headers = Object.fromEntries([["__proto__", Buffer.of(255)]]);
  const message = { key: "é😀\0", subKey: "", value: Buffer.of(1), headers };
  const reused = Buffer.of(1);
  const sent = producer.send({ ...message, value: reused });
  reused.fill(0);
  const [got] = await read("any", 1);
  assert.deepEqual(got.message, message);
  assert.deepEqual(await sent, { id: got.id, status: "stored" });
  assert.match(got.id, /^\w+-\d+-\w+$/);
});

test("a replay stores nothing twice, and any failure stops a named producer", async () => {
  const topic = newTopic("named");
  const number = 2n ** 60n + 1n;
  for (const status of ["stored", "duplicate"]) {
    await using producer = new NamedProducer(CLUSTER, topic, "outbox");
    assert.equal((await producer.send(number, PAYMENT)).status, status);
  }
  const changed = new NamedProducer(CLUSTER, topic, "outbox");
  await assert.rejects(changed.send(number, { ...PAYMENT, value: "2" }), NumberConflictError);
  await assert.rejects(changed.close(), NumberConflictError);
  const careless = new NamedProducer(CLUSTER, topic, "outbox");
  assert.throws(() => careless.send(2 ** 61, PAYMENT), TypeError);
  await assert.rejects(careless.send(2n ** 62n, PAYMENT), SendError);
  await assert.rejects(careless.close(), SendError);
});

test("an unproved row is reported, and the replay goes on", async () => {
  const producer = new NamedProducer(CLUSTER, "trimmed", "typescript", { replaying: true, bufferBytes: 1 });
  const [skipped, next] = [producer.send(2, PAYMENT), producer.send(4, PAYMENT)];
  await producer.drain();
  await assert.rejects(skipped, UnprovedError);
  assert.equal((await next).status, "stored");
  await assert.rejects(producer.flush(), UnprovedError);
  const last = producer.send(5, PAYMENT);
  await assert.rejects(producer.close(), UnprovedError);
  assert.equal((await last).status, "stored");
});

test("broken connections lose, repeat and reorder nothing", async () => {
  const topic = newTopic("broken");
  const { cluster, sockets } = await newLink(1e9);
  await using producer = new Producer(cluster, topic, { bufferBytes: 50_000 });
  const values = Array.from({ length: 3000 }, (_, number) => (number ? String(number) : ""));
  for (const value of values) {
    producer.send({ ...PAYMENT, value });
    await producer.drain();
    if (Number(value) % 500 === 499) sockets.at(-1)?.destroy();
  }
  await producer.flush();
  const got = await read(topic, values.length);
  assert.deepEqual(
    got.map((it) => it.message.value),
    values.map((it) => Buffer.from(it)),
  );
});

test("a message that outlasts a lease crosses a slow link each way", async () => {
  const topic = newTopic("slow");
  const { cluster } = await newLink(300_000);
  await using producer = new Producer(cluster, topic);
  await producer.send({ ...PAYMENT, value: Buffer.alloc(1_000_000) });
  assert.equal((await read(topic, 1, cluster))[0].message.value.length, 1_000_000);
});

test("a key that waits holds up no other lane, and loses nothing", async () => {
  const topic = newTopic("waiting");
  execFileSync(BRAID, ["topic", "alter", topic, "--quota", "500KiB", "--splitting", "off"]);
  await using producer = new Producer(CLUSTER, topic);
  const numbers = [...Array(600).keys()];
  for (const it of numbers) producer.send({ ...PAYMENT, value: String(it).padStart(20_000) });
  await Promise.race(numbers.slice(0, 20).map((it) => producer.send({ ...PAYMENT, key: `shop-${it}` })));
  execFileSync(BRAID, ["topic", "alter", topic, "--quota", "1GiB"]);
  const got = (await read(topic, 620)).filter((it) => it.message.key === PAYMENT.key);
  const order = got.map((it) => Number(Buffer.from(it.message.value).toString()));
  assert.deepEqual(order, numbers);
});

test("a handler that never ran acknowledges nothing", async () => {
  const topic = newTopic("unrun");
  await using producer = new Producer(CLUSTER, topic);
  const { id } = await producer.send(PAYMENT);
  function* plain() {
    yield;
  }
  async function* promised() {
    yield;
  }
  for (const handler of [plain, promised, async () => promised()]) {
    const running = new Worker(CLUSTER, topic, "reader", handler).run({ signal: AbortSignal.timeout(60_000) });
    await assert.rejects(running, /TypeError.*without running/);
  }
  assert.equal((await read(topic, 1))[0].id, id);
});

test("close waits for the sends that follow from earlier ones", async () => {
  const producer = new Producer(CLUSTER, newTopic("chained"));
  const chain = async () => {
    for (let i = 0; i < 4; i++) await producer.send(PAYMENT);
    return producer.send(PAYMENT);
  };
  const [last] = await Promise.all([chain(), producer.close()]);
  assert.equal(last.status, "stored");
});

test("a loop that only awaits drain lets its sends leave", async () => {
  await using producer = new Producer(CLUSTER, newTopic("drained"));
  let saved = false;
  for (let rows = 0; rows < 10_000 && !saved; rows++) {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2);
    producer.send(PAYMENT).then(() => {
      saved = true;
    });
    await producer.drain();
  }
  assert.ok(saved);
});

test("a client keeps to its topic and group when it reconnects", async () => {
  const topic = newTopic("bound");
  const { cluster, sockets } = await newLink(1e9);
  const producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  const worker = new Worker(cluster, topic, "reader", () => {
    sockets.at(-1)?.destroy();
    execFileSync(BRAID, ["group", "delete", topic, "reader", "--force"]);
  });
  await assert.rejects(worker.run({ signal: AbortSignal.timeout(60_000) }), { code: "NOT_FOUND" });
  execFileSync(BRAID, ["topic", "delete", topic, "--force"]);
  newTopic(topic);
  await assert.rejects(producer.send(PAYMENT), { code: "NOT_FOUND" });
});

test("a handler may block the event loop briefly, time after time", async () => {
  const topic = newTopic("blocks");
  const { id } = await send();
  const program = `
    import { Cluster, Worker } from "braid-client";
    const worker = new Worker(new Cluster(process.env.GATEWAY), "${topic}", "reader", async () => {
      for (let turn = 0; turn < 10; turn++) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1200);
        await new Promise(setImmediate);
      }
      worker.stop();
    });
    await worker.run();`;
  execFileSync(process.execPath, ["--input-type=module", "--eval", program]);
  await send();
  assert.notEqual((await read(topic, 1))[0].id, id);

  async function send() {
    await using producer = new Producer(CLUSTER, topic);
    return await producer.send(PAYMENT);
  }
});

test("timers run while a worker has a backlog", async () => {
  const topic = newTopic("backlog");
  await using producer = new Producer(CLUSTER, topic);
  await Promise.all(Array.from({ length: 100 }, (_, order) => producer.send({ ...PAYMENT, subKey: `${order}` })));
  const program = `
    import { Cluster, Worker } from "braid-client";
    let [calls, inARow, most] = [0, 0, 0];
    setInterval(() => (inARow = 0), 1).unref();
    const worker = new Worker(new Cluster(process.env.GATEWAY), "${topic}", "reader", () => {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
      most = Math.max(most, ++inARow);
      if (++calls === 100) worker.stop();
    }, { concurrency: 4, maxBatch: 1 });
    await worker.run();
    console.log(String(most));`;
  const most = Number(execFileSync(process.execPath, ["--input-type=module", "--eval", program]));
  assert.equal(most, 1, `${most} calls ran with no timer between them`);
});

test("a call that blocks the event loop is vouched for at one address, though vouchers fail", async () => {
  let vouchers = 0;
  const gateway = connectHttp2(`http://${GATEWAY}`).on("error", () => {});
  const balancer = createHttp2Server().on("session", (it) => it.on("error", () => {}));
  const hasOutlastedThem = new Promise<boolean>((resolve) =>
    balancer.on("stream", (stream: ServerHttp2Stream, headers) => {
      stream.on("error", () => {});
      if (headers[":path"]?.endsWith("/Vouch")) {
        stream.respond({ "content-type": "application/grpc", "grpc-status": 14 }, { endStream: true });
        if (++vouchers === 8) resolve(true);
      } else {
        stream.respond({ "content-type": "application/grpc" });
        pipeline(stream, gateway.request(headers), stream).catch(() => {});
      }
    }),
  );
  await once(balancer.listen(0, "127.0.0.1").unref(), "listening");
  const topic = newTopic("blocked");
  await using producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  const program = `
    import { Cluster, Worker } from "braid-client";
    const cluster = new Cluster("127.0.0.1:${(balancer.address() as AddressInfo).port}");
    const block = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
    await new Worker(cluster, "${topic}", "reader", block, { handlerTimeoutMillis: 600_000 }).run();`;
  const worker = spawn(process.execPath, ["--input-type=module", "--eval", program], { stdio: "ignore" });
  const isVouchedFor = await Promise.race([hasOutlastedThem, sleep(60_000, false, { ref: false })]);
  worker.kill("SIGKILL");
  gateway.destroy();
  assert.ok(isVouchedFor, `only ${vouchers} streams of Vouch were opened`);
});

test("a call that slows the event loop is vouched for throughout", async () => {
  let most = 0;
  const other = createHttp2Server().on("stream", (stream: ServerHttp2Stream, headers) => {
    stream.on("error", () => {});
    if (!headers[":path"]?.endsWith("/Vouch")) {
      stream.respond({ "content-type": "application/grpc", "grpc-status": 14 }, { endStream: true });
      return;
    }
    stream.respond({ "content-type": "application/grpc" });
    let inARow = 0;
    stream.on("data", () => {
      stream.write(Buffer.alloc(5));
      most = Math.max(most, ++inARow);
    });
  });
  await once(other.listen(0, "127.0.0.1").unref(), "listening");
  const both = new Cluster(`127.0.0.1:${(other.address() as AddressInfo).port}, ${GATEWAY}`, CLUSTER.options);
  const topic = newTopic("slow-loop");
  const producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  await producer.close();
  const worker = new Worker(both, topic, "reader", async () => {
    for (let turns = 0; turns < 40 && most < 6; turns++) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 420);
      await new Promise(setImmediate);
    }
    worker.stop();
  });
  await worker.run({ signal: AbortSignal.timeout(60_000) });
  assert.ok(most >= 6, "no voucher lasted");
});

test("a call that outlives its stream keeps its messages", async () => {
  const topic = newTopic("outlived");
  const { cluster, sockets } = await newLink(1e9);
  await using producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  const events: string[] = [];
  let other: Promise<unknown> | undefined;
  const worker: Worker = new Worker(cluster, topic, "reader", async () => {
    other = read(topic, 1).then(() => events.push("another has it"));
    sockets.at(-1)?.destroy();
    await sleep(5000);
    events.push("the first ends");
    worker.stop();
  });
  await worker.run();
  await other;
  assert.deepEqual(events, ["the first ends", "another has it"]);
});

test("a call that has timed out does not keep its worker from joining again", async () => {
  const topic = newTopic("hung");
  const { cluster, sockets } = await newLink(1e9);
  await using producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  let calls = 0;
  const handle = () => (++calls === 1 ? new Promise(() => sockets.at(-1)?.destroy()) : worker.stop());
  const worker: Worker = new Worker(cluster, topic, "reader", handle, { concurrency: 2, handlerTimeoutMillis: 1000 });
  await worker.run({ signal: AbortSignal.timeout(60_000) });
  assert.equal(calls, 2);
});

test("every address of a name is tried", async (context) => {
  const [host, port] = GATEWAY.split(":");
  const answers = ["127.0.0.2", host].map((address) => ({ address, family: 4 }));
  const lookup = context.mock.method(dns, "lookup", async () => answers);
  syncBuiltinESMExports();
  // To gRPC's own resolver, it has only the first address.
  await using producer = new Producer(new Cluster(`127.0.0.2:${port}`), newTopic("name"));
  lookup.mock.restore();
  syncBuiltinESMExports();
  assert.equal((await producer.send(PAYMENT)).status, "stored");
});

test("half-renewed credentials are read again", async () => {
  cpSync("secure/credentials/admin", "renewed", { recursive: true });
  cpSync("secure/credentials/node-1/tls.key", "renewed/tls.key");
  await using producer = new Producer(
    new Cluster(SECURE_GATEWAY, { ...CLUSTER.options, credentials: "renewed" }),
    "payments",
  );
  const sent = producer.send(PAYMENT);
  await sleep(200);
  cpSync("secure/credentials/admin/tls.key", "renewed/tls.key");
  assert.equal((await sent).status, "stored");
});

test("poison goes to the dead letters", async () => {
  const topic = newTopic("poisoned");
  await using producer = new Producer(CLUSTER, topic);
  producer.send(PAYMENT);
  await read(topic, 1);
  execFileSync(BRAID, ["group", "alter", topic, "reader", "--dead-letter-topic", "dead", "--attempts", "2"]);
  producer.send({ ...PAYMENT, subKey: "bad" });
  producer.send(PAYMENT);
  const worker = new Worker(CLUSTER, topic, "reader", async (batch) => {
    if (batch.some((it) => it.message.subKey === "bad")) {
      throw new Error("\ud800", { cause: new PoisonMessageError("not a payment") });
    }
    await sleep(20);
    producer.send(PAYMENT); // A worker that fails on everything is not believed.
  });
  const [dead] = await Promise.all([read("dead", 1).finally(() => worker.stop()), worker.run()]);
  assert.equal(dead[0].message.subKey, "bad");
});

test("errors name their causes", async () => {
  assert.throws(() => new Cluster("http://one"), /not a list of addresses/);
  await assert.rejects(new Producer(CLUSTER, "nowhere").send(PAYMENT), /NOT_FOUND.*nowhere.*is not stored/);
  await assert.rejects(read("nowhere", 1), { code: "NOT_FOUND" });
  const withoutTls = new Producer(new Cluster(SECURE_GATEWAY), "payments", { deadlineMillis: 500 });
  await assert.rejects(withoutTls.send(PAYMENT), { code: "DEADLINE_EXCEEDED" });
});

test("one gateway's denial is not believed", async (context) => {
  const denial = { "content-type": "application/grpc", "grpc-status": 7 };
  const stale = createHttp2Server().on("stream", (stream: ServerHttp2Stream) =>
    stream.respond(denial, { endStream: true }),
  );
  await once(stale.listen(0, "127.0.0.1").unref(), "listening");
  context.mock.method(Math, "random", () => 0);
  const both = new Cluster(`127.0.0.1:${(stale.address() as AddressInfo).port}, ${GATEWAY}`);
  await using producer = new Producer(both, newTopic("denied"));
  assert.equal((await producer.send(PAYMENT)).status, "stored");
  const besideADeadOne = new Cluster(`${both.addresses[0]}, 127.0.0.2:${GATEWAY.split(":")[1]}`, CLUSTER.options);
  const sent = new Producer(besideADeadOne, "denied", { deadlineMillis: 2000 }).send(PAYMENT);
  await assert.rejects(sent, { code: "DEADLINE_EXCEEDED" });
});

test("a proxy with no route ends no client", async (context) => {
  const routeless = createHttp2Server().on("stream", (stream: ServerHttp2Stream) =>
    stream.respond({ ":status": 404 }, { endStream: true }),
  );
  await once(routeless.listen(0, "127.0.0.1").unref(), "listening");
  context.mock.method(Math, "random", () => 0);
  const both = new Cluster(`127.0.0.1:${(routeless.address() as AddressInfo).port}, ${GATEWAY}`);
  await using producer = new Producer(both, newTopic("routeless"));
  assert.equal((await producer.send(PAYMENT)).status, "stored");
});

test("silent gateways are not waited for one by one", async (context) => {
  const silent = Array.from({ length: 5 }, () => createServer((it) => it.on("error", () => {}).unref()));
  await Promise.all(silent.map((it) => once(it.listen(0, "127.0.0.1").unref(), "listening")));
  const listed = [...silent.map((it) => `127.0.0.1:${(it.address() as AddressInfo).port}`), ...Array(4).fill(GATEWAY)];
  context.mock.method(Math, "random", () => 0);
  await using producer = new Producer(new Cluster(listed.join()), newTopic("silent"), { deadlineMillis: 10_000 });
  assert.equal((await producer.send(PAYMENT)).status, "stored");
});

test("a call may say that it is not compressed", async () => {
  const session = connectHttp2(`http://${GATEWAY}`);
  const route = { ":method": "POST", ":path": "/braid.v1.Braid/Produce" };
  const call = session.request({ ...route, "content-type": "application/grpc", "grpc-encoding": "identity" });
  const [headers] = await once(call, "response");
  session.destroy();
  assert.equal(headers["grpc-status"], undefined);
});

test("a certificate or a token names the principal", async () => {
  const as = (name: string) => new Cluster(SECURE_GATEWAY, { credentials: `secure/credentials/${name}` });
  await using producer = new Producer(as("shop"), "payments");
  await producer.send(PAYMENT);
  await assert.rejects(read("payments", 1, as("shop")), /PERMISSION_DENIED: shop may not/);
  assert.ok((await read("payments", 1, as("admin"))).length);
});

test("one call's outputs are stored in order, through failures and broken connections", async () => {
  const [topic, output] = [newTopic("inputs"), newTopic("outputs")];
  await using producer = new Producer(CLUSTER, topic);
  const numbers = [...Array(1000).keys()];
  await Promise.all(numbers.map((it) => producer.send({ ...PAYMENT, value: `${it}` })));
  const link = await newLink(1e9);
  let calls = 0;
  const handle = (batch: Delivery[], outputs: Outputs[]) => {
    const call = calls++;
    for (const [place, { message }] of batch.entries()) {
      for (const part of "ab") {
        const value = `${message.value}${part}`.padEnd(6000);
        outputs[place].forward(output, { ...PAYMENT, value, headers: { call: `${call}` } });
      }
    }
    if (call === 1) throw new Error("these outputs must not count");
    if (call === 4 || call === 6) link.sockets.at(-1)?.destroy();
  };
  const cluster = new Cluster(link.cluster.addresses[0], CLUSTER.options);
  const worker = new Worker(cluster, topic, "fraud", handle, { forwardTo: [output], maxBatch: 100 });
  const running = worker.run();
  const stored = (await read(output, 2000)).map((it) => it.message);
  worker.stop();
  await running;

  const expected = numbers.flatMap((it) => [`${it}a`, `${it}b`]);
  assert.deepEqual(
    stored.map((it) => `${it.value}`.trim()),
    expected,
  );
  const madeBy = stored.map((it) => `${it.headers.call}`);
  assert.ok(madeBy.every((call, place) => call !== "1" && call === madeBy[place ^ 1]));
});

test("a worker forwards the largest message, and refuses mistakes and an old gateway", async () => {
  const [topic, output] = [newTopic("large-inputs"), newTopic("large-outputs")];
  await using producer = new Producer(CLUSTER, topic);
  await producer.send(PAYMENT);
  const largest = { key: "k", subKey: "o", value: Buffer.alloc((1 << 20) - 2) };
  const kept: Outputs[] = [];
  const handle = (_: Delivery[], [own]: Outputs[]) => {
    worker.stop();
    own.forward(output, largest);
    assert.throws(() => own.forward(output, largest), /1 MiB in all/);
    assert.throws(() => own.forward("other", PAYMENT), /not to other/);
    kept.push(own);
  };
  const worker: Worker = new Worker(CLUSTER, topic, "fraud", handle, { forwardTo: [output] });
  await worker.run();
  assert.deepEqual((await read(output, 1))[0].message.value, largest.value);
  assert.throws(() => kept[0].forward(output, PAYMENT), /has ended/);

  await assert.rejects(new Worker(CLUSTER, topic, "fraud", handle, { forwardTo: ["typo"] }).run(), /topic typo/);
  const emptyBinding = Buffer.of(0, 0, 0, 0, 2, 0x22, 0);
  const old = createHttp2Server().on("stream", (stream: ServerHttp2Stream) => {
    stream.on("error", () => {}).respond({ "content-type": "application/grpc" });
    stream.write(emptyBinding);
  });
  await once(old.listen(0, "127.0.0.1").unref(), "listening");
  const behindIt = new Cluster(`127.0.0.1:${(old.address() as AddressInfo).port}`);
  await assert.rejects(new Worker(behindIt, topic, "fraud", handle, { forwardTo: [output] }).run(), /too old/);
});
