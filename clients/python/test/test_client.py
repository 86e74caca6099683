"""The installed package against real nodes, which clients/test starts."""

import asyncio
import contextlib
import ctypes
import logging
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from unittest import mock

import grpc

import braid
import braid.aio
from braid import Cluster, Message, NamedProducer, Producer, ProducerOptions, SendError, Status, Worker, WorkerOptions

CLUSTER = Cluster(os.environ["GATEWAY"])
PAYMENT = Message("merchant", "order", b"1")
logging.disable(logging.WARNING)

# PyDLL keeps the interpreter's lock, as a parser or a regex does.
LOCKED_WORKER = """
import braid, ctypes, sys
options = braid.WorkerOptions(handler_timeout=600)
braid.Worker(braid.Cluster(sys.argv[1]), "topic", "group", lambda _: ctypes.PyDLL(None).sleep(600), options).run()
"""

HUNG_WORKER = """
import asyncio, braid, braid.aio, sys, threading
braid._member.HUNG_SECONDS = 1
address, topic, kind = sys.argv[1:]
cluster, options = braid.Cluster(address), braid.WorkerOptions(handler_timeout=1)
if kind == "threaded":
    braid.Worker(cluster, topic, kind, lambda _: threading.Event().wait(), options).run()
asyncio.run(braid.aio.Worker(cluster, topic, kind, lambda _: asyncio.Event().wait(), options).run())
"""


def command(*words):
    subprocess.run([os.environ["BRAID"], *words], check=True, stdout=subprocess.DEVNULL)


def children_of(process):
    return [int(it) for it in subprocess.run(["pgrep", "-P", str(process)], stdout=subprocess.PIPE).stdout.split()]


def eventually(condition):
    return any(condition() or time.sleep(0.1) for _ in range(600))


def read(topic, count, cluster=CLUSTER, before=lambda batch: None):
    got = []

    def handle(batch):
        before(batch)
        got.extend(batch)
        if len(got) >= count:
            worker.stop()

    worker = Worker(cluster, topic, "reader", handle)
    limit = threading.Timer(60, worker.stop)
    limit.start()
    try:
        worker.run()
    finally:
        limit.cancel()
    return got


