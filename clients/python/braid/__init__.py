"""Producers and ordered batch workers for Braid. `braid.aio` has the same for asyncio."""

from ._cluster import Cluster
from ._member import WorkerOptions
from ._outputs import Outputs
from ._sender import ProducerOptions
from ._threaded import ForwardingWorker, NamedProducer, Producer, Worker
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
    "ForwardingWorker",
    "Message",
    "NamedProducer",
    "NumberConflictError",
    "Outputs",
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
