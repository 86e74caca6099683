# voucher-stops-a-sought-group

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

In a group that has ever been sought, a node that restarts during a gRPC worker's call delivers nothing to the group's other workers until that call ends.

- **Promises:** G2.3, by which a seek waits only for the calls of the group's old place; N21; O1.
- **Trigger:** a group is sought once, before its two Python workers start. Later one is in a call of 28 s, within the default timeout. Its gateway's node is killed, and started again at once. The other worker uses other gateways.
- **Effect:** the other worker's lanes came through the failover. About 12 s after the kill, 4 of its 12 lanes stopped for 18 s, until 2 s after the first worker's call had ended. With a call of 45 s (`CALL=45`) they stopped for 33 s. No write waited over 1.1 s.
- **Control:** the group was never sought. The longest wait was 0.5 s.
- **It did not show on a5a6928b,** which has no vouchers: the longest wait was 2.1 s.

It showed in 3 runs of 4 at 212b07b6. At first the script left out a waiting message if its lane then moved to the first worker, which may explain the miss. Since that was mended it has shown in 2 runs of 2. The control and a5a6928b were run before that.

## Cause

By reading: a `Voucher`'s status gives the group's first ID as its `oldestGroup`, though the call may belong to a later one, since each seek gives the group a new ID.
A node that heard the worker before ignores that status, which is older. A node that has restarted has no other. So `GroupMembers.isAtWorkBefore` is true, and `LaneDelivery.hasStarted` holds back every lane of the group once that node leads again.

## Fix

Each `Batch` carries `Inbox.oldestGroup`, and both clients pass the latest to `Vouch`, whose status gives that. In one run of the script, the longest wait was 0.1 s.

## Cost

One field in `Batch`, and one in `VouchRequest`. A client of your own that leaves it out still has the delay.
By reading, so has a Python worker whose first call since the seek keeps the interpreter's lock throughout, since it can send no request in that call.

## Test

`test_a_voucher_learns_of_a_seek`, in `clients/test`, follows the ID from the gateway to `Vouch`. [Its script](../../testing/repro/gateways/voucher-stops-a-sought-group) restarts a node.
