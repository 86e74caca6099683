# One scan for all slices

**Problem.** `slow-drain` took 5.7 s against a bound of 5. Each of forty slices read the whole index and then its own scattered
records, one read at a time. The three replicas allocated up to 2 GB a second each and spent 100 to 200 ms of every second
collecting, and the lane's leader heard a progress report from each worker every millisecond.

| option | reads | against it |
| --- | --- | --- |
| each slice scans for itself (the first design) | 1.2 to 3 scans, and a call for each record | the above; small random reads from a cold disk |
| a cache of sorted stretches (not built) | 1 scan while slices stay within the cache | they drift by more than a node's heap, so it needs a common pace anyway |
| **a pack shares each read** | under 1.2 scans for 32 slices (`BacklogTest`), 2 MB at a time | slices must keep one pace |

The leader plans stretches from the index's summary, so six are under way at once, on all three replicas. A worker that holds a
backlog reports once for each quarter of it.

**Keeping one pace** was the hard part. `SweepTest` has the cases. What failed on the way:
- Packs of slices at exactly one offset. A new leader, or a second cut, finds each at its own. Now the hindmost draw level.
- Giving all new helpers to the first slice that was behind: 22 slices became 142, in a dozen packs. Helpers are now shared out evenly.
- Letting the quick go on only while their workers were idle. They crawled. A parting is now one decision.
- Making it permanent. One cold start of the workers left eleven slices reading alone. Parts that stay close now join again.

A dead worker holds its pack for up to 250 ms, less what the others have in hand.

**Measured**, in single runs, all safe, on a shared VM whose host took up to a third of its cores:

| | drained in | other keys' worst acknowledgement second, from the drain's start |
| --- | --- | --- |
| before: 2.8 million, 125,000 a second arriving | 5.5 s | 927 ms |
| after: 2.3 million, 80,000 a second arriving | 2.6 s (an earlier build, 5.5 s) | 862 ms, then 116 |
| after: 1.3 million evicted from the page cache, 45,000 a second, no split | 3.8 s | 960 ms, then 680, 311, 207 |
| after: `slow-drain` itself, with 8 cores taken | **6.4 s** | 1,183 ms, then 726, 409, 175 |
| the same, with 12 taken: it had collapsed 13 s before the drain | **28 s** | 23,000 ms |

**Live traffic is still hurt**, with or without a split. I guessed that the scans were the cause; they were not the only one.
- In the drain's first second the nodes' optimising compilers take 5 to 11 cores, and syncs slow down. A backlog in the rehearsal,
  and turning type speculation off, did not cure that. Fewer compiler threads were not tried.
- From a cold disk, a quiet lane's scattered records took up to 860 ms a page, and the disk read about 2.5 times the backlog.
  The kernel's read-ahead (8 MB there) is the suspect.
- Nothing yet makes a sweep yield to live traffic. The next thing to try is a window of reads for each log, which shrinks when its commits slow.
- Before any drain, 125,000 messages a second in one unsplit lane nearly fill its leader's loop.

**A seek** waited out a whole lease. Each log now tells the controller when the old group's slices have come back (`Recalls`).
