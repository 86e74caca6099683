# clients-behind-nginx

- Status: fixed
- Class: Stops
- Found by: a tester of fb4bf858 (a model)

## How it showed

When nginx answered 404 for 3 s, as an ingress does while its route is redeployed, Python's producer and worker ended for good.

## Cause

gRPC turns a 404 into `UNIMPLEMENTED`, which neither client retried.

## Fix

Both retry it. No gateway sends that status.

## Cost

A wrong route is now treated as a closed port is: the client warns, and sends fail at their deadline.

## Test

One for each client in `clients/test`, and [its script](../../testing/repro/reports/clients-behind-nginx.sh).
