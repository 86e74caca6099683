# standby-shares-its-gateway

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A worker that lists one name for several gateways may put its standby on its own gateway. If that node is killed during a Python call that keeps the interpreter's lock, another worker handles the same message during the call.

- **Promises:** D3, P5, N3; grpc.md: "A worker also keeps a stream open to a second, which stands by to vouch for it. It tries every address of a name"; python.md: the handler "may even keep the interpreter's lock".
- **Trigger:** a name resolves to three gateways, as the Helm chart's headless service does. A worker with default options starts while the first is being restarted. Later, on a healthy cluster, it begins a call of 16 s, and its gateway's node is killed.
- **Effect:** both of its connections were to node 2. The other worker began the same message 2.3 and 2.9 s after the kill, in 2 runs of 2 at 08532ec7.
- **Control:** the worker starts after the restart. Its connections are to nodes 1 and 2, and nothing overlaps.
- **TypeScript** also had two connections to node 2. With blocks of 1.5 s its second voucher was already running on node 3, and nothing overlapped, in one run.

It is a hole in 92b63b78, the fix of [busy-handler-starves-its-vouchers](busy-handler-starves-its-vouchers.md), and no worse than before that.

## Cause

In its first round, `_Address.target` leaves the name to gRPC, which takes the first address that accepts. The standby takes the next round, which is the second address that was resolved.
`Gateways.skip(own)` compares that address with `latest`, which is the name, so they never match. Nothing checks later which node either stream reached. `gateways.ts` and `address.ts` do the same.

By reading, no restart is needed where DNS shuffles its answers: gRPC's look-up and the client's are separate, so one worker in three would share. Two listed names for one node would do it too.

## Fix

A gateway knows which workers' streams of `Consume` it has. It ends a stream of `Vouch` that says `standby` for one of them, and both clients then take the next address, as they already did. So no address is compared, however it was spelled or resolved.

In one run of the script, the worker's connections were to nodes 2 and 3, and nothing overlapped.

## Cost

By reading: a worker whose addresses all lead to one gateway is refused once a second, for as long as it runs. If a name stands for only two gateways, a refusal leaves a worker with no standby for 1 s, in which a call may begin.

## Test

`GrpcReconnectionIT.aWorkersOwnGatewayVouchesForItButDoesNotStandBy`, and [its script](../../testing/repro/gateways/standby-shares-its-gateway).
`aVoucherThatStandsByHoldsNothing` had put its standby on the worker's own gateway, so it now uses another.
