# A review of the write path and seals

**Decision.** Records are told apart by two CRCs, not one. A tunnel counts against `max-connections` at both ends.
A paused sub-key goes by its name as stored, and keeps the place of a refused message that equals an awaited one.

The reviewer had written none of the code. Each finding is a test that failed before its fix, beside a control that passed. No seed could reach them: the simulator's
values are unique and its keys are ASCII.

## A message was lost, or stored after a gap

| | Trigger | Effect | Cause | Likelihood |
| --- | --- | --- | --- | --- |
| 1 | Clones of a producer send values of one length that end in their own CRC-32C | 1 of 1 sends was acknowledged and not stored | The digest was built on the record's CRC-32C, which is the same for all such values. The promised 1 in 2^32 was 1 in 1 | Low: it needs a clone, and such a format |
| 2 | A send of such a value fails | The sub-key's next message passed for the retry, and was admitted after the gap | The same | Certain with such a format |
| 3 | A key is cut in the middle of a surrogate pair, and a send fails | The sub-key was not paused at all | The pause went by the decoded name, which has `?` there, and the look-up by the application's | Low: `substring` on a name with an emoji |
| 4 | `on, off, on, removed` are refused behind a failure, and then sent again in order | `on, off, removed` were admitted | The second `on` was taken for an early retry of the first, and forgotten | Likely wherever values repeat |

The tests are in `ClonedProducerTest` and `FailedSendsOrderTest`.

- **1 and 2.** `Records.fingerprint` adds the CRC-32, which the JVM also computes in hardware. The FNV hash of positions would do, but takes a multiplication for each byte, on every replica.
  The cost was not measured. With 64 bits, two of a sub-key's 262,144 failures no longer collide by chance either.
- **4.** Such a refusal may be an early retry or a new message, and the producer cannot know. Awaiting it would stop a sub-key for a message that never comes. So it is admitted in its place, but not awaited.
  That is right for an application that resends in order before it sends anything new. **One that has equal messages and does neither can still leave a gap.**
  [A retry now names its failure](failed-sends.md#a-retry-names-its-failure), which closes that.

## A tenant exceeded its limit

| | Trigger | Effect | Cause | Likelihood |
| --- | --- | --- | --- | --- |
| 5 | Any principal opens tunnels to one node through all the others | With a limit of 100 and five nodes: 356 sockets at the target, and 178 at a node that carries them | The far end counted as a node's connection, and the near end's second socket not at all | It takes malice, or very many workers. The limit is what keeps file descriptors for the logs |

`Tunnelled` now names the principal. The far end takes one of its seats, and is served from its queue (`TunnelLimitTest`).

## What held

- **The merge across logs**, at each of its five steps: under a partition of the home log's leader, of another's, or of every node; with the topic deleted and created again; and with a group created at the end.
  These 25 cases are now in `InterruptedMergeTest`.
- **By reading only:** presumed abort under deposed leaders; `UNSETTLED`; digests and stamps after a row is forgotten or a lane retired; trimming against a merged child's catalog version;
  the check of each request in a tunnel; the charges for replies in `NettyConnection`.

**What it missed.** A repeated request to freeze called off its own merge. The reviewer read that as safe, which it was, and did not see that it could recur for ever. A seed found it.

## Suspected, and not tested

Each would be one tenant delaying another. Relayed appends are in no principal's queue at the leader. Appends to lanes that do not exist share the 16 MiB in which a log holds appends during a seal.
A relayed append to a retired lane is answered with a whole map, however full the relay's connection is.

No attack was run on real processes, or with wrong clocks.
