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

- Keeping a slice apart for a fixed distance because it had been stuck. Now a stuck slice is in no pack, and is waited for once it moves.
- The balancer "evening out" a backlog's slices. Workers look idle while they wait for each other, so it gave one two slices, and they
  never kept pace again: 3.1 scans after one pause. It now leaves a shared backlog alone.
- Making every slice wait 500 ms after a cut that had too few helpers. The next helpers all went to the pieces just cut: 2.8 scans.
- Parting only when workers are 40% idle, not 25%. No pack parted by mistake, but the lightest slices' workers lost 30% of their time.
- Believing one status. Two workers ran dry for a moment, and their pack parted: 2.1 scans. It now takes two statuses in a row.
- Taking a page that could not be sent for a failed read. The leader read for a dead worker, shunned itself, and so stopped the survivors for 200 ms.

A dead worker holds its pack for up to 100 ms, less what the others have in hand. Parting still goes by a worker's own figure for how
busy it has been, so a longer lull can still cost a scan.

**Measured**, in single runs, all safe, on a shared VM whose host took up to a third of its cores:

| | drained in | other keys' worst acknowledgement second, from the drain's start |
| --- | --- | --- |
| before: 2.8 million, 125,000 a second arriving | 5.5 s | 927 ms |
| after: 2.3 million, 80,000 a second arriving | 2.6 s (an earlier build, 5.5 s) | 862 ms, then 116 |
| after: 1.3 million evicted from the page cache, 45,000 a second, no split | 3.8 s | 960 ms, then 680, 311, 207 |
| after: `slow-drain` itself, with 8 cores taken | **6.4 s** | 1,183 ms, then 726, 409, 175 |
| the same, with 12 taken: it had collapsed 13 s before the drain | **28 s** | 23,000 ms |

## Live traffic comes first

**Wrong guesses.** That the scans hurt live traffic; then that the compilers did, or first touches of memory, or copying pages on the loop.
We sampled every thread's time and every sync, and binned acknowledgements by log and by 100 ms. Only the backlog's own log waited a second, and
its commits were nearly empty: appends were queueing *before* the loop. Each worker's report had the sweep sort its forty slices into packs
again, on cold code. That starved the workers, and a starved worker reports every millisecond.

