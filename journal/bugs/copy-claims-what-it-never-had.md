# copy-claims-what-it-never-had

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a switch or a restore, `read` says that it gave all from the topic's beginning, or all of an old span, though those messages had expired at the old site and were never copied.

It takes plain use: any topic that is older than its retention when its mirror starts, as on every way back, or when it is restored.
An order's first 100 events expire at East. There `read` says `"earlier_expired":true`, and claims no span. The topic is switched to West, and also restored there. In both copies:

| read | gives | says |
| --- | --- | --- |
| `--from` and `--to` around those events | 0 of 100 | that it covered that span |
| `--from` before them, after 10 more events | 10 of 110 | that it covered all from then |
| no times | 10 of 110 | `all from the topic's beginning` |

Each ends with 0, `"gaps":false` and `"earlier_expired":false`. So nothing sends the reader to East's archive, which has all 100.

That breaks H1 and N3. It showed on fa7f3187 in 2 runs of 2, in all six reads. In the control nothing expires, and every read is whole or says that it is partial. It also shows on a5a6928b.

## Cause

A copy's lanes begin at offset 0 and have no parents, so `LiveLanes.droppedMillis` is 0 until the new site's own retention drops something. Neither `Pairing.bind` nor `Restore` carries over what had been dropped before.

The fix of [copies-get-new-times](copies-get-new-times.md) misses the first row, because `LiveLanes.copiedMillis` asks only lanes that hold a message, and only those of the key. A lane that got no copy does not know that its topic is one.

By reading, the same holds after `--messages unhandled`, for the span that a forced promotion lost, and for good in an archive that is begun at the new site.

## Fix

A log dates every lane of a standby or a restore when that topic changes, which it does last as it begins to take writes. The time goes where the time of the lane's last copy went, so no format changes, and an empty lane has one too.

`Copies.uncopiedMillis` asks for it. A read, a trace and a new archive count all before it as dropped, and a bookmark keeps that. So one rule covers what had expired at the source, what `--messages unhandled` or an early manifest left out, and what a forced promotion lost. A standby claims no span. The lanes into which a rollback copies are not asked, so a topic that was never a copy answers as before.

The time of the topic's creation would have needed no broker. But nothing else tells an empty copy from a new topic, and a forced promotion loses later messages.

Format 4 cannot store the time: [that rest](old-copies-claim-too-much.md) has its own fix.

## Cost

- A read of a copy says that earlier messages may have expired, even if the copy is whole. It prints the same messages.
- A span that ends between the last copy and the promotion is now partial too, in a lane that has messages.
- A bookmark that was made at a copy without an archive may be refused with one, though it missed nothing.
- Each read and trace makes one more call for each lane.

## Test

`CopiedTopicIT`, for a standby, an empty restore, a forced promotion and an archive at the new site. `CopyTimesTest` for the time, and `LiveLanesTest` for a rollback's lanes. [Its script](../../testing/repro/standbys/copy-claims-what-it-never-had) showed 0 of 6 false claims after the fix.
