# identity-encoding-refused

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

**Stop. Shown,** with a bare HTTP/2 client. Braid's own clients are not affected.

- **Outside:** `grpc-encoding: identity` is a valid way to say that a call is not compressed (gRPC's `PROTOCOL-HTTP2.md`). grpc-java looks even that up in its registry (`ServerImpl.java:485`).
- **Code:** `GrpcServer.java:88` gives it an empty one.
- **Effect:** such a call ends at once with `UNIMPLEMENTED`.
- **Control:** without the header, the stream opens.

## Fix

The registry holds `identity`, and nothing else.

## Cost

None.

## Test

`clients/test` runs "a call may say that it is not compressed". See also [its script](../../testing/repro/specs/identity-encoding-refused).
