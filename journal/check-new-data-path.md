# The check, on the new data path

In 13 runs and 1,323,773 messages, none was lost, repeated, reordered or skipped. Every run is listed. They ran one at a time on six cores, which CI also used: the load was about 45 to 95 on 32 cores.

| commit | timetable | promises broken | messages | writes over 5 s | seconds over 50 ms; and more while the machine stalled |
| --- | --- | --- | --- | --- | --- |
| 9f0f8698 | `named` | none | 89,982 | 0 of 72,238 | 0 of 13; 4 |
| 9f0f8698 | `crashes` | B14 | 134,347 | 1 of 98,926 | 0 of 62; 10 |
| 9f0f8698 | `frozen` | none | 122,044 | 0 of 96,741 | 0 of 44; 1 |
| 9f0f8698 | `calm` | none | 68,782 | 0 of 50,911 | 0 of 67; 1 |
| dadad85f | `disks` | none | 104,312 | 0 of 77,004 | 0 of 14; 4 |
| dadad85f | `turns` | none | 67,679 | 0 of 51,195 | 0 of 24; 0 |
| dadad85f | `cuts` | B17 | 137,874 | 0 of 101,647 | 1 of 89; 8 |
| fe41a500 | `readmit` | none | 62,837 | 0 of 46,247 | 0 of 8; 3 |
| fe41a500 | `grpc` | none | 174,302 | 0 of 145,785 | 0 of 21; 11 |
| fe41a500 | `kafka_sale` | none | 35,912 | 0 of 35,395 | 0 of 1; 0 |
| fe41a500 | `pledges` | B14, B16 | 140,463 | 592 of 103,694 | 1 of 11; 0 |
| fe41a500 | `mounts` | B16 | 68,433 | 0 of 51,949 | 1 of 18; 6 |
| fe41a500 | `kafka` | B14 | 116,806 | 2,072 of 91,639 | 0 of 20; 1 |

- **`crashes`.** A starting producer's write waited 6.1 s in the hasty rolling restart, with 5.4 s of stalls. It was not traced, and may be [restart-beside-an-outage](bugs/restart-beside-an-outage.md). One thread of simulation, at the lowest priority, shared the cores earlier in that run.
- **`pledges`.** Writes waited up to 8.7 s when a node restarted beside a hung disk, until that disk came back. This step is a known case of the same open bug, and the timetable broke B14 on a54b328d too.
- **50 ms.** One second each had a p99 of 55 ms in `cuts`, 56 ms in `pledges` and 76 ms in `mounts`, with no stall to explain it. The last two were outside any fault. None was traced.
- **`kafka`.** A send of kcat waited 33.6 s, across three faults, with 12.1 s of stalls. Another waited 10.8 s after one freeze. See [frozen-kafka-gateway](bugs/frozen-kafka-gateway.md).
- fe41a500 changed the cores after the earlier runs. The other timetables were not run here.

## A second reading of the testers' fixes

The reader wrote none of them, and only read them. None was found to lose, repeat or reorder a message.

| Fix | What was asked of it |
| --- | --- |
| 91f766cf, a denial by a forgotten node | Sound. It only leaves out the note of a refusal, for a node that is no longer dialled |
| 08e20fac and ad56c528, tunnels to a new leader | Sound. Advice that is dropped with a link comes again on the next. A repeated probe does not restart the count of silence, and tunnels keep their budget |
| 38e041c8, a retired lane | Sound. It only narrows what a parent's log reports |
| f780b01d and 2494d2c8, `QuorumCheck` | Sound. A client that has not authenticated can start a quorum read, but each thread has one at a time |
| ea9e0a47, `SequenceCheck` | Sound for a client that retries its oldest batch first, as the port already required. A fresh batch is above the last that was sent back, so it cannot begin a connection |
| 217cf872, the Kafka read-back | It acknowledges only a record whose ID and fingerprint were found, and each charge has its release. See the lead about clocks below |

## Leads that are left

None of these has a test. The first four are another tester's.

- Under 16 nodes, an idle link that has just been cut [may still delay](bugs/late-tunnel-to-a-new-leader.md#fix) a worker's tunnel to a new leader.
- A worker whose first tunnel fails can lose its slice in the middle of a call. Either of these would put a sub-key in two calls at once.
- A topic's quota can overshoot by one frame: 2.86 MiB were stored against a quota of 2. The manual now says so.
- A request that is sent just before a half-close may go unanswered.
- By reading only: `LaneSearch` looks back 10 minutes on its own node's wall clock, and compares that with the logs' timestamps. A gateway whose clock is over 10 minutes fast would skip every sealed lane, and so take an honest retry for a clone's. It would give no false acknowledgement.
