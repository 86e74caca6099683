"""The producers and the worker for asyncio. Use each only on the loop on which it was made."""

import asyncio
import concurrent.futures
import contextlib
import inspect
import threading
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from ._cluster import Cluster
from ._member import Call, Member, WorkerOptions
from ._outputs import Outputs, require_topics
from ._sender import ProducerOptions, Sender, require_name
from ._types import Delivery, Message, Receipt

__all__ = ["ForwardingWorker", "NamedProducer", "Producer", "Worker"]

_Self = TypeVar("_Self")


async def _in_own_thread(task: Callable[[], None]) -> None:
    """Not in the loop's executor, whose few threads long waits would use up."""
    done: concurrent.futures.Future[None] = concurrent.futures.Future()
    done.set_running_or_notify_cancel()

    def run() -> None:
        try:
            task()
            done.set_result(None)
        except BaseException as e:
            done.set_exception(e)

    threading.Thread(target=run, name="braid-waiter", daemon=True).start()
    await asyncio.wrap_future(done)


def _dispatcher() -> Callable[[Callable[[], None]], None]:
    """Runs tasks on the running loop, from any thread, unless that has closed."""
    loop = asyncio.get_running_loop()

    def dispatch(task: Callable[[], None]) -> None:
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(task)

    return dispatch


class _AnyProducer:
    def __init__(self, cluster: Cluster, topic: str, name: str | None, options: ProducerOptions | None) -> None:
        self._loop = asyncio.get_running_loop()
        self._sender = Sender(cluster, topic, name, options, _dispatcher())
        self._sends = 0

    def _send(self, number: int | None, message: Message) -> asyncio.Future[Receipt]:
        future: asyncio.Future[Receipt] = self._loop.create_future()
        self._sender.send(number, message, future)
        self._sends += 1
        return future

    async def drain(self) -> None:
        """Waits as `braid.Producer.send` would. Call it between sends whose futures are not awaited."""
        if self._sender.should_wait():
            await _in_own_thread(self._sender.await_room)

    async def flush(self) -> None:
        """Waits for every send so far. Raises a SendError if any has ever failed."""
        await _in_own_thread(self._sender.flush)

    async def close(self) -> None:
        """Waits for every send, even those made meanwhile, and then stops. Raises a SendError if any has failed."""
        self._sender.begin_closing()
        try:
            flushed = -1  # An answered send's callbacks may be waiting for the loop. They run before a flush returns.
            while flushed < self._sends or not self._sender.close_if_idle():
                flushed = self._sends
                await _in_own_thread(self._sender.await_answers)
        finally:
            self.abort()

    def abort(self) -> None:
        """Stops at once, and fails the sends that have no receipt."""
        self._sender.abort()

    async def __aenter__(self: _Self) -> _Self:
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is None or issubclass(error_type, Exception | SystemExit):
            await self.close()
        else:
            self.abort()


class Producer(_AnyProducer):
    """As `braid.Producer`."""

    def __init__(self, cluster: Cluster, topic: str, options: ProducerOptions | None = None) -> None:
        super().__init__(cluster, topic, None, options)

    def send(self, message: Message) -> asyncio.Future[Receipt]:
        """Sends at once, whether or not the future is awaited. Cancelling that does not take the send back."""
        return self._send(None, message)


class NamedProducer(_AnyProducer):
    """As `braid.NamedProducer`."""

    def __init__(self, cluster: Cluster, topic: str, name: str, options: ProducerOptions | None = None) -> None:
        super().__init__(cluster, topic, require_name(name), options)

    def send(self, number: int, message: Message) -> asyncio.Future[Receipt]:
        """Numbers must rise. It sends at once, whether or not the future is awaited."""
        return self._send(number, message)


class Worker:
    """As `braid.Worker`, but each call of the handler is a task."""

    def __init__(
        self,
        cluster: Cluster,
        topic: str,
        group: str,
        handler: Callable[[list[Delivery]], Awaitable[object]],
        options: WorkerOptions | None = None,
    ) -> None:
        self._member = Member(cluster, topic, group, options or WorkerOptions())
        self._handler: Callable[[list[Delivery], list[Outputs]], Awaitable[object]] = lambda batch, _: handler(batch)
        self._tasks: set[asyncio.Task[None]] = set()
        self._ended = False
        self._failure: TypeError | None = None

    async def run(self) -> None:
        """Returns after `stop`, and raises only what a retry cannot mend. Cancelling it cancels the calls."""
        dispatch = _dispatcher()
        try:
            await _in_own_thread(lambda: self._member.run(lambda call: dispatch(lambda: self._start(call))))
        finally:
            self._ended = True
            self._member.abort()
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
        if self._failure:
            raise self._failure

    def stop(self) -> None:
        """Finishes the batches under way, and hands this worker's share to others."""
        self._member.stop()

    def _start(self, call: Call) -> None:
        if not self._ended:
            task = asyncio.create_task(self._make(call))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _make(self, call: Call) -> None:
        if batch := call.begin():
            try:
                await self._handle(batch, call.outputs)
            except BaseException as e:  # A CancelledError too, which may come from anything that the handler awaits.
                call.end(e)
                if isinstance(e, KeyboardInterrupt | SystemExit):
                    raise
            else:
                call.end(None)

    async def _handle(self, batch: list[Delivery], outputs: list[Outputs]) -> None:
        """A generator or a coroutine is returned before its body runs, so that must not acknowledge the batch."""
        returned = self._handler(batch, outputs)
        result = returned if _is_generator(returned) and not inspect.isawaitable(returned) else await returned
        if _is_generator(result) or inspect.iscoroutine(result):
            self._failure = TypeError("the handler returned without running: it gave a generator, or lacks an await")
            self.stop()
            raise self._failure


class ForwardingWorker(Worker):
    """As `braid.ForwardingWorker`, but each call of the handler is a task."""

    def __init__(
        self,
        cluster: Cluster,
        topic: str,
        group: str,
        output_topics: Sequence[str],
        handler: Callable[[list[Delivery], list[Outputs]], Awaitable[object]],
        options: WorkerOptions | None = None,
    ) -> None:
        super().__init__(cluster, topic, group, lambda batch: handler(batch, []), options)
        self._member.forward_to(require_topics(output_topics))
        self._handler = handler


def _is_generator(result: object) -> bool:
    return inspect.isgenerator(result) or inspect.isasyncgen(result)
