# Lanes that have fallen out of memory must catch up

**Decision.** A slice's page window does not shrink while the slice waits for its turn to read the disk.
A slice sends from the cached tail as soon as its reads have reached it, without waiting for them to end.
Neither adds a constant.

## The problem
With CPU short, `bulk` showed a delivery p99 of 5 to 8 s while acknowledgements were prompt. We logged every lagging slice twice a second, in a cold start at 330,000 a second on 8 cores.

1. A leader caches 4 MiB, a quarter of a second of this traffic. One stall of the workers put all 16 lanes of a log on disk.
2. `ReadWindow` mostly allowed one read at a time, about 20 a second, so a lane's turn came every 800 ms.
3. A read is no larger than the slice's [page window](narrow-links.md), which was what had arrived in the last 250 ms. It had decayed to its floor of 32 KB by each turn.

So the log was read at under 1 MB/s and written at about 17. The workers were idle, and the lag grew for 10 s, until the turns happened to come fast enough for the windows to open.

`ManyBacklogsTest` reproduces this with a slow disk, and showed a second fault. A read that ended at the cached tail took long enough for the tail to move on, so the slice needed another read, and so on.

| messages behind, at 3,000 a second, after a pause of 2 s | after 1 s | 6 s | 20 s |
| --- | ---: | ---: | ---: |
| before | 8,722 | 16,825 | 39,095 |
| the window is kept | 8,722 | 4,094 | 553 |
| **and the tail is sent during the last read** | 8,722 | 14 | 8 |

## On real processes
`bulk` on 8 cores, with every worker stopped for 1 s as measurement begins, so the least possible p99 is about 1 s. Delivery p99 in ms for seeds 1 to 4, run alternately. All were safe.

| a second | before | after |
| --- | --- | --- |
| 200,000, on a slow VM | 8,847; 2,343; 1,917; 2,130 | 1,294; 995; 1,024; 979 |
| 250,000, on a faster one | 1,229; 1,122; 967; 1,122 | 971; 1,004; 1,122; 1,008 |

## Wrong guesses
The limit on the rate of reads is off when a log has one live group. The lag needed no split and no parent: the traced run kept its 48 lanes.

**The sends that were never acknowledged were no stall.** A cold start fills the producers' buffers, and the runner sets `maxBlock` to zero, so further sends fail at once as not written.
The runner counts that as an endless wait. In the four runs where we looked, the send that it named had failed within 2 µs. In every run, exactly the acknowledged messages were delivered.

## Not settled
- Pages from memory can overtake a slow read. A worker keeps 256 such pages for a slice; more are dropped, and resent after a second.
- Reported queueing still halves the number of reads. Two runs without that rule never fell far behind, so they say nothing.
- In a cold start under overload, brokers propose to move their lanes to others that are as slow. The runs ended with no seal.
