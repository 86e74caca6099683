# Compressing what is stored

**Decision.** From format 6, each replica's compactor rewrites a segment a minute after it has closed, with zstd at level 1, in blocks of 64 KB. The index stays plain.

## The problem

A byte of JSON payload took 1.33 on each replica, so a day was 520 GB on each of 300 brokers. A producer sends a message or two at a time, and has nothing to compress.

## Options

| Option | Why not |
| --- | --- |
| The same bytes in a compressed container | It would keep the entries, and the index file. But it is a third form of segment for every repair and refill to know, and a reader of one lane would unpack all lanes. Not built |
| Compress each entry | It would also spare the traffic between zones, and most of the writes below. But it is on the path of every commit, and changes `Entry`, `Run`, `Scan` and `Recovery`. Only its ratio was measured |
| **A compacted segment may be compressed** | Chosen |

A compaction already survives a crash at any point, checks each record that it copies, and is checked by `Inventory` before its sources go. Peers already mend each other across its forms. So compression adds one flag to `Segment`, and one way to read a record.

- **Each block is unpacked and compared before it is written.** All three replicas run the same code, so a mistake would cost all three copies.
- **Each megabyte is sorted by lane,** so that a lane's reader unpacks little else. What that gains by itself was not measured.
- **A file's name has its checksum.** Replicas with one version of zstd make the same file, so a refill still streams from both peers. With two versions they have different files, as after different compactions.
- **It yields by resting** for as long as each step took, on top of the compactor's pace.
- **Eight samples decide.** A segment that they shrink by less than a quarter is left alone, and is sampled again only after a restart.

**What it gives up.** A follower that is over a minute behind is refilled with files, since the entries are gone. Damage costs a block, and not a record; or the whole file, if it hits the table at its end. That matters only to an export of the last copy. Quotas still count plain bytes, so they stop a topic a little sooner than the disk requires.

## What zstd leaves

[`Ratios.java`](trials/compression/Ratios.java), on one plain segment from 200 producers. It had 181,562 messages of 294 bytes, which took 369 each in the log and 24 in the index. The cores were shared and the times are single passes, so trust only the sizes.

| pieces | level | bytes a message | µs to pack; to unpack |
| --- | ---: | ---: | --- |
| 64 KB | -1 | 134.9 | 0.6; 0.5 |
| **64 KB** | **1** | **108.9** | 1.1; 0.8 |
| 64 KB | 3 | 107.8 | 1.0; 0.8 |
| 64 KB | 9 | 105.2 | 5.2; 0.5 |
| 16 KB | 1 | 113.8 | 1.6; 1.5 |
| 256 KB | 1 | 106.6 | 0.7; 0.3 |
| each entry, of 43 KB on average | 1 | 109.9 | 2.9, with cold code; 0.9 |
| the index, in 64 KB | 1 | 17.4 | 0.1; 0.03 |

Compressing the index would save 0.02 for a byte of payload, and every search would unpack blocks. **Entries compress as well as segments** in a log of 15,000 messages a second, so they would cut its traffic between zones to 30%. A quieter log's entries are smaller, and would gain less.

Real nodes also drop the entries' headers and commands, and sort by lane. For a byte of payload, with the index, they stored:

| events from | script in `testing/repro/stress` | plain | compressed |
| --- | --- | ---: | ---: |
| 200 producers, at 15,000 a second | `written_bytes.py` | 1.35 | **0.40** |
| one producer, whose orders have four events close together | `stored_bytes.py` | | 0.28 |

## Where 3.2 bytes go

`written_bytes.py` counts the sectors of a fresh ext4, with 15,000 events a second on three nodes. These are single runs of 25 s, on three or four shared cores.

| logs that take them | filler | written for a byte of payload | nodes' CPU, µs a message |
| --- | --- | ---: | ---: |
| three | after any entry of up to 32 KB | 3.26 | 87 |
| three | none | 3.35 | 94 |
| one | after any entry of up to 32 KB | 2.66 | 57 |
| one | none | 2.02 | 59 |
| one | **where entries are usually 12 KB or less** | **1.93** | 66, on a later commit |
| three | the same, with segments of 8 MiB that are compressed after a second | 2.99 | 102, on that commit |

By arithmetic, with entries of about 7 KB: 1.33 is the data and its index, 1.25 is [filler](cheaper-syncs.md), and 0.7 is the page of 4 KB that each sync writes again. Compression writes its 0.4 later. So with full segments expect about 3.6, though only the last row measured it.

**A wrong guess** was that filler is the waste. Without it each sync commits the file system's journal, which for small entries costs as much. It is needless only among large entries, where one small one used to bring 256 KB of it. So `Filler` now goes by the mean of the last few.

**So a quiet log still writes over 3.** What would lower that is to reuse old segments' files, which needs neither filler nor the journal, or to compress entries. Both change recovery, and neither was built.

## The scrubber's pace

It read 4 MiB a second, so a pass over a large log outlasted the retention. It now reads at least twice the log's size in the log's *lifetime*: each lane's age, weighted by the rate at which it replaces its bytes.
An age covers limits of time and of size alike. It counts as an hour at least, or a sale would be reread as fast as it was written. Only `ScrubPaceTest` has shown this, in simulated time.

## Cold reads

`stored_bytes.py` has a new group of four workers read 4 million events, twice, each time from an empty page cache. Other keys send 1,000 a second. Three nodes and their clients had eight cores, and shared a disk with other work.

| | read, messages a second | other keys' worst second, ms: first read; second | calm; while segments were compressed |
| --- | ---: | --- | --- |
| compressed | 1,027,000; 1,002,000 | 74; 21 | 21; 27 |
| compressed, on a busier machine | 647,000; 589,000 | 49; 38 | 21; 40 |
| fb4bf858, straight after | 400,000; 461,000 | 89; 77 | 92; 28, with nothing to compress |

A node held 400 MB, where fb4bf858's held 1,596. The aim of 50 ms was met in three reads of four, and fb4bf858 missed it even when calm, so the machine's noise is as large as the difference.
The second of 74 ms was the one in which the group began, and had read 21,000 messages. Later ones were at most 20 ms. The nodes' first run of that code is a guess at the cause, and was not traced. No rule of `BacklogThrottle` changed.
