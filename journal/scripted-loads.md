# Scripted loads in the simulator

**Decision.** Load control is tested by scripted loads in simulated time, on the default tuning.
Slow workers make a lane hot at a rate that is cheap to simulate.
Random seeds check safety only.

**The problem.** Random seeds check safety. They do not say whether a lane splits soon enough, merges
back, or leaves its neighbours alone. The tests in `sim/…/cases` each offer one load and judge the
delays in simulated time. Workers that take a millisecond make a lane hot at a rate that is cheap to
simulate, so the tuning is the default, but for large messages (a tenth of a lane's bytes) and
retention by size (small segments). What they found is in [bugs.md](bugs.md).

**What still falls short.** The tests run on seed 1; `-Dbraid.seed=N` tries another. On seeds 2 to 9,
with no broken safety promise:

- Evidence comes by the message, so a slow lane's ramp is seen late. With workers of 1 ms and a
  climb of two workers a second, lane-mates had a worst second of 79 to 88 ms on three seeds. At 20 µs
  the flash sale is split at 32 to 37% of one worker (six seeds).
- On one seed a worker was still 80% busy two seconds after a ramp, with others under 30%.
- A cut does not always use every idle worker: seven of eight, on one seed.

**Slices do not read a backlog exactly once.** Each reads the whole index, and the gaps of up to 2 KiB
between its records, since one longer read should be cheaper than two. Bytes asked of the disks, with
no page cache, against one reader's:

| messages | 8 slices | 32 slices |
| --- | --- | --- |
| 1,000 bytes | 1.4 | 1.2 |
| 200 bytes | 3.0 | 2.4 |

The index's part grows with the number of slices; the gaps' part shrinks.

**Where a test was wrong.** Two of `GateTest`'s cases could send to the children only after the parents
were finished, and so time the sender. They now have larger backlogs, and assert that the children's
messages were saved first. The test of three levels grew eighty-fold, which two levels of six ways can
carry; it now grows two-hundred-fold.
