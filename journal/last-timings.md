# The timings and seeds of 0.3.0

All runs were of 71ff25fb, one after another on a VM of 32 cores that ran nothing else. Its host was crowded at times. [The manual](../docs/performance.md) has the figures of every run but `steady`'s. Each was safe.

## What they say

- **`flash-sale` is slower than on 0.2.0.** Other keys' worst second was 485, 139 and 97 ms, against 52, 57 and 29. Their typical second was 67, 37 and 32 ms, against 28, 26 and 23.
  The first pair says little, with 17% of the CPU stolen. But the new code was worse in the other two as well, with under 3%. It always ran first in its round, and always had more stolen, which we cannot explain.
- **Brokers' and clients' CPU rose from about 86 s a million to 94.** Nearly all of that is the brokers'. We guess that the threads which a node now has cost that much, and that six nodes on one machine then [wait for cores](short-of-cores.md). That is not traced.
- **The new code is better where the old one collapsed.** In `sale-beyond-the-ledger`, other keys had 115 ms, where 0.2.0 has had 6 and 9 s, and the ledger was 96% busy during the backlog. `dense-sale` at 60,000 a second for each node kept up, and its worst second was 70 ms. Neither was run on 0.2.0 this time.
- **`failover-at-peak` met its aims in its one run,** with 37 ms and no write over 1 s. Earlier runs gave 94 to 664 ms, so one run does not settle it.
- **An ordinary day costs more too.** In one pair of `steady`, brokers took 145 CPU seconds a million, against 121 on 0.2.0. Median delivery was 7.9 ms against 7.3, and other keys' worst second 18 against 55.
- **`oversized-sale` and `bulk` at a million are still missed by far.**

Not run: the second and third seeds of the harder loads, `dense-sale` at its full rate, `bulk` at half a million, `announced-cliff`, and the sale with a copy for Kafka's consumers.

## Fresh seeds

3,500 ran, of the 10,000 that were planned, and none failed: 1,000 from 61,000,000 on cefe6913, and 2,500 from 62,000,000 on 71ff25fb.
457 needed an operator for [restart-beside-an-outage](bugs/restart-beside-an-outage.md), and 4 for [disk-lost-at-founding](bugs/disk-lost-at-founding.md). The slow classes that CI leaves out were not run.

## After the changes to threads and pacing

[The manual](../docs/performance.md) now has three runs of 56821784 and two of 0.2.0, in turn on 32 idle cores, and one of `oversized-sale`, which had given 463 ms and a write of 12.5 s. There was no time for 0.2.0's third run, or for the other loads.
These were its rows for 71ff25fb:

| target | producers | others | hot | longest write | brokers' CPU | clients' CPU | a broker's MB | stolen |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Braid 0.3.0 | 2,000 | **485**; **139**; **97** | 2,212; 367; 264 | **5,105**; 1,534; 1,552 | 44 to 48 | 47 to 49 | 576 | 17%; 2.9%; 2.2% |
| Braid 0.2.0 | 2,000 | **52**; **57**; 29 | 408; 227; 37 | 2,125; 1,088; 55 | 38 to 41 | 46 to 47 | 565 | 3.0%; 1.8%; 0.9% |

Two more pairs of those builds gave 94 and 74 ms, against 37 and 71.
