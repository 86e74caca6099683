# reads-use-up-the-reserve

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

On full disks, reads use up the reserve, and then nothing can be read or deleted.

It breaks promise 9, and topics.md's word that a full disk goes on delivering, and recovers after a delete. A topic fills three disks up to their reserve. One client then keeps calling `Admin.locateTimes`, as each `read` does for each lane.
The disks reach 0 bytes free. A read then fails, and so does `topic delete --force`, and nothing is freed in the next 40 s. It showed in 2 runs of 2. With no reader, the delete frees the disks.

It is new: on a5a6928b the reads take no space. Each call takes about 73 bytes. The script's reserve of 2 MiB lasts under three minutes. The default would take about 3.7 million calls, or under five hours at that rate.

## Cause

The fix of [read-from-a-deposed-leader](read-from-a-deposed-leader.md): `LeadProofs.prove` commits an entry for each question, and never asks how much room is left.

## Fix

A log that has no room, and nothing else to commit, proves its lead with MicroRaft's linearizable query (`LeadQuery`), which writes nothing.
Our frames carry no query number, so the leader derives it from the flow number, which followers of every release echo.

## Cost

None in format. The clock of such a log stands, so `read` claims a span only up to its last entry.
While a log's members change, the query's quorum is too small, and a question still commits an entry.

## Test

`CurrentAnswersTest.questionsTakeNothingFromTheReserve`, and [its script](../../testing/repro/suspects/reads-use-up-the-reserve). `aDeposedLeaderDoesNotSayWhereALaneEnds` runs on a full disk too.