| step | run | other keys' worst p99 in the drain's first second | drained in |
| --- | --- | --- | --- |
| before | `slow-drain` | 436 and 1,065 ms | 3.8 and 4.5 s |
| [less compiling in a sale](../modules/server/src/main/resources/dev/braid/server/node.options) | `slow-drain` | 107 | 3.7 |
| **a `BacklogThrottle` for each log** | `slow-drain` | 64, then 36 | 4.05 |
| that, and records' constructors prepared | 2 million, 90,000 a second arriving | 54 | 1.9 |
| that, and **no read-ahead** | 1.7 million, most of them evicted from the page cache; 60,000 a second | 44 (all other keys together; the run's worst class and second, 72) | 2.2 |

These are single runs, all safe. The cold one gave 32 when warm, but 219 as its sale began. Two more, in which the host took 8 to 17 cores, had collapsed before their drains began.

- **The throttle** plans at most once in 2 ms, however many reports come. Its window of reads starts at one, and halves ([not always](#yielding-only-when-it-helps)) when a commit takes
  10 ms more than twice the usual. It first grew by an eighth with each read, as in the table. That was full speed within 0.3 s, just when the
  compilers are busiest, and far too slow on a cold disk; so it now grows by one in 300 ms. A slice that has only just slipped out of memory needs no place in it.
  A new leader learns the usual time from its first 16 commits, even while it reads; it used to take it for zero, and crawl.
- **Read-ahead** fetched the other replicas' stretches too. Without it the disk read about 1.2 times the backlog, not 2.5, and no sync took over 12 ms.
  The throttle had a part in the latter: they were not measured apart. Recovery reads in order, so it keeps its read-ahead.
- **Not built:** sending pages without the loop or the heap. Encoding them is 3% of the leader's loop, and collections took 11 ms at most.
  Nor direct reads, which would take a warm backlog from the disk too.

**What is left.** No one stall, but a fuller machine: at 1.7 million messages a second, everyone's median goes from 7 ms to 20. From a cold disk, quiet lanes'
scattered records filled the window for the first second. And before any drain, 125,000 messages a second in one unsplit lane nearly fill its leader's loop.

## Yielding only when it helps

**Problem.** One run of `slow-drain` in five took 7.5 s, and had two seconds of about 300 ms. It was not traced, so we asked what could starve a drain, gave the
simulated disk a time for reads, and tried each idea (`DrainPaceTest`, seed 1; undisturbed, the drain takes 3.0 s).

| during the drain | before | now | the change |
| --- | --- | --- | --- |
| every disk hiccups five times a second | 12.2 s | 3.1 s | A stall slows one commit, however long it is. The window halves only if another follows within 16. |
| syncs take 20 ms, for another reason | 14.0 s | 4.4 s | After 40 slow commits at one read, reading stops for 4. What they take is then the usual. |
| every node stalls for 300 ms | a follower reads nothing more | all three read | One late read had a follower shunned for 5 s. Now that takes two in a row (`ReadSources`). |
| every read takes 400 ms | followers read 4 MB each of 57, and 43 reads are repeated | 14 MB, and 7 | A follower is late only by comparison with the leader's own reads. |

The third fits the bad run: its stall of 270 ms came 3 s into the drain, and would have left the leader to read the rest alone. That is a guess, and what caused the stalls is still unknown.

**The price** is paid when reads do slow the commits. With each read adding 15 ms to its disk's syncs, live p99 over 20 seeds was:

| rule | median, ms | seeds over 50 | against it |
| --- | --- | --- | --- |
| never yield | 78 | 20 | |
| halve at every slow commit (before) | 31 | 1 | the first two rows above |
| halve at the second | 38 | 2 | |
| **that, and one read for 30 ms after any slow commit** | 34, in a trial that held for 8 commits | 1 (seed 19: 132 ms) | |
| halve at the second, and grow four times slower near the size that hurt | 27 | 0 | One burst as a drain begins, when its code is cold, would hold it back for 2 s. Reasoned, not measured. |

**On real processes** the seed that had taken 7.5 s then took 3.9, again as a fresh VM's first run, and other keys' worst second of the drain was 46 ms, not 311. That is one run.
**From a cold disk it misses.** With six brokers on one 8-core VM and one disk, 580,000 messages of 1 KB were evicted from the page cache. They drained in 10 s, in which the disk
read 936 MB, and other keys' p99 was 39 to 142 ms in each second, against 20 before. The drain's limit was 2.5 s. We did not find whether the disk or the cores were full.
Our own machine could show nothing: its host took 9 to 21 cores in every run. `slow-drain` collapsed before its drain, with the old code and the new (both safe; sends failed in the second).
A smaller backlog, evicted from the page cache, took 11.6 s before and 10.3 s now, with live traffic far over 50 ms in both.

The window never stays below one read, so a disk that one read overloads still delays live traffic.

**Equal disks.** `ThrottleTest` failed in 5 of 18 seeds: one long sync made the leader hand over to a peer whose syncs took 80 ms too. A follower has one entry in hand at a time, so
its disk looked fit unless a single sync took over half a second. The successor must now have kept up for a second.
We guessed wrongly that this was why the runner's `slow-disk` causes no
hand-over, added a second rule, and took it out again. That fault ends all waiting syncs together every 200 ms, so they are never late for ten ticks in a row, and the leader does not think its disk slow. No write waited over 20 ms.

**Evening out.** Workers that joined were still uneven after 5 s in 2 of 18 seeds, since a worker with two slices too many shed one with half the chance that it should. It is now 1 of 40.
Those moves then took the turns of ones that relieve a strained worker (`SplittingTest.aKeyThatKeepsGrowing…`), so relief now comes first. That test still fails in one seed of eight, as it did
before: a slice's work is reckoned as if it had its worker to itself, so one that shares a full worker is cut late.

## Seeks

A seek to a time puts each cursor at the start of a segment, and the reads skip what is older. Until a worker had run, that counted as lag. The leader now looks up the exact offset (`TimeSearch`), for its reports only.

**A seek** waited out a whole lease. Each log now tells the controller when the old group's slices have come back (`Recalls`).
