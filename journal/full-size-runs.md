# Runs at full size

## The question
Do the budgets and the new relays carry Tallyway on 300 real brokers, and how far is Braid then from a skeleton with only the packets and fsyncs?

One machine cannot say. The simulator has 30 brokers and no cost of CPU. The machines' tunnels grow dearer with the number of machines that talk, so the skeleton's tail was 32 to 38 ms on 30 brokers, and 63 on 300. And 5e4459dc collapsed only at full size.

## The run of 87d2dddb
`tallyway-short.yaml` ran once on 300 brokers and 150 load machines, of 4 cores each, without TLS. The skeleton then ran for 25 s on the same machines, with a relay tick of 5 ms and no split or fault.
Every packet passed through a software tunnel. The median machine had 2% of its CPU stolen, and the worst 53%. On one broker, TCP's median round trip was 11 ms.

| | d4f5477, on other machines | **87d2dddb** | skeleton | the aim |
| --- | --- | --- | --- | --- |
| safe; failed sends; map fetches | yes; 0; 0 | yes; 0 of 160 million; 0 | | met |
| longest write | 5.2 s | **9.8 s**; 2.1 after the cold start | | 5 s: missed |
| other keys' median, to acknowledgement | 39 ms | 38 | 25 | |
| their p99 in a typical second | 110 ms | **102** | 60 | 75: missed |
| in the worst second | 247 ms | **1,647** for lane-mates; 142 for the rest | 70 | 105: missed |
| the hot key's p99 | 281 ms | **232** | 48 | 150: missed |
| packets a message, before the sale | 4.4 | **4.02** | 3.62 | 3.8: missed |
| seals; sends redirected | 2,770; 5.6% | 141; 0.33% | | 300; 1%: met |
| brokers' cores, before the sale | 197 | 169 | | |
| changes of leader | about 50 | 62 | | |
| a fresh group rereads everything | 22 s | 9 s | | |
| most open files on a broker | 2,797 | 5,599; the median had 2,882 | | |

**It did not collapse.** The load began at its full rate on cold nodes, 820,000 sends were waiting after 5 s, and the backlog had gone after 12.
The machines cost 398 core-hours, of which 144 went in starting them and 82 between the last fetch and their return.

### The cold start
In the first 3 s, nineteen slow leaders gave way, and twelve lanes had split after 4. Log 217 was on a machine with a fifth of its CPU stolen, and took in a lane after 1.5 s. It then shed nothing until second 9, and the long waits ended when it did.
The code explains that: a log that had agreed to a move did nothing for 5 s, and only then began the 1.5 s in which it judges its machine.

Now it judges its machine meanwhile, since a hand-over moves no lane, and a log that is over 100 ms behind waits only 2 s. That has not run at full size.

### The split
The sale's lane began to split at 12,780 messages a second, and was sealed 0.2 s later. In the next second its broker's packets doubled, and its process took 1.2 cores. Relays refused 205,000 sends in the whole run.
The likely cause is that each of 20,000 producers must be refused once by the parent, and lane-mates' sends wait behind those in the relays' queues. It was not traced.

Three of the sale's twenty children were on machines that could not carry 11,000 a second, and split again. The hot key's p99 rose to 370 to 590 ms in those seconds.

### The typical second
A leader took 18 ms to save a send, on average. Collections were short: a median of 5 ms on brokers, and 7 in clients, where one in ten took over 25.
Questions about late sends (`Reach`) and their answers were 0.05 frames a message.

## Before the second run

### Two more causes in the cold start
A second reading of the first run's logs found these. Neither fix has run at full size, and `sim crowd cold-start` did not reproduce the long write, even with a slow broker.

- **A move that was declined got no answer.** In the first 16 s, 70 moves began and 12 were sealed. A log that is behind waited 2 s for the answer. Meanwhile it shed nothing else, and held back the heaviest key of each such lane.
  In a simulated overload, that cut a log from 11,000 messages a second to 2,400 for those 2 s. A decline is now sent.
- **The usual delay was the median of each log's highest in 5 s.** After a cold start that is over 127 ms, and delays are clamped to 255, so no log could be twice the usual for 5 s more.
  The logs agree: nothing shed or gave way from second 4 to second 9, and log 217 then shed. A log now counts with at most twice its latest delay.

The backlog itself began in the load machines. The one that we looked at had about 0.2 of its 4 cores idle in the first two seconds, while it compiled.

### Is a slow relay ever left?
Mostly, by the copies that overtake it. In `sim crowd stalling-broker` (seed 1), a broker loses a quarter of its time in stalls of 20 ms. A sound one relays about 275 requests a second, and this one:

| a producer judges a relay by | after 4 s | 10 | 20 | 30 | 40 |
| --- | ---: | ---: | ---: | ---: | ---: |
| its quickest trip in 16 | 109 | 55 | 40 | 23, after 29 s | 19 |
| **a CUSUM of trips that are slower than another relay's** | 109 | 59 | 18 | 7 | 4 |

The second is the simpler rule, and empties the relay. **It does not shorten the p99:** the closing figures were 73 and 74 ms. That broker keeps its log, since its median delay is usual, and its own keys make the tail.

### The typical second
Braid's p99 was 2.7 times its median, and the skeleton's 2.4 times. So most of the gap is in the median, of 38 ms against 25.
By the leaders' own histogram, 14% of saves took over 25 ms, and 1.9% over 50. A log has one entry in flight, so a send waits for a commit and a half, and meets any stall in either. Nothing has been changed for that.

### The hard cases together
`workloads/tallyway-hard-cases.yaml` is ready. Its like, `sim crowd hard-cases`, recovered on seeds 1 and 502, with longest writes of 3.5 and 2.6 s. **On seed 501 a write waited 6.3 s.**

- **A wrong guess:** that a relay's window of 4 KB starved a full leader. Keeping 16 or 32 KB, or halving only for a growing delay, changed nothing.
- **The cause:** one log's two survivors split their vote five times, over 2.9 s. Queues delayed their requests by up to 60 ms, and their first timeouts differ by at most 50. Now the worse of two tied candidates waits twice as long.

Seeds 501, 503 and 504 then recovered, with longest writes of 2.6, 3.8 and 3.9 s. The first closed with a p99 of 149 ms, against a limit of 150.
After the loss, a message costs 8 to 12 packets for two seconds, against 4.4 before it. About 20,000 new connections are part of that, and have not been looked into.

## The run of f3377538

### The question
Written before the machines were borrowed. With TLS, does the final data path keep every write under 5 s on 300 brokers: from a cold start, and through the hard cases together? How far is it then from the skeleton, and what do lane-mates wait at the split?

[Eighteen brokers](eighteen-brokers.md) cannot say. They have neither 20,000 producers with 32 relays each, nor twenty logs for the sale, nor a zone of a hundred nodes, nor the tunnels' cost among 450 machines.
We expect 500 core-hours: 144 to start, 100 for the sale, 45 for the skeleton, 110 for the hard cases, and the rest for fetching and slack.
