"""The values and errors that an application sees."""

import enum
from collections.abc import Mapping
from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Message:
    """Order is kept for each key and sub-key. A hot key is spread over lanes by its sub-keys."""

    key: str
    sub_key: str
    value: bytes
    headers: Mapping[str, bytes] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Delivery:
    """A message as it was stored."""

    id: str
    """The same in every delivery. Make the handler idempotent by the whole of it."""
    message: Message
    lane: int
    offset: int
    time_millis: int
    """When it was stored, as a Unix time."""
    attempt: int
    """1, plus the number of times that a handler has failed on this message alone."""
    log_time_millis: int
    """A time that never goes back for a sub-key, whatever the nodes' clocks do."""


class Status(enum.Enum):
    """How a message came to be stored. docs/named-producers.md explains each."""

    STORED = 1
    DUPLICATE = 2


@dataclass(frozen=True, slots=True)
class Receipt:
    """The message with this ID is fsynced on a majority."""

    id: str
    status: Status


class BraidError(Exception):
    """`code` is the name of a gRPC status, such as NOT_FOUND. braid.proto explains each."""

    def __init__(self, code: str, details: str) -> None:
        super().__init__(code, details)
        self.code = code
        self.details = details

    def __str__(self) -> str:
        return f"{self.code}: {self.details}"


class SendError(BraidError):
    """A send has failed, and its producer has stopped. Unless `maybe_stored`, it is not stored and never will be."""

    def __init__(self, code: str, details: str, maybe_stored: bool = True) -> None:
        super().__init__(code, details)
        self.maybe_stored = maybe_stored

    def __str__(self) -> str:
        return f"{super().__str__()} (the message {'may be' if self.maybe_stored else 'is not'} stored)"


class NumberConflictError(SendError):
    """The send's number was skipped, or was used for another message."""


class UnprovedError(SendError):
    """The name has passed the send's number, and the cluster cannot prove that its message is stored.

    No replay will store it. It is raised only with `replaying`, and the producer goes on.
    """


class PoisonMessageError(Exception):
    """What a handler raises to say that a message itself is at fault, as when it cannot be parsed.

    Only such a failure counts towards a group's limit on attempts, so never raise it for one that may pass.
    """
