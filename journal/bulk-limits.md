# What may limit `bulk`

**The problem.** Three nodes carry 0.75 million messages a second, and must carry 2 million. At a million, 15% of the sends fail.

**This page comes from reading the code, and from earlier runs. Nothing here was measured anew, and no code was changed.** A message is taken as 170 bytes.

## Why sends fail

The benchmark's producers never wait for room (`BraidClients` sets `maxBlock` to zero). Once a buffer of 32 MiB is full, whatever exceeds the cluster's rate fails at once.
So 15% failing at a million is what a flat ceiling of about 0.85 million would look like. A producer on its defaults would block instead.

## The candidates

| limit | arithmetic | the trial that would show it |
| --- | --- | --- |
| A node's loop | [Loops took 3.5 µs a message](several-loops.md#bulk), which allows three of them 0.86 million. That matches the ceiling. At 2 million they have 1.2 µs | Each thread's CPU at a million, on a calm host |
| One entry of 1 MiB in flight (`Proposals`) | It holds about 5,800 messages. A commit's whole cycle must take under 17 ms at a million, and under 8.7 ms at 2 million. Collections of 8 ms fall within it | Larger entries |
| Windows that exceed a leader's queue | 12 producers may each have 1,024 sends in flight to each of a log's 16 lanes, which is 33 MB. `Intake` refuses from 8 or 12 MiB, and `Window` narrows only after 100 ms of queueing. A refusal resets the window to one, and its sends go again | `intake.pushed_back` in overload |
| The leader's cache of 4 MiB (`LogSettings`) | It holds 70 ms at a million, and 35 ms at 2 million. A worker that is further behind is served from disk | A larger cache |
| The generators | `Plan` gives at most one thread to each of 12 producers. At 2 million each has 6 µs for a message, and took 3.7 | Their lag |

The loop is the likeliest first limit, and the entry the second. In those earlier runs, all processes together would need about 30 of 32 cores at 2 million.

## Work that is still done for each message

- `Intake` makes an `Arrival`, and asks for the disks' room and the queue's limits. `Proposals.add` works out when the entry is due. A run could share these.
- `Arrival.onSaved` updates the meter, the delay, the throttle, two metrics and the answer's row.
- All three replicas check each append's sequence, where a run could be judged once.
- `Scan` makes an object for each item of a page.
- The producer and the worker each take a SHA-256 of every record, because `MessageId` is a record that holds it.