class Link:
    """A way to the gateway that carries so many bytes a second, and can be cut."""

    def __init__(self, rate):
        self.rate, self.sockets = rate, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.cluster = Cluster(f"127.0.0.1:{self.server.getsockname()[1]}")
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            ends = self.server.accept()[0], socket.create_connection(CLUSTER.addresses[0].split(":"))
            self.sockets.append(ends[0])
            for way in ends, ends[::-1]:
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError), source:
            while data := source.recv(8192):
                sink.sendall(data)
                time.sleep(len(data) / self.rate)


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.topic = self._testMethodName[:40]
        command("topic", "create", self.topic, "--lanes", "2")

    def test_any_message_arrives_as_sent_under_its_whole_id(self):
        messages = [Message("é😀\0", "", b"", {"__proto__": b"\xff", "": b""}), PAYMENT, PAYMENT]
        with Producer(CLUSTER, self.topic) as producer:
            for bad in Message("k", None, b""), Message("k", "o", "text"), Message("k", "o", bytes(1 << 20)):
                self.assertRaises((TypeError, ValueError), producer.send, bad)
            sent = {producer.send(it).result().id: it for it in messages}
        self.assertEqual({it.id: it.message for it in read(self.topic, 3)}, sent)
        self.assertEqual([it.count("-") for it in sent], [2, 2, 2])

    def test_a_replay_stores_nothing_twice_and_any_failure_stops_a_named_producer(self):
        for status in Status.STORED, Status.DUPLICATE:
            with NamedProducer(CLUSTER, self.topic, "outbox") as producer:
                self.assertEqual(producer.send(7, PAYMENT).result().status, status)
        producer = NamedProducer(CLUSTER, self.topic, "outbox")
        changed = producer.send(7, Message("merchant", "order", b"2"))
        self.assertIsInstance(changed.exception(), braid.NumberConflictError)
        self.assertRaises(braid.NumberConflictError, producer.close)
        producer = NamedProducer(CLUSTER, self.topic, "outbox")
        self.assertRaises(TypeError, producer.send, 8, Message("k", "o", None))
        self.assertRaises(SendError, producer.send, 9, PAYMENT)
        self.assertRaises(SendError, producer.close)

    def test_an_unproved_row_is_reported_and_the_replay_goes_on(self):
        producer = NamedProducer(CLUSTER, "trimmed", "python", ProducerOptions(replaying=True))
        skipped, new = producer.send(2, PAYMENT), producer.send(4, PAYMENT)
        self.assertIsInstance(skipped.exception(), braid.UnprovedError)
        self.assertEqual(new.result().status, Status.STORED)
        self.assertRaises(braid.UnprovedError, producer.flush)
        last = producer.send(5, PAYMENT)
        self.assertRaises(braid.UnprovedError, producer.close)
        self.assertEqual(last.result().status, Status.STORED)
        self.assertRaises(SendError, NamedProducer(CLUSTER, "trimmed", "python").send(2, PAYMENT).result)

    def test_broken_connections_lose_repeat_and_reorder_nothing(self):
        link = Link(1e9)
        with Producer(link.cluster, self.topic, ProducerOptions(buffer_bytes=200_000)) as producer:
            for number in range(3000):
                producer.send(Message("merchant", "order", b"%d" % number))
                if number % 500 == 499:
                    link.sockets[-1].shutdown(socket.SHUT_RDWR)
        self.assertEqual([int(it.message.value) for it in read(self.topic, 3000)], list(range(3000)))

    def test_a_message_that_outlasts_a_lease_crosses_a_slow_link_each_way(self):
        link = Link(300_000)
        with Producer(link.cluster, self.topic) as producer:
            producer.send(Message("merchant", "order", bytes(1_000_000)))
        self.assertEqual([len(it.message.value) for it in read(self.topic, 1, link.cluster)], [1_000_000])

    def test_a_key_that_waits_holds_up_no_other_lane_and_loses_nothing(self):
        command("topic", "alter", self.topic, "--quota", "500KiB", "--splitting", "off")
        values = [b"%10000d" % it for it in range(600)]
        with Producer(CLUSTER, self.topic) as producer:
            for value in values:
                producer.send(Message("merchant", "order", value * 2))
            others = [producer.send(Message(f"shop-{it}", "order", b"")) for it in range(20)]
            self.assertEqual(next(as_completed(others)).result().status, Status.STORED)
            command("topic", "alter", self.topic, "--quota", "1GiB")
        got = [it.message.value[:10000] for it in read(self.topic, 620) if it.message.key == "merchant"]
        self.assertEqual([int(it) for it in got], list(range(600)))

    def test_a_handler_may_block_for_longer_than_a_lease(self):
        with Producer(CLUSTER, self.topic) as producer:
            ids = [producer.send(PAYMENT).result().id]

            def block(batch):
                self.assertIs(threading.current_thread(), threading.main_thread())
                if len(ids) == 1:
                    time.sleep(3)
                    ids.append(producer.send(PAYMENT).result().id)

            self.assertEqual([it.id for it in read(self.topic, 2, before=block)], ids)

    def test_a_handler_may_keep_the_interpreters_lock_for_longer_than_a_lease(self):
        with Producer(CLUSTER, self.topic) as producer:
            ids = [producer.send(PAYMENT).result().id]

            def block(batch):
                if len(ids) == 1:
                    ctypes.PyDLL(None).sleep(5)
                    ids.append(producer.send(PAYMENT).result().id)

            self.assertEqual([it.id for it in read(self.topic, 2, before=block)], ids)

    def test_a_starved_reader_keeps_its_stream_during_a_call(self):
        lock, on_response = threading.Lock(), braid._member._Stream.on_response

        def starved(stream, data):
            with lock:  # It stands for the interpreter's, whose turns are a matter of chance.
                on_response(stream, data)

        def block(batch):
            if len(ids) == 1:
                with lock:
                    time.sleep(4)
                ids.append(producer.send(PAYMENT).result().id)

        braid._member._Stream.on_response = starved
        self.addCleanup(setattr, braid._member._Stream, "on_response", on_response)
        with Producer(CLUSTER, self.topic) as producer:
            ids = [producer.send(PAYMENT).result().id]
            self.assertEqual([it.id for it in read(self.topic, 2, before=block)], ids)

    def test_a_program_that_keeps_the_lock_between_sends_has_them_saved(self):
        with Producer(CLUSTER, self.topic) as producer:
            ctypes.PyDLL(None).sleep(3)
            first = producer.send(PAYMENT)
            while not first.done():  # It would be by failing, at its deadline.
                ctypes.PyDLL(None).sleep(3)
                producer.send(PAYMENT)
            self.assertEqual(first.result().status, Status.STORED)

    def test_a_forked_child_saves_its_message_or_is_told_why_it_cannot(self):
        def send_or_be_refused():
            try:
                return bool(Producer(CLUSTER, self.topic).send(PAYMENT).result(20))
            except RuntimeError as e:
                return "after the fork" in str(e) and tuple(map(int, grpc.__version__.split(".")[:2])) < (1, 80)

        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT).result()
            child = multiprocessing.get_context("fork").Process(target=lambda: os._exit(not send_or_be_refused()))
            child.start()
            self.addCleanup(child.kill)
            child.join(30)
            self.assertEqual(child.exitcode, 0)
            self.assertEqual(producer.send(PAYMENT).result().status, Status.STORED)

    def test_a_cancelled_error_from_a_handler_is_a_failure_like_any_other(self):
        attempts = []

        async def handle(batch):
            attempts.append(batch[0].attempt)
            if len(attempts) == 1:
                raise asyncio.CancelledError
            worker.stop()

        async def main():
            async with braid.aio.Producer(CLUSTER, self.topic) as producer:
                sent = producer.send(PAYMENT)
            self.assertEqual(sent.result().status, Status.STORED)
            await asyncio.wait_for(worker.run(), 25)

        worker = braid.aio.Worker(CLUSTER, self.topic, "group", handle)
        asyncio.run(main())
        self.assertEqual(attempts, [1, 2])
        with self.assertRaisesRegex(TypeError, "braid.aio.Worker"):
            Worker(CLUSTER, self.topic, "other", lambda batch: (yield)).run()

    def test_a_handler_that_never_ran_acknowledges_nothing(self):
        async def generate(batch):
            yield

        def later(handler):
            return lambda batch: asyncio.sleep(0, handler(batch))

        with Producer(CLUSTER, self.topic) as producer:
            sent = producer.send(PAYMENT).result()
        unrun = [generate, lambda batch: (yield), lambda batch: asyncio.sleep(0)]
        for handler in [*map(later, unrun), *unrun[:2]]:
            with self.assertRaisesRegex(TypeError, "without running"):
                asyncio.run(asyncio.wait_for(braid.aio.Worker(CLUSTER, self.topic, "reader", handler).run(), 60))
        for number, handler in enumerate(unrun):
            with self.assertRaisesRegex(TypeError, "without running"):
                Worker(CLUSTER, self.topic, f"threads-{number}", handler).run()
        self.assertEqual([it.id for it in read(self.topic, 1)], [sent.id])

    def test_close_waits_for_the_sends_of_callbacks(self):
        def chain(producer, sends, length):
            sends.append(producer.send(PAYMENT))
            if len(sends) < length:
                sends[-1].add_done_callback(lambda _: chain(producer, sends, length))

        async def main():
            async with braid.aio.Producer(CLUSTER, self.topic) as producer:
                chain(producer, sends, 10)

        sends = []
        with Producer(CLUSTER, self.topic) as producer:
            chain(producer, sends, 5)
        asyncio.run(main())
        self.assertEqual([it.result().status for it in sends], [Status.STORED] * 10)

    def test_close_waits_for_a_callback_that_outlasts_a_gateways_silence(self):
        def capture(_):
            time.sleep(4)
            sends.append(producer.send(PAYMENT))

        sends = []
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT).add_done_callback(capture)
        self.assertEqual([it.result(0).status for it in sends], [Status.STORED])

    def test_close_waits_for_callbacks_that_a_busy_loop_has_yet_to_run(self):
        def chain(producer):
            sends.append(producer.send(PAYMENT))
            time.sleep(0.3)  # It is answered meanwhile.
            if len(sends) < 5:
                sends[-1].add_done_callback(lambda _: chain(producer))

        async def main():
            async with braid.aio.Producer(CLUSTER, self.topic) as producer:
                chain(producer)

        sends = []
        asyncio.run(main())
        self.assertEqual([it.result().status for it in sends], [Status.STORED] * 5)

    def test_a_client_keeps_to_its_topic_and_group_when_it_reconnects(self):
        def delete_group(batch):
            link.sockets[-1].shutdown(socket.SHUT_RDWR)
            command("group", "delete", self.topic, "reader", "--force")

        link = Link(1e9)
        producer = Producer(CLUSTER, self.topic)
        producer.send(PAYMENT).result()
        with self.assertRaisesRegex(braid.BraidError, "NOT_FOUND"):
            read(self.topic, 2, link.cluster, delete_group)
        command("topic", "delete", self.topic, "--force")
        command("topic", "create", self.topic)
        self.assertRaisesRegex(SendError, "NOT_FOUND", lambda: producer.send(PAYMENT).result())

    def test_a_call_that_outlives_its_stream_keeps_its_messages(self):
        def outlive(batch):
            other.start()
            link.sockets[-1].shutdown(socket.SHUT_RDWR)
            time.sleep(5)
            events.append("the first ends")

        link, events = Link(1e9), []
        other = threading.Thread(target=read, args=[self.topic, 1, CLUSTER, lambda _: events.append("another begins")])
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        read(self.topic, 1, link.cluster, outlive)
        other.join()
        self.assertEqual(events, ["the first ends", "another begins"])

    def test_a_call_that_keeps_the_lock_is_vouched_for_at_one_address_though_vouchers_fail(self):
        def consume(requests, context):
            yield wire.ConsumeResponse(binding=wire.Binding(group=1), secret="its own").SerializeToString()
            batch = wire.Batch(id=1, begin_by_millis=1 << 62, deliveries=[wire.Delivery()], oldest_group=7)
            yield wire.ConsumeResponse(batch=batch).SerializeToString()
            yield from (b"" for _ in requests)

        def vouch(requests, context):
            heard.append(wire.VouchRequest.FromString(next(requests)))
            if len(heard) < 8:
                context.abort(grpc.StatusCode.UNAVAILABLE, "this gateway is stopping")
            has_outlasted_them.set()
            try:
                yield from (b"" for _ in requests)
            finally:
                has_ended.set()

        wire, serve, heard = braid.braid_pb2, grpc.stream_stream_rpc_method_handler, []
        has_outlasted_them, has_ended = threading.Event(), threading.Event()
        methods = {"Vouch": serve(vouch), "Consume": serve(consume)}
        gateway = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        port = gateway.add_insecure_port("127.0.0.1:0")
        gateway.start()
        self.addCleanup(gateway.stop, None)
        with subprocess.Popen([sys.executable, "-c", LOCKED_WORKER, f"127.0.0.1:{port}"]) as worker:
            has_outlasted_them.wait(60)
            worker.kill()
        self.assertTrue(has_outlasted_them.is_set())
        self.assertEqual({(it.secret, it.oldest_group, it.standby) for it in heard}, {("its own", 7, False)})
        self.assertTrue(has_ended.wait(60), "the vouchers outlived their worker")

    def test_a_voucher_learns_of_a_seek(self):
        def vouch(requests, context):
            for request in map(braid.braid_pb2.VouchRequest.FromString, requests):
                if request.oldest_group > request.binding.group:
                    knows_the_seek.set()
                yield b""

        def handle(batch):
            for _ in range(20):
                if not knows_the_seek.wait(0.1):
                    ctypes.PyDLL(None).sleep(1)

        def refuse(requests, context):
            context.abort(grpc.StatusCode.UNAVAILABLE, "it only vouches")

        knows_the_seek = threading.Event()
        serve = grpc.stream_stream_rpc_method_handler
        methods = {"Vouch": serve(vouch), "Consume": serve(refuse)}
        other = grpc.server(ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        both = Cluster(f"127.0.0.1:{other.add_insecure_port('127.0.0.1:0')}, {os.environ['GATEWAY']}")
        other.start()
        self.addCleanup(other.stop, None)
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        read(self.topic, 1)
        command("group", "seek", self.topic, "reader", "--to", "beginning")
        read(self.topic, 1, both, handle)
        self.assertTrue(knows_the_seek.is_set())

    def test_a_call_is_vouched_for_if_the_gateway_is_unleased(self):
        def consume(requests, context):
            yield wire.ConsumeResponse(binding=wire.Binding(group=1)).SerializeToString()
            batch = wire.Batch(id=1, begin_by_millis=1 << 62, deliveries=[wire.Delivery()])
            yield wire.ConsumeResponse(batch=batch).SerializeToString()
            for request in map(wire.ConsumeRequest.FromString, requests):
                if request.HasField("leave"):
                    return
                yield wire.ConsumeResponse(unleased=True).SerializeToString()

        def vouch(requests, context):
            for request in map(wire.VouchRequest.FromString, requests):
                if not request.standby:
                    vouched.set()
                yield b""

        wire, vouched, serve = braid.braid_pb2, threading.Event(), grpc.stream_stream_rpc_method_handler
        methods = {"Vouch": serve(vouch), "Consume": serve(consume)}
        gateway = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        both = Cluster(",".join(f"127.0.0.1:{gateway.add_insecure_port('127.0.0.1:0')}" for _ in range(2)))
        gateway.start()
        self.addCleanup(gateway.stop, None)
        read(self.topic, 1, both, lambda batch: vouched.wait(20))
        self.assertTrue(vouched.is_set())

    def test_a_watchdog_that_is_killed_is_replaced_and_ends_with_the_last_worker(self):
        def kill_it(batch):
            children.append(watchdog._process._child)
            children[0].kill()
            for _ in range(600):
                if (process := watchdog._process) and process._child is not children[0]:
                    return children.append(process._child)
                time.sleep(0.1)

        children, watchdog = [], braid._watchdog.watchdog
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        read(self.topic, 1, CLUSTER, kill_it)
        self.assertEqual([it.returncode is not None for it in children], [True, True])

    def test_either_watchdog_vouches_for_a_call_that_keeps_the_lock(self):
        for index, fault in (0, signal.SIGKILL), (1, signal.SIGKILL), (0, signal.SIGSTOP), (1, signal.SIGSTOP):
            with self.subTest(index=index, fault=fault), self.locked_worker() as (worker, both, is_vouched_anew):
                os.kill(both[index], fault)
                try:
                    self.assertTrue(is_vouched_anew())
                    self.assertIsNone(worker.poll())
                finally:
                    if fault == signal.SIGSTOP:
                        os.kill(both[index], signal.SIGKILL)

    def test_a_call_does_not_outlive_both_watchdogs(self):
        with self.locked_worker() as (worker, both, _):
            for it in both:
                os.kill(it, signal.SIGKILL)
            self.assertEqual(worker.wait(60), -signal.SIGKILL)

    def test_nor_does_one_in_a_containers_first_process_whatever_it_does_with_signals(self):
        container = "unshare", "--map-root-user", "--pid", "--fork", "--kill-child"
        ignore = "for it in range(signal.SIGRTMIN, signal.NSIG): signal.signal(it, signal.SIG_IGN)"
        for prelude in "", ignore, "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())":
            with self.subTest(prelude), self.locked_worker(container, f"import signal\n{prelude}") as (worker, both, _):
                for it in both:
                    os.kill(it, signal.SIGKILL)
                self.assertEqual(worker.wait(60), 60)

    def test_a_watchdog_that_froze_while_the_lock_was_kept_is_replaced_before_the_next_call(self):
        watchdog, opening = braid._watchdog.watchdog, (braid._cluster.Gateways(CLUSTER), b"")
        for index in 0, 1:
            with self.subTest(index=index), watchdog.running():
                old = watchdog._process
                frozen = [old._child.pid, *children_of(old._child.pid)][index]
                os.kill(frozen, signal.SIGSTOP)
                self.assertTrue(eventually(lambda frozen=frozen: braid._vouchers._is_stopped(frozen)))
                ctypes.PyDLL(None).sleep(3)
                self.assertTrue(watchdog.tell(next(watchdog.keys), opening, braid._vouchers.Plan(1, 2)))
                self.assertIsNot(watchdog._process, old)

    def test_a_frozen_watchdog_is_replaced_while_no_gateway_answers(self):
        with socket.socket() as refusing:
            refusing.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{refusing.getsockname()[1]}"
            with subprocess.Popen([sys.executable, "-c", LOCKED_WORKER, address], stderr=subprocess.PIPE) as worker:
                try:
                    worker.stderr.readline()  # It has failed to connect, so its watchdogs are ready.
                    self.assertTrue(eventually(lambda: children_of(worker.pid)))
                    frozen = children_of(worker.pid)[0]
                    os.kill(frozen, signal.SIGSTOP)
                    if not eventually(lambda: frozen not in children_of(worker.pid)):
                        os.kill(frozen, signal.SIGKILL)
                        self.fail("it is still there")
                    self.assertTrue(children_of(worker.pid))
                finally:
                    worker.kill()

    def test_watchdogs_that_run_are_not_taken_for_frozen(self):
        with braid._watchdog.watchdog.running():
            time.sleep(3)
            self.assertTrue(eventually(braid._watchdog.watchdog._process.is_whole))

    def test_both_watchdogs_are_replaced_before_the_next_call(self):
        watchdog, opening = braid._watchdog.watchdog, (braid._cluster.Gateways(CLUSTER), b"")
        with watchdog.running():
            old = watchdog._process
            for it in old._child.pid, *children_of(old._child.pid):
                os.kill(it, signal.SIGKILL)
            old._lifeline.read()
            old._child.wait()
            self.assertTrue(watchdog.tell(next(watchdog.keys), opening, braid._vouchers.Plan(1, 2)))
            self.assertIsNot(watchdog._process, old)

    @contextlib.contextmanager
    def locked_worker(self, launcher=(), prelude=""):
        """It is in a call. Its gateway ends every stream of a voucher at once."""

        def consume(requests, context):
            yield wire.ConsumeResponse(binding=wire.Binding(group=1)).SerializeToString()
            batch = wire.Batch(id=1, begin_by_millis=1 << 62, deliveries=[wire.Delivery()])
            yield wire.ConsumeResponse(batch=batch).SerializeToString()
            yield from (b"" for _ in requests)

        def vouch(requests, context):
            streams.release()
            yield b""

        def is_vouched_anew():
            """By more streams than the one that failed can have left."""
            while streams.acquire(blocking=False):
                pass
            return all(streams.acquire(timeout=60) for _ in range(5))

        wire, serve, streams = braid.braid_pb2, grpc.stream_stream_rpc_method_handler, threading.Semaphore(0)
        methods = {"Vouch": serve(vouch), "Consume": serve(consume)}
        gateway = grpc.server(ThreadPoolExecutor(8), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        port = gateway.add_insecure_port("127.0.0.1:0")
        gateway.start()
        words = *launcher, sys.executable, "-c", prelude + LOCKED_WORKER, f"127.0.0.1:{port}"
        with subprocess.Popen(words) as worker:
            try:
                self.assertTrue(is_vouched_anew())
                [child] = children_of(children_of(worker.pid)[0] if launcher else worker.pid)
                yield worker, [child, *children_of(child)], is_vouched_anew
            finally:
                worker.kill()
                gateway.stop(None)

    def test_a_watchdog_outlasts_signals_that_its_program_may_handle(self):
        watchdog = braid._watchdog.watchdog
        with watchdog.running():
            child = watchdog._process._child
            for name in "INT", "TERM", "HUP", "QUIT", "USR1", "USR2", "STOP":
                os.kill(child.pid, signal.Signals["SIG" + name])
            self.assertTrue(os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1]))

    def test_a_watchdog_that_is_frozen_is_given_up(self):
        watchdog, opening = braid._watchdog.watchdog, (braid._cluster.Gateways(CLUSTER), b"")
        with watchdog.running():
            child, key = watchdog._process._child, next(watchdog.keys)
            child.send_signal(signal.SIGSTOP)
            was_stuck = threading.Event()
            rescue = threading.Timer(60, lambda: (was_stuck.set(), child.kill()))
            rescue.start()
            while child.returncode is None:
                watchdog.tell(key, opening, braid._vouchers.Plan())
            rescue.cancel()
        self.assertFalse(was_stuck.is_set())

    def test_a_worker_says_why_its_watchdog_cannot_start(self):
        worker = Worker(CLUSTER, self.topic, "reader", print)
        with mock.patch("multiprocessing.spawn.get_executable", return_value=shutil.which("false")):
            self.assertRaisesRegex(RuntimeError, "status 1.*set_executable", worker.run)

    def test_a_call_that_has_timed_out_does_not_keep_its_worker_from_joining_again(self):
        async def handle(batch):
            calls.append(batch)
            if len(calls) == 1:
                link.sockets[-1].shutdown(socket.SHUT_RDWR)
                await asyncio.Event().wait()
            worker.stop()

        link, calls = Link(1e9), []
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        options = WorkerOptions(concurrency=2, handler_timeout=1)
        worker = braid.aio.Worker(link.cluster, self.topic, "group", handle, options)
        asyncio.run(asyncio.wait_for(worker.run(), 60))
        self.assertEqual(len(calls), 2)

    def test_a_worker_whose_calls_all_hang_ends_its_process(self):
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
        for kind in "threaded", "asyncio":
            line = [sys.executable, "-c", HUNG_WORKER, CLUSTER.addresses[0], self.topic, kind]
            ended = subprocess.run(line, stderr=subprocess.PIPE, text=True, timeout=120)
            self.assertEqual(ended.returncode, 1)
            self.assertIn("its calls have all timed out", ended.stderr)

    def test_poison_goes_to_the_dead_letters(self):
        def handle(batch):
            if any(it.message.sub_key == "bad" for it in batch):
                raise RuntimeError("\ud800") from braid.PoisonMessageError("not a payment")
            time.sleep(0.02)
            producer.send(PAYMENT)  # A worker that fails on everything is not believed.

        worker = Worker(CLUSTER, self.topic, "reader", handle, WorkerOptions(concurrency=2))
        working = threading.Thread(target=worker.run, daemon=True)
        with Producer(CLUSTER, self.topic) as producer:
            producer.send(PAYMENT)
            read(self.topic, 1)
            command("group", "alter", self.topic, "reader", "--dead-letter-topic", "python-dead", "--attempts", "2")
            producer.send(Message("merchant", "bad", b""))
            producer.send(PAYMENT)
            working.start()
            dead = read("python-dead", 1)
            worker.stop()
            working.join()
        self.assertEqual([it.message.sub_key for it in dead], ["bad"])


