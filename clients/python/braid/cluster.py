"""Finds a gateway, and runs one stream on it."""

import asyncio
import contextlib
import random
from pathlib import Path

import grpc

_TICK_SECONDS = 0.25
_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # Each stream dials afresh, and does not wait out the backoff of an earlier failure.
    ("grpc.use_local_subchannel_pool", 1),
]


class BraidError(Exception):
    """A stream has ended. `code` is its status, which braid.proto explains."""

    def __init__(self, code: grpc.StatusCode, details: str):
        super().__init__(f"{code.name}: {details}")
        self.code = code

    @property
    def retriable(self) -> bool:
        # gRPC reports a connection that breaks under a stream in any of the last three ways.
        names = ("UNAVAILABLE", "RESOURCE_EXHAUSTED", "CANCELLED", "INTERNAL", "UNKNOWN")
        return self.code.name in names


class Cluster:
    """Where the gateways are, and who the caller is.

    `addresses` is "host:port,host:port". `credentials` is a folder from `braid credentials`: ca.crt,
    with either tls.crt and tls.key, or token. It is read again for each stream.
    """

    def __init__(self, addresses: str, credentials: str | Path | None = None):
        self._addresses = [address.strip() for address in addresses.split(",")]
        self._credentials = Path(credentials) if credentials else None

    def _gateways(self):
        """Each address in turn for ever, in an order of the caller's own."""
        addresses = random.sample(self._addresses, len(self._addresses))
        while True:
            yield from addresses

    async def _stream(self, address, method, requests, response_type, on_response, on_tick):
        """Returns if the stream ends with OK. `on_tick` abandons it by raising a BraidError."""
        async with self._channel(address) as channel:
            token = self._read("token")
            call = channel.stream_stream(
                f"/braid.v1.Braid/{method}", lambda request: request.SerializeToString(), response_type.FromString
            )(metadata=[("authorization", "Bearer " + token.decode().strip())] if token else [])

            async def read():
                async for response in call:
                    on_response(response)

            async def write():
                with contextlib.suppress(grpc.aio.BaseError, asyncio.InvalidStateError):  # The reader hears why.
                    async for request in requests:
                        await call.write(request)

            reader, writer = asyncio.create_task(read()), asyncio.create_task(write())
            try:
                while not reader.done():
                    on_tick()
                    await asyncio.wait([reader], timeout=_TICK_SECONDS)
                if reader.cancelled():
                    raise BraidError(grpc.StatusCode.CANCELLED, "the stream was cancelled")
                reader.result()
            except grpc.aio.AioRpcError as e:
                raise BraidError(e.code(), e.details()) from None
            finally:
                reader.cancel()
                writer.cancel()
                call.cancel()

    def _channel(self, address):
        if not self._credentials:
            return grpc.aio.insecure_channel(address, _OPTIONS)
        authority = (self._credentials / "ca.crt").read_bytes()
        tls = grpc.ssl_channel_credentials(authority, self._read("tls.key"), self._read("tls.crt"))
        return grpc.aio.secure_channel(address, tls, _OPTIONS)

    def _read(self, name):
        file = self._credentials and self._credentials / name
        return file.read_bytes() if file and file.exists() else None


async def backoff(failures: int):
    """No wait after the first failure, since the next gateway is probably well."""
    await asyncio.sleep(random.uniform(0, min(1, 0.05 * (failures - 1))))
