# starved-handler-has-no-standby

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A Python call that keeps the interpreter's lock overlaps another worker's when its gateway's node is killed, if its standby's node was restarted earlier in the call, or if it lists only a balancer's address.

- **Promises:** D3, P5, N3; grpc.md: "A call that is under way keeps its messages, since other gateways vouch for its worker"; python.md: the handler "may even keep the interpreter's lock", if no HTTP/2 proxy is in the way.
- **Trigger, with three addresses:** a call of 40 s, of the 90 that it may take. Its standby's node is stopped cleanly and started again. Three seconds after the cluster is healthy, its own gateway's node is killed. No two nodes are ever down together.
- **Trigger, with one (`HOW=balancer`):** the address is that of a TCP balancer before three gateways. The kill is the only fault, in a call of 16 s.
- **Effect:** 2.1 to 3.3 s after the kill, the other worker handled the same message during the call. At 08532ec7 it showed in 3 runs of 3 with three addresses, and in 2 of 2 with the balancer.
- **Native calls of 0.4 s are enough** (`STEP=0.4`, one of those three runs): the worker had no new standby 3 s after the cluster was healthy again.
- **Control:** the same call gives up the lock. Nothing overlaps, in one run of each trigger.

It is what remains of [busy-handler-starves-its-vouchers](busy-handler-starves-its-vouchers.md), whose page foresaw it. 92b63b78 did not cause it.
grpc.md warned that such a handler "can keep its worker from reaching any gateway but its own and the one that stands by". TypeScript was not tried.

## Cause

Only a Python thread opens a stream of `Vouch` (`Vouchers._run`), and each of its many steps waits for the lock. So a standby that ends is not replaced during the call.
With one address that resolves to one, `Gateways.has_several` is false and no standby is opened, though a second connection would reach another gateway.

## Fix

The clients have no standbys now. Their vouchers run where no handler can hold them up: in a child process in Python, and on the streams' thread in TypeScript. So they open and replace streams during a starved call, at any number of addresses.
[The journal](../vouching.md#when-a-handler-starves-its-client) has the design, its cost, and why leaders do not simply wait for `handlerTimeout`.

The nodes are unchanged. fb4bf858's clients work as they did, and still have this bug.

## Test

In `clients/test`: `test_a_call_that_keeps_the_lock_is_vouched_for_at_one_address_though_vouchers_fail`, and "a call that blocks the event loop is vouched for at one address".
[Its script](../../testing/repro/gateways/starved-handler-has-no-standby) ends with 0 by default, with `HOW=balancer` and with `STEP=0.4`, in one run of each. With fb4bf858's client it ends with 1.
