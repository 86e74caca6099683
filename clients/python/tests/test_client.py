"""ShippedClientsTest runs these, with a cluster and its topics."""

import logging
import os
import shutil
import subprocess
import time
import unittest

from google.protobuf.descriptor_pb2 import FileDescriptorProto, FileDescriptorSet
from grpc import StatusCode

from braid import BraidError, Cluster, Message, Producer, SendError, Worker, braid_pb2

cluster = Cluster(os.environ["GATEWAYS"], os.environ["CREDENTIALS"])
logging.getLogger("braid").disabled = True


def message(value, sub_key="order", **fields):
    return Message(key="merchant", sub_key=sub_key, value=value, **fields)


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_replay_stores_nothing_twice_and_a_reused_number_is_refused(self):
        async with Producer(cluster, "py-named", name="outbox") as first:
            receipt = await first.send(message(b"a"), 7)
        async with Producer(cluster, "py-named", name="outbox") as second:
            self.assertFalse(receipt.duplicate)
            self.assertEqual(await second.send(message(b"a"), 7), (receipt.id, True))
        with self.assertRaises(SendError) as caught:
            await Producer(cluster, "py-named", name="outbox").send(message(b"b"), 7)
        self.assertEqual(caught.exception.__cause__.code, StatusCode.ALREADY_EXISTS)

    async def test_a_failed_send_stops_the_producer_and_says_that_it_was_not_written(self):
        with self.assertRaisesRegex(SendError, "not written: NOT_FOUND"):
            await Producer(cluster, "nowhere").send(message(b"a"))
        with self.assertRaisesRegex(SendError, "unknown"):
            async with Producer(cluster, "py-named") as producer:
                largest = producer.send(message(bytes((1 << 20) - 13)))
                for value in bytes(1 << 20), b"after the gap":
                    with self.assertRaisesRegex(SendError, "not written"):
                        producer.send(message(value))
                await largest

    async def test_a_worker_gets_a_sub_key_in_order_past_a_failure_and_stops_when_asked(self):
        sent = [str(i).encode() for i in range(3000)]
        async with Producer(cluster, "py-worker", buffer_bytes=20_000) as producer:
            for value in sent:
                await producer.drain()
                producer.send(message(value, headers={"copy": value}))
        handled, failures = {}, [OSError("the database is down")] * 3

        async def handle(batch):
            if failures and any(it.message.value == b"1500" for it in batch):
                raise failures.pop()
            handled.update((it.message.headers["copy"], it.id) for it in batch)
            if len(handled) == len(sent):
                worker.stop()

        worker = Worker(cluster, "py-worker", "ledger", handle)
        await worker.run()
        self.assertEqual((list(handled), failures), (sent, []))
        with self.assertRaisesRegex(BraidError, "NOT_FOUND"):
            await Worker(cluster, "nowhere", "ledger", handle).run()

    async def test_a_batch_that_has_outlived_its_lease_is_not_handled(self):
        """The first call blocks the event loop, with a second batch on its way, until the leases have ended."""
        async with Producer(cluster, "py-named") as producer:
            wanted = {(await producer.send(message(b"late", sub_key))).id for sub_key in ("one", "two")}
        streams = []

        async def handle(batch):
            streams.append(worker._outbox)
            if len(streams) == 1:
                time.sleep(5)
            wanted.discard(batch[0].id)
            if not wanted:
                worker.stop()

        worker = Worker(cluster, "py-named", "frozen", handle, max_batch=1, concurrency=4)
        await worker.run()
        self.assertEqual(streams.count(streams[0]), 1)

    @unittest.skipUnless(shutil.which("protoc"), "it needs protoc")
    def test_the_generated_code_is_up_to_date(self):
        def without_json_names(types):
            for it in types:
                for field in it.field:
                    field.ClearField("json_name")
                without_json_names(it.nested_type)
            return list(types)

        source = subprocess.check_output(["protoc", "-I..", "-o/dev/stdout", "../braid.proto"])
        self.assertEqual(
            without_json_names(FileDescriptorProto.FromString(braid_pb2.DESCRIPTOR.serialized_pb).message_type),
            without_json_names(FileDescriptorSet.FromString(source).file[0].message_type),
            "run 'protoc -I. --python_out=python/braid braid.proto' in clients/",
        )
