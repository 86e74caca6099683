# Rolling upgrades

A node refused any hello of another version, and wrote its newest format from its first start. So each release meant stopping every broker and producer together, with no way back.

## How a reader knows a frame's format

| option | verdict |
| --- | --- |
| Each connection has one version, fixed by its hellos | A client sends before it is welcomed, and a relay passes bytes on unread. At a raise, every pair of nodes would have to redial or agree on a moment |
| Numbered fields that a reader may skip, as in Protobuf | A second way to version beside `@Since`, with bytes for every field. An old replica that skips a field of a command diverges in silence |
| **Each frame says its format** | Chosen. It costs nothing in format 4, and two bytes a frame later. A reader needs no state. Hellos only set the most that a client is sent |

Only the last was built.

## Where the cluster's format is kept

The first plan was a field in the metadata. But a node's copy follows behind. A follower can apply an entry of format 5 before it hears of the raise, and must then save a checkpoint that format 4 cannot hold.
So any frame, entry or file in a later format raises its reader's. With that rule the field was needless: the format of `node/directory` is the record, and a controller that loses the change learns it again from the next heartbeat.

The controller decides by heartbeats up to 2 s old. A node that goes back in that moment is shut out until it is upgraded again, and loses nothing.

## What is too new

Between nodes and on disk, the codec throws, and the node stops. To drop the value would let replicas differ.
An old client must not be able to stop a node, so replies drop new components and have stand-ins. A missing stand-in is found when the codec is made, and not by the first old client.

The bodies of `Appends` and `Acks` are frozen. Versions for their flags would need a format in each writer and reader on the busiest path. A component beside the body does the same work by the one rule.

## The test

`NextRelease` adds a component to twelve records, a constant and a member. A patch file would break with each edit nearby. So it finds records by name, keeps their old constructors, and compiles only those files, and the ones that hold the format's number.

`RollingUpgradeIT` restarts three nodes seven times, with a split and a merge after each. In its first whole run, on a shared machine with a load average of 60, it checked 323,184 writes, and the longest waited 812 ms. In its second, 1,397 ms. It prints that wait, and does not assert it.

The first version took a tunnel's or a relay's word for its client's format, and an unknown one would have stopped the node. `AgreedVersionTest` covers that.

These were run once, and are not in CI:

| trial | result |
| --- | --- |
| 60 seeds of the simulator, on a release with format 5 | none failed |
| 120 seeds in which that release founds in format 4, and its controller raises the format amid the faults. It proposed that 108 times | none failed, and no checkpoint was in an earlier format than its entries |
| 12 kills of real nodes in turn, each at the first yes of `can-stop`'s check after the last restart | writes to every lane were saved within 0.6 s of each kill |

Not tested: cuts and disk faults in a cluster of two releases. The simulator runs one release at a time.

## The Java types

japicmp needs the old jar, which would have to be committed or published. `ReleasedApiTest` keeps 610 lines of text, so that a break shows in a diff. It also counts a new constant or record component, which break switches and record patterns.
Its first run found a break that the changelog lacked: `GroupInfo.firstId`.
