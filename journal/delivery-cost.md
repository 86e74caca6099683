# What a message costs a worker

**Decision.** A message stays encoded until a handler's thread asks for it. A slice fills a sixteenth of a call at each turn. A handler's thread goes on to the next call for up to 0.25 ms.

## The problem

`bulk` is to carry 2 million messages a second. A profile of one batch worker, with messages of 20 bytes, had 60% of its CPU under the inbox's lock.
Decoding took 39%, the ID's SHA-256 among it 15%, and the run queue 9%. The decoded message was then copied for the handler, which took 7%.
The worst gap was between styles: a blocking handler with a concurrency of 64 was four to five times slower than one with a concurrency of 1.

## Method

[`HandlerStyles`](trials/HandlerStyles.java) has one worker drain a backlog of four lanes from one node, with a handler that only counts. Both shared three cores of a busy machine.
Each figure is the median of three rounds. The same code differed by up to 40% from one minute to the next, so trust only the large ratios.

## What each change gains

Messages of 20 bytes. Each row adds one change, and the rows were run one after another. Each cell is millions a second, and then µs of the worker's CPU for a message.

| | batch | one at a time | 64 threads |
| --- | --- | --- | --- |
| before | 1.13; 0.89 | 1.02; 1.05 | 0.25; 7.6 |
| decoded once, outside the lock | 1.63; 0.71 | 1.34; 0.88 | 0.24; 7.7 |
| a turn is a sixteenth of a call | 2.64; 0.49 | 1.47; 0.79 | 0.40; 5.3 |
| a thread goes on to the next call | 2.07; 0.55 | 1.46; 0.78 | 0.77; 2.3 |

The turn can affect only batches, and the last change only threads: the rest of those rows shows the noise. In an earlier pass, on a busier machine, decoding once gained nothing that could be seen.
The turn then took batches from 1.29 to 2.34 million, and the last change took threads from 0.22 to 0.52.

A thread stops after 0.25 ms because virtual threads are not preempted. One that never stopped could keep another call, which has begun, from a carrier until it timed out.

## Every style and size

Messages a second, before and after. These two passes were half an hour apart.

| | 20 bytes, millions | 10 KB | 1 MB |
| --- | --- | --- | --- |
| one at a time | 0.97, 0.96 | 29,200, 29,400 | 522, 686 |
| batch | 1.49, 1.74 | 29,000, 31,700 | 639, 738 |
| asynchronous | 1.18, 1.31 | 27,600, 30,300 | 656, 749 |
| asynchronous batch | 1.28, 2.02 | 27,700, 31,600 | 608, 728 |
| 64 threads | 0.32, 0.63 | 19,500, 30,700 | 519, 691 |

The gain at 1 MB is noise: back to back, batches ran at 695 before and 661 after.

At 10 KB every style stops at 300 MB a second, with the worker half idle. That fits `BacklogThrottle`, which begins a log's reads every 2 ms, from one to six at a time, where a lone slice's read is one page of 224 KB. We did not test that.

## What was left alone

- **The ID's hash is not lazy.** `Delivery` and `MessageId` are public records, so they can hold no state but their components. As classes they would break record patterns, and serializers that go by components.
  The hash is now outside the lock, so concurrent calls compute it side by side.
- **A message copies its record out of its page.** Otherwise one stuck message would keep 224 KB alive, beyond what `bufferBytes` counts.
- **The leader's pages.** A `bulk` of three lanes at 125,000 a second was profiled on three cores, which it overloaded. All of `group` and `storage` took 6% of the nodes' CPU, and building pages 2%.
  Credit, leases and the frame are already handled once for each page. Each message costs a look at the index, three varints and a copy.
