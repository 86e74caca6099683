"""Producers and ordered batch workers for Braid. `braid.aio` has the same for asyncio."""

from ._cluster import Cluster
from ._member import WorkerOptions
from ._sender import ProducerOptions
from ._threaded import NamedProducer, Producer, Worker
from ._types import (
    BraidError,
    Delivery,
    Message,
    NumberConflictError,
    PoisonMessageError,
    Receipt,
    SendError,
    Status,
    UnprovedError,
)

__all__ = [
    "BraidError",
    "Cluster",
    "Delivery",
    "Message",
    "NamedProducer",
    "NumberConflictError",
    "PoisonMessageError",
    "Producer",
    "ProducerOptions",
    "Receipt",
    "SendError",
    "Status",
    "UnprovedError",
    "Worker",
    "WorkerOptions",
]
