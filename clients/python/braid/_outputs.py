"""Messages on their way to a gateway: the check of each, and those that a handler forwards."""

import threading
from collections.abc import Iterator, Sequence

from . import braid_pb2 as wire
from ._types import Message

_MOST_OUTPUTS = 1024
_MOST_BYTES = (1 << 20) + 2048
_PART_BYTES = 32 << 10


def copy_message(message: Message, out: wire.Message) -> int:
    """Returns its size. Raises TypeError or ValueError if no topic could take it."""
    if not (isinstance(message.key, str) and isinstance(message.sub_key, str) and isinstance(message.value, bytes)):
        raise TypeError("a message's key and sub-key must be str, and its value bytes")
    out.key, out.sub_key, out.value = message.key, message.sub_key, message.value
    keys = len(message.key.encode()), len(message.sub_key.encode())
    size = sum(keys) + len(message.value)
    for name, value in message.headers.items():
        if not (isinstance(name, str) and isinstance(value, bytes)):
            raise TypeError("a header's name must be str, and its value bytes")
        out.headers.add(name=name, value=value)
        size += len(name.encode()) + len(value)
    if size > 1 << 20 or len(message.headers) > 128 or max(keys) > 1024:
        raise ValueError("a message may have 1 MiB, 128 headers, and 1,024 bytes in its key or sub-key")
    return size


def require_topics(topics: Sequence[str]) -> tuple[str, ...]:
    if isinstance(topics, str) or not 1 <= len(topics) <= 64:
        raise ValueError("a forwarding worker needs a list of 1 to 64 topics")
    return tuple(dict.fromkeys(topics))


class Outputs:
    """Takes what a handler forwards for one message, until that call ends. Any thread may use it."""

    def __init__(self, topics: Sequence[str], place: int) -> None:
        self._topics = topics
        self._place = place
        self._lock = threading.Lock()
        self._outputs: list[tuple[wire.ConsumeRequest.Output, int]] = []
        self._bytes = 0
        self._closed = False

    def forward(self, topic: str, message: Message) -> None:
        """Never waits, and nothing is sent unless the call returns. Raises ValueError beyond a limit."""
        if topic not in self._topics:
            raise ValueError(f"this worker forwards to {list(self._topics)}, and not to {topic!r}")
        output = wire.ConsumeRequest.Output(input=self._place, topic=topic)
        size = copy_message(message, output.message) + 48 + 8 * len(message.headers)
        with self._lock:
            if self._closed:
                raise RuntimeError("the call has ended, so it can forward nothing more")
            if len(self._outputs) == _MOST_OUTPUTS or self._bytes + size > _MOST_BYTES:
                raise ValueError("one message may have 1,024 outputs, of 1 MiB in all")
            self._outputs.append((output, size + len(topic)))
            self._bytes += size


def close_all(outputs: Sequence[Outputs]) -> None:
    for each in outputs:
        with each._lock:
            each._closed = True


def requests_of(batch_id: int, outputs: Sequence[Outputs]) -> Iterator[wire.ConsumeRequest]:
    """In small parts, so that a slow link is not taken for a silent one."""
    part: list[wire.ConsumeRequest.Output] = []
    part_bytes = 0
    for output, size in (it for each in outputs for it in each._outputs):
        if part and part_bytes + size > _PART_BYTES:
            yield wire.ConsumeRequest(outputs=wire.ConsumeRequest.Outputs(batch_id=batch_id, outputs=part))
            part, part_bytes = [], 0
        part.append(output)
        part_bytes += size
    if part:
        yield wire.ConsumeRequest(outputs=wire.ConsumeRequest.Outputs(batch_id=batch_id, outputs=part))
