# Eighteen brokers, each with its full load

## The question
Written before the machines were borrowed. [On 300 brokers](full-size-runs.md), Braid's median was 13 ms over the skeleton's, and [no stage explains that](packets-and-waits.md#waits).

1. Is it BBR? The machines default to it, and the skeleton asks for CUBIC. Loopback has no round trip, so one machine cannot say.
2. Is it the naps, the relay's tick or the pace of commits, where every packet also costs a tunnel's CPU?
3. How long does a write wait if the load begins while a machine of 4 cores still has 4,256 handshakes to make?

The smallest cluster that has the full size's load on each machine, and districts of several nodes, is 18 brokers and 9 load machines.

## The answers
**None of those is the cause, and nothing was changed for them.** The handshakes cost about half a second here. **That misled us:** [at full size](full-size-runs.md#the-run-of-f3377538) the cold start took a minute.

The code was b3afc569 with [switches](trials/eighteen-brokers.patch), on machines of 4 cores, with TLS: 90,000 messages a second, 120 lanes and 60 workers. Every run was safe. They took 32 core-hours.
In this table, 12,800 producers had 3 connections each, so that a broker had its full 2,133. After 20 s of warm-up and 15 s more, a sale rose to 30,000 a second in half a second.
Each row is one run, in this order. Times are ms. The median machine had 1 to 3% stolen, and the worst 11 to 20%.

| | median | typical p99 | worst second | longest write | packets | brokers' cores |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| unchanged, on BBR | 26.9 | 58 | 180 | 4,203 | 3.77 | 14.5 |
| CUBIC | 30.1 | 61 | 338 | 2,503 | 3.75 | 14.4 |
| the skeleton, on CUBIC | 23 | 41 | 53 | | 3.50 | |
| the skeleton, on BBR | 22 | 38 | 43 | | 3.51 | |
| a relay's tick of 5 ms\* | 28.7 | 65 | 334 | 1,423 | 3.90 | 15.0 |
| a loaded node naps 1 ms, and keeps its writes\* | 31.9 | 63 | 475 | 2,539 | 3.71 | 13.3 |
| a client naps 0.5 ms\* | 26.9 | 61 | 334 | 1,590 | 3.80 | 14.9 |
| unchanged, again | 28.0 | 56 | 344 | 2,220 | 3.76 | 14.6 |
| 2,400 producers, and a profiler on a quarter of the machines | 29.1 | 71 | 126 | 1,847 | 3.69 | 14.1 |
| commits 6 ms apart | 27.1 | 67 | 350 | 2,070 | 3.82 | 13.1 |

The median is that of the sale's new neighbours, who were nearly all other keys. The counters of the last two rows lack two brokers.

- **BBR was a wrong guess twice.** All 98 sockets that we read on one broker were still in its start-up, which paces nothing here, and none had unsent bytes.
- **The worst second is the load machines',** at the split: sampled sends of over 100 ms spent 76 to 124 in their producers. Each machine had ten times its producers at full size.
- **Threads wait for cores.** On three brokers, the loop ran for 0.44 to 0.53 of the time and waited to run for 0.09 to 0.19. A producers' loop ran for 0.23 to 0.33, and waited for 0.14 to 0.30.
- **A loop's profile is flat.** Raft and applying take 21% of a node's, its own socket calls with their TLS 24%, and clients' requests 10%.
- **Traces' `network` and `worker` stages include the machines' clock errors.** Their means rose from run to run while the latency did not. Trust only the other stages across machines.

### Handshakes
With 2,128 producers of 17 connections each, a load machine's one loop made about 4,000 handshakes as the load began. The longest write was 0.95 s.

In the starred rows, `ready()` waited until half of a producer's connections were welcomed. That took this 0.95 s to 0.54. We did not keep it: it only moves the handshakes out of the measured time, and a program that sends at once gains nothing.

With that switch, 7,660 producers of 5 connections each lost a zone of 6 brokers for 15 s. The longest write was 2.9 s, and none failed.