class MistakesTest(unittest.TestCase):
    def test_errors_name_their_causes(self):
        self.assertRaisesRegex(ValueError, "not a list of addresses", Cluster, "http://one")
        with self.assertRaisesRegex(SendError, "NOT_FOUND.*nowhere.*is not stored"):
            Producer(CLUSTER, "nowhere").send(PAYMENT).result()
        with self.assertRaisesRegex(braid.BraidError, "NOT_FOUND"):
            read("nowhere", 1)
        with self.assertRaisesRegex(SendError, "DEADLINE_EXCEEDED"):
            without_tls = Cluster(os.environ["SECURE_GATEWAY"])
            Producer(without_tls, "payments", ProducerOptions(deadline=0.5)).send(PAYMENT).result()

    def test_one_gateways_denial_is_not_believed(self):
        def deny(requests, context):
            context.abort(grpc.StatusCode.PERMISSION_DENIED, "by an old copy of the rules")

        methods = {"Produce": grpc.stream_stream_rpc_method_handler(deny)}
        stale = grpc.server(ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("braid.v1.Braid", methods)])
        both = Cluster(f"127.0.0.1:{stale.add_insecure_port('127.0.0.1:0')}, {os.environ['GATEWAY']}")
        stale.start()
        self.addCleanup(stale.stop, None)
        command("topic", "create", "python-denied")
        with mock.patch("random.sample", lambda it, _: it), Producer(both, "python-denied") as producer:
            self.assertEqual(producer.send(PAYMENT).result().status, Status.STORED)

        beside_a_dead_one = Cluster(f"{both.addresses[0]}, 127.0.0.2:{CLUSTER.addresses[0].split(':')[1]}")
        sent = Producer(beside_a_dead_one, "python-denied", ProducerOptions(deadline=2)).send(PAYMENT)
        self.assertEqual(sent.exception().code, "DEADLINE_EXCEEDED")

    def test_a_proxy_with_no_route_ends_no_client(self):
        routeless = grpc.server(ThreadPoolExecutor())
        both = Cluster(f"127.0.0.1:{routeless.add_insecure_port('127.0.0.1:0')}, {os.environ['GATEWAY']}")
        routeless.start()
        self.addCleanup(routeless.stop, None)
        command("topic", "create", "python-routeless")
        with mock.patch("random.sample", lambda it, _: it), Producer(both, "python-routeless") as producer:
            self.assertEqual(producer.send(PAYMENT).result().status, Status.STORED)

    def test_silent_gateways_are_not_waited_for_one_by_one(self):
        silent = [socket.create_server(("127.0.0.1", 0)) for _ in range(5)]
        self.addCleanup(lambda: [it.close() for it in silent])
        listed = [f"127.0.0.1:{it.getsockname()[1]}" for it in silent] + list(CLUSTER.addresses) * 4
        command("topic", "create", "python-silent")
        with mock.patch("random.sample", lambda it, _: it):
            producer = Producer(Cluster(",".join(listed)), "python-silent", ProducerOptions(deadline=10))
        with producer:
            self.assertEqual(producer.send(PAYMENT).result().status, Status.STORED)

    def test_every_address_of_a_name_is_tried(self):
        host, port = CLUSTER.addresses[0].split(":")
        answers = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (it, 0)) for it in ("127.0.0.2", host)]
        command("topic", "create", "python-name")
        name = Cluster(f"127.0.0.2:{port}")  # To gRPC's own resolver, it has only that address.
        with mock.patch("socket.getaddrinfo", return_value=answers), Producer(name, "python-name") as producer:
            self.assertEqual(producer.send(PAYMENT).result().status, Status.STORED)

    def test_a_callback_that_exits_strands_no_future(self):
        producer = Producer(Cluster(os.environ["SECURE_GATEWAY"]), "payments")
        first, second = producer.send(PAYMENT), producer.send(PAYMENT)
        first.add_done_callback(sys.exit)
        self.assertRaises(SystemExit, producer.abort)
        self.assertIsInstance(second.exception(0), SendError)

    def test_half_renewed_credentials_are_read_again(self):
        for name in "ca.crt", "tls.key":
            folder = Path(shutil.copytree("secure/credentials/admin", f"python-without-{name}"))
            cluster = Cluster(os.environ["SECURE_GATEWAY"], folder)
            (folder / name).rename(folder / "next")
            with Producer(cluster, "payments") as producer:
                sent = producer.send(PAYMENT)
                time.sleep(0.5)
                (folder / "next").rename(folder / name)
            self.assertEqual(sent.result().status, Status.STORED)

    def test_an_alias_keeps_a_name_through_a_change_of_principal(self):
        def send(principal):
            cluster = Cluster(os.environ["SECURE_GATEWAY"], f"secure/credentials/{principal}")
            with NamedProducer(cluster, "payments", "python-renamed") as producer:
                return producer.send(1, PAYMENT).result()

        first = send("admin")
        self.assertEqual(send("shop"), braid.Receipt(first.id, Status.DUPLICATE))

    def test_a_certificate_or_a_token_names_the_principal(self):
        shop = Path(shutil.copytree("secure/credentials/shop", "python-shop"))
        (shop / "token").write_text((shop / "token").read_text() + "\r\n", "utf-8-sig")
        with Producer(Cluster(os.environ["SECURE_GATEWAY"], shop), "payments") as producer:
            producer.send(PAYMENT)
        with self.assertRaisesRegex(braid.BraidError, "PERMISSION_DENIED: shop may not"):
            read("payments", 1, Cluster(os.environ["SECURE_GATEWAY"], shop))
        self.assertTrue(read("payments", 1, Cluster(os.environ["SECURE_GATEWAY"], "secure/credentials/admin")))
