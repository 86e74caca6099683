# Invariants that catch the next fault

Several losses after a rollback were silent: a cursor or a bookmark stood past messages that nobody had read. A review of the design asked for five checks.

| Invariant | Where | If it breaks | Test |
| --- | --- | --- | --- |
| Replicas have the same lane ends, seals and cursors at each checkpoint | `DigestCheck`, in format 5 | Each logs an error, and health fails. So does any simulated run | `InvariantsTest` |
| No cursor passes its lane's end | `CursorBounds`, before a proposal | The leader stops, and another takes over | `InvariantsTest` |
| A sealed lane gains no message and no second seal | `Lane` | The replica stops | every seed |
| A worker's grant keeps its lane, group and range | `Inbox` | The worker returns the grant with nothing handled | `InboxTest` |
| No bookmark is beyond a lane's end | `LiveLanes.requireHistoryOf` | The read fails | `RolledBackReadIT` |

## Options for the digest

| Option | Why not |
| --- | --- |
| Commit the leader's digest, and stop a replica that differs | If the leader is wrong, both sound replicas stop, and again at each restart |
| Stop a replica that differs from both others | One bug in two logs would stop two nodes, with all their other logs |
| Hash the checkpoint's bytes | Replicas learn of a raise at different moments, so sound ones differ |

A digest is sent once, so a replica that is down or more than a segment behind is compared only at a later checkpoint.
