"""Lets the workload runner drive this client over standard input and output: see BridgedClients.java."""

import asyncio
import itertools
import json
import os
import sys
from base64 import b64decode, b64encode

from braid import Cluster, Message, Producer, SendError, Worker


def emit(**event):
    print(json.dumps(event), flush=True)


async def main(addresses, topic, credentials=None):
    cluster = Cluster(addresses, credentials)
    producers, calls, call_ids = {}, {}, itertools.count()

    def send(ref, producer, key, subKey, value):
        def report(future):
            if error := future.exception():
                emit(event="failed", ref=ref, maybeWritten=error.maybe_written)
            else:
                emit(event="acked", ref=ref, id=future.result().id)

        message, (sender, numbers) = Message(key=key, sub_key=subKey, value=b64decode(value)), producers[producer]
        try:
            sender.send(message, numbers and next(numbers)).add_done_callback(report)
        except SendError as error:
            emit(event="failed", ref=ref, maybeWritten=error.maybe_written)

    def open_producer(ref, name):
        producers[ref] = Producer(cluster, topic, name=name), name and itertools.count(1, 3)

    async def run_worker(ref, group, name, maxBatch, concurrency):
        async def handle(batch):
            call = next(call_ids)
            calls[call] = asyncio.get_running_loop().create_future()
            deliveries = [
                dict(id=d.id, key=d.message.key, subKey=d.message.sub_key, value=b64encode(d.message.value).decode(),
                     lane=d.lane, offset=d.offset)
                for d in batch
            ]
            emit(event="batch", ref=ref, call=call, deliveries=deliveries)
            await calls[call]

        worker = Worker(
            cluster, topic, group, handle, worker_name=name, max_batch=maxBatch, concurrency=concurrency
        )
        running = asyncio.create_task(worker.run())
        await worker.joined.wait()
        emit(event="joined", ref=ref)
        await running

    tasks = []
    commands = {
        "producer": open_producer,
        "send": send,
        "abort": lambda ref: producers[ref][0].abort(),
        "worker": lambda **fields: tasks.append(asyncio.create_task(run_worker(**fields))),
        "handled": lambda call: calls.pop(call).set_result(None),
    }
    stdin = asyncio.StreamReader(limit=2 << 20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(stdin), sys.stdin)
    emit(event="started")
    async for line in stdin:
        fields = json.loads(line)
        commands[fields.pop("command")](**fields)
    os._exit(0)


asyncio.run(main(*sys.argv[1:]))
