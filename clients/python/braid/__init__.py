"""A producer and an ordered batch worker for Braid's gRPC API, on asyncio."""

from .braid_pb2 import Delivery, Message
from .cluster import BraidError, Cluster
from .producer import Producer, Receipt, SendError
from .worker import Worker

__all__ = ["BraidError", "Cluster", "Delivery", "Message", "Producer", "Receipt", "SendError", "Worker"]
