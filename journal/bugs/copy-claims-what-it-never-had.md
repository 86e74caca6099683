# copy-claims-what-it-never-had

- Status: open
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

None was tried. A standby and a restored topic could count as having dropped all before they were created, unless their source had dropped nothing.

## Cost

None.

## Test

[Its script](../../testing/repro/standbys/copy-claims-what-it-never-had).
