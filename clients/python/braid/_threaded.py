"""The producers and the worker for programs that use threads, or none."""

import inspect
import os
import queue
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import TypeVar

from ._cluster import Cluster, log
from ._member import HUNG, Call, Member, WorkerOptions
from ._outputs import Outputs, require_topics
from ._sender import ProducerOptions, Sender, require_name
from ._types import Delivery, Message, Receipt

_Self = TypeVar("_Self")


class _AnyProducer:
    def __init__(self, cluster: Cluster, topic: str, name: str | None, options: ProducerOptions | None) -> None:
        self._sender = Sender(cluster, topic, name, options, lambda task: task())

    def _send(self, number: int | None, message: Message) -> Future[Receipt]:
        future: Future[Receipt] = Future()
        future.set_running_or_notify_cancel()  # A send cannot be taken back.
        self._sender.send(number, message, future)
        self._sender.await_room()
        return future

    def flush(self) -> None:
        """Waits for every send so far. Raises a SendError if any has ever failed."""
        self._sender.flush()

    def close(self) -> None:
        """Waits for every send, even those made meanwhile, and then stops. Raises a SendError if any has failed."""
        self._sender.begin_closing()
        try:
            while not self._sender.close_if_idle():
                self._sender.await_answers()
        finally:
            self.abort()

    def abort(self) -> None:
        """Stops at once, and fails the sends that have no receipt."""
        self._sender.abort()

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is None or issubclass(error_type, Exception | SystemExit):
            self.close()
        else:
            self.abort()


class Producer(_AnyProducer):
    """Stores each message once, and each sub-key's in the order of the calls to `send`. Any thread may use it.

    The first failed send stops it, so that no message is stored after a gap.
    """

    def __init__(self, cluster: Cluster, topic: str, options: ProducerOptions | None = None) -> None:
        super().__init__(cluster, topic, None, options)

    def send(self, message: Message) -> Future[Receipt]:
        """The future completes when the message is fsynced on a majority.

        It waits while the buffer is full, and for up to 1 s if the program has just kept the interpreter's lock.
        """
        return self._send(None, message)


class NamedProducer(_AnyProducer):
    """A producer that survives its own crash: another with its name can replay its sends, and store none twice.

    A number must always mean the same message, and no message without a receipt may be skipped. Every failure
    stops it. See docs/named-producers.md.
    """

    def __init__(self, cluster: Cluster, topic: str, name: str, options: ProducerOptions | None = None) -> None:
        super().__init__(cluster, topic, require_name(name), options)

    def send(self, number: int, message: Message) -> Future[Receipt]:
        """Numbers must rise. It waits as `Producer.send` does."""
        return self._send(number, message)


class Worker:
    """One member of a group. Delivery is at least once, so make the handler idempotent by each ID.

    Returning acknowledges the batch, and raising has it retried. The handler runs on the thread that calls `run`,
    and on others too if the concurrency is above 1.
    """

    def __init__(
        self,
        cluster: Cluster,
        topic: str,
        group: str,
        handler: Callable[[list[Delivery]], None],
        options: WorkerOptions | None = None,
    ) -> None:
        options = options or WorkerOptions()
        self._member = Member(cluster, topic, group, options)
        self._handler: Callable[[list[Delivery], list[Outputs]], object] = lambda batch, _: handler(batch)
        self._concurrency = options.concurrency
        self._calls: queue.SimpleQueue[Call | None] = queue.SimpleQueue()
        self._failure: BaseException | None = None
        self._is_the_program = False

    def run(self) -> None:
        """Returns after `stop`. It outlasts any outage, and raises only what a retry cannot mend.

        Calls that hang for good have this thread too, so it cannot raise for those. If it is the main thread, the
        process then ends with status 1, so that it is restarted.
        """
        self._is_the_program = threading.current_thread() is threading.main_thread()
        for task in [lambda: self._member.run(self._calls.put)] + [self._make_calls] * (self._concurrency - 1):
            threading.Thread(target=self._run_part, args=[task], name="braid-worker", daemon=True).start()
        self._run_part(self._make_calls)
        if self._failure:
            raise self._failure

    def stop(self) -> None:
        """Finishes the batches under way, and hands this worker's share to others. Safe in a signal handler."""
        self._member.stop()

    def _run_part(self, task: Callable[[], None]) -> None:
        """When one of the worker's threads ends, so do the rest."""
        try:
            task()
        except BaseException as e:
            self._failure = self._failure or e
            self._member.abort()
            if self._member.has_hung:
                log.critical(HUNG)
                if self._is_the_program:
                    os._exit(1)
        self._calls.put(None)

    def _make_calls(self) -> None:
        while call := self._calls.get():
            if batch := call.begin():
                self._make(call, batch)

    def _make(self, call: Call, batch: list[Delivery]) -> None:
        is_unrun = False
        try:
            result = self._handler(batch, call.outputs)
            is_unrun = inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result)
            if is_unrun:
                raise TypeError("the handler returned without running: an async one needs braid.aio.Worker")
        except BaseException as e:
            call.end(e)
            if is_unrun or isinstance(e, KeyboardInterrupt | SystemExit):
                raise
        else:
            call.end(None)


class ForwardingWorker(Worker):
    """A worker that writes to other topics, with no duplicates. See docs/forwarding.md.

    The handler gets one `Outputs` for each delivery. It may be called again for a message, but only one call's
    outputs are stored.
    """

    def __init__(
        self,
        cluster: Cluster,
        topic: str,
        group: str,
        output_topics: Sequence[str],
        handler: Callable[[list[Delivery], list[Outputs]], None],
        options: WorkerOptions | None = None,
    ) -> None:
        super().__init__(cluster, topic, group, lambda _: None, options)
        self._member.forward_to(require_topics(output_topics))
        self._handler = handler
