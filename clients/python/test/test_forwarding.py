"""Forwarding workers against a real node, which clients/test starts."""

import asyncio
import itertools
import socket
import threading
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
from test_client import CLUSTER, PAYMENT, Link, command, read

import braid
import braid.aio
from braid import Cluster, ForwardingWorker, Message, Producer, WorkerOptions, braid_pb2


class ForwardingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.topic = self._testMethodName[:40]
        self.output = self.topic + "-out"
        for topic in self.topic, self.output:
            command("topic", "create", topic, "--lanes", "1")

    def start(self, worker: braid.Worker) -> None:
        thread = threading.Thread(target=worker.run)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(worker.stop)

    def test_one_calls_outputs_are_stored_in_order_through_failures_and_broken_connections(self) -> None:
        link, calls = Link(1e9), itertools.count()

        def handle(batch: list[braid.Delivery], outputs: list[braid.Outputs]) -> None:
            call = next(calls)
            for delivery, own in zip(batch, outputs, strict=True):
                for part in b"a", b"b":
                    value = delivery.message.value + part + bytes(6000)
                    own.forward(self.output, Message("merchant", "order", value, {"call": b"%d" % call}))
            if call == 1:
                raise OSError("these outputs must not count")
            if call in (4, 6):
                link.sockets[-1].shutdown(socket.SHUT_RDWR)

        with Producer(CLUSTER, self.topic) as producer:
            for number in range(1000):
                producer.send(Message("merchant", "order", b"%d" % number))
        options = WorkerOptions(max_batch=100)
        self.start(ForwardingWorker(link.cluster, self.topic, "fraud", [self.output], handle, options))

        stored = [it.message for it in read(self.output, 2000)]
        expected = [b"%d%s" % (number, part) for number in range(1000) for part in (b"a", b"b")]
        self.assertEqual([it.value.rstrip(b"\0") for it in stored], expected)
        self.assertEqual([it.headers for it in stored[::2]], [it.headers for it in stored[1::2]])
        self.assertNotIn({"call": b"1"}, [it.headers for it in stored])

    def test_asyncio_forwards_the_largest_message_and_refuses_mistakes(self) -> None:
        largest = Message("k", "o", bytes((1 << 20) - 2))
        kept: list[braid.Outputs] = []

        async def handle(_: list[braid.Delivery], outputs: list[braid.Outputs]) -> None:
            worker.stop()
            outputs[0].forward(self.output, largest)
            self.assertRaisesRegex(ValueError, "1 MiB in all", outputs[0].forward, self.output, largest)
            self.assertRaisesRegex(ValueError, "not to 'other'", outputs[0].forward, "other", PAYMENT)
            kept.extend(outputs)

        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        worker = braid.aio.ForwardingWorker(CLUSTER, self.topic, "fraud", [self.output], handle)
        asyncio.run(worker.run())

        self.assertEqual([it.message for it in read(self.output, 1)], [largest])
        self.assertRaises(RuntimeError, kept[0].forward, self.output, PAYMENT)

    def test_a_missing_topic_or_an_old_gateway_ends_it(self) -> None:
        def run(cluster: Cluster, topics: list[str]) -> None:
            ForwardingWorker(cluster, self.topic, "fraud", topics, lambda *_: None).run()

        def welcome(requests: Iterator[bytes], _: object) -> Iterator[bytes]:
            yield braid_pb2.ConsumeResponse(binding=braid_pb2.Binding(cluster=1)).SerializeToString()
            list(requests)

        methods = {"Consume": grpc.stream_stream_rpc_method_handler(welcome)}
        old = grpc.server(ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        address = f"127.0.0.1:{old.add_insecure_port('127.0.0.1:0')}"
        old.start()
        self.addCleanup(old.stop, None)

        self.assertRaisesRegex(braid.BraidError, "too old to forward", run, Cluster(address), [self.output])
        self.assertRaisesRegex(braid.BraidError, "NOT_FOUND.*forward to topic typo", run, CLUSTER, ["typo"])
        self.assertRaises(ValueError, run, CLUSTER, self.output)
