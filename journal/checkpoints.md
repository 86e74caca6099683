# Checkpoints are encoded off the loop

**Decision.** As a segment closes, the loop freezes the log's state, and a task of the folder's encodes it. A producer's rows are shared with the frozen copy, and copied only if they change before it has been encoded.

## The problem

Each replica encoded every producer's row for every lane, on the loop, and then copied the result twice more into its file. With 700,000 rows that took 25 to 35 ms, which made most of the bad seconds below a node's ceiling.

## How it works

`Lanes.snapshot` gathers values that never change: lanes' images, the catalog, and an array of references to each producer's rows (`Sequences.Frozen`). `Archive` has them encoded and checksummed by `Folder.read`, which the simulator runs later, on its one thread.
So the seeds apply further entries between the freeze and the encoding, as a node does.

Saves and deletions keep their order in one queue. `Archive.latest` has no state any more, since nothing read it but for its length.

## What it gains

[Rows.java](trials/checkpoints/Rows.java) applies thin producers' appends to one log of 67 lanes, and closes a segment after every 200,000. These are the loop's CPU times, in three runs in turn on three cores of a shared machine.

| producers; rows | closing a segment, ms: each run's median | its worst |
| --- | --- | --- |
| 6,000; 402,000: fb4bf858 | 12.4, 8.4, 15.9 | 19.7 |
| … now | 2.3, 1.5, 3.1 | 5.5 |
| 20,000; 1.3 million: fb4bf858 | 27.5, 40.0, 30.4 | 46.7 |
| … now | 2.1, 2.0, 2.4 | 2.9 |

The older figures leave out the file's copy and checksum, which have left the loop too. The bytes are the same, and so is the node's CPU in all. Applying took 380 to 1,190 ns a message on both sides, which is the machine's noise.
The program encodes at once, so it does not show the cost of copying the rows that change meanwhile: at worst, one copy of all.

What is left on the loop is the segment's index, whose checksum names the segment, and named producers' watermarks.

## Options

| option | why not |
| --- | --- |
| Encode a few producers in each turn | The loop does the same work, and still needs the copy on write |
| Copy all rows at the freeze | 27 MB, in 40,000 arrays |
| Copy each producer's at its first change after every freeze | It needs no shared counter, but sends all the rows through the collector at each checkpoint |
| Let the folder's writer call the encoder | It keeps the order for nothing, but the count of unsynced bytes needs the length first |

## Other work that grew

| work | what changed | before | after |
| --- | --- | --- | --- |
| [A change of the catalog](bugs/workers-that-start-together-give-up.md), among 250 topics | Lookups by ID | 250 workers in turn: 69 to 162 s; together, most gave up | 18 s; 8 s |
| [One worker's 20,000 lanes](bugs/lone-worker-crawls-again.md), on two cores | An index of its slices; no rebalancing; ticks in turns | First message after 11.2 and 9.8 s; all in 40 and 36 s | 4.2 and 4.7 s; 13 and 33 s |

The first row's earlier figures are the finder's. The second row's ran in turn, and its three changes were not timed apart.

The slower run had 23 elections, and the quicker 4. They begin while the topic is being filled, when three cold nodes share two cores and most of each loop goes to meters.
`SealPlanner.watch` asks about every open lane each 10 ms, and each `Meter` takes every step, even of silence. That still grows with lanes.
