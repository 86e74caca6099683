# What each interface costs

**Result.** The worst gap is still the Kafka producers' port with large records and Java's default `batch.size`: a fifth of the native rate. Next are Python and TypeScript workers with large messages, at a third. Both are traced below, and neither is fixed. `read --json` has since been [brought closer](#read-with-large-messages) to `consume`.

## Method

```sh
clients/stage CLIENTS
TMPDIR=/dev/shm bench/interfaces/run RELEASE CLIENTS 3 330:120000 13000:12000
```

The release was built from 158a1e0a. **Three nodes and the client shared two cores,** which they nearly filled, and the data was on tmpfs, so a sync cost nothing. The rates are therefore far below a real cluster's: only the ratios count.
The machine's other cores were busy, with a load of 60 to 75 on 32. The host withheld 0.3% of these two.

- One client sends flat out, or reads a backlog, with its defaults. The topic begins with 8 lanes. The busiest of 1,000 keys has a tenth of the messages, and each key has 50 sub-keys. Values are random base64.
- Every run is checked: the messages that arrive must be all that were sent, each once, with its length, and in its sub-key's order. All passed. A receiver stops at the count, so a second copy behind the last message would go unseen.
- The cost of a run of one message is subtracted, as the client's start. Each run is a new process of a few seconds, so a JVM's figure includes much compiling, which flatters Python and TypeScript beside Java.
- A first round warms the nodes up. The figures are medians of three more, with the range of the rates. CPU is in microseconds for a message, and the nodes' includes their gateways and the copier.
- The Kafka client is Java's 4.4.0. Python is 3.11 with grpcio 1.51, and Node is 20.

## Sending

| interface | 330 bytes: a second | nodes' µs | client's µs | 13 KB: a second | nodes' µs | client's µs |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| Java | 55,100 (47,400 to 55,500) | 9 | 27 | 5,090 (4,760 to 5,270) | 152 | 210 |
| Python | 15,000 (14,300 to 16,000) | 52 | 54 | 4,000 (3,700 to 4,580) | 340 | 117 |
| TypeScript | 36,600 (36,000 to 43,700) | 27 | 22 | 4,090 (3,830 to 4,490) | 305 | 149 |
| Kafka | 17,400 (16,200 to 20,900) | 62 | 42 | 980 (850 to 1,000) | 1,108 | 777 |
| Kafka, batches of 512 KiB | 59,900 (55,200 to 70,600) | 18 | 15 | 4,650 (4,290 to 5,230) | 225 | 184 |
| `produce --json` | 34,000 (32,200 to 36,300) | 21 | 38 | 4,550 (3,250 to 4,590) | 218 | 245 |

## Receiving

| interface | 330 bytes: a second | nodes' µs | client's µs | 13 KB: a second | nodes' µs | client's µs |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| Java | 97,800 (73,900 to 106,500) | 4 | 16 | 6,080 (6,040 to 8,420) | 95 | 184 |
| Python | 42,900 (42,500 to 49,000) | 18 | 15 | 2,080 (1,740 to 2,890) | 467 | 232 |
| TypeScript | 49,900 (49,800 to 51,100) | 16 | 15 | 2,060 (1,860 to 2,630) | 476 | 271 |
| Kafka, while it is copied | 29,000 (27,700 to 30,800) | 29 | 42 | 2,020 (1,940 to 2,600) | 564 | 433 |
| Kafka | 90,200 (73,300 to 99,000) | 8 | 11 | 5,720 (5,510 to 5,840) | 138 | 168 |
| `consume --json` | 51,800 (48,000 to 77,200) | 7 | 31 | 4,250 (3,630 to 5,650) | 145 | 291 |
| `read --json` | 34,500 (33,600 to 39,100) | 11 | 43 | 1,890 (1,820 to 2,040) | 242 | 560 |

Native workers take batches. Kafka's consumer reads a copy in 12 partitions. Its first row includes `partitions create` and the copying, and its second reads the finished copy.

## Starting a command

Seconds, in three runs on the same two cores, with the nodes idle.

| command | wall clock | CPU |
| --- | --- | --- |
| `--version` | 0.6 to 0.8 | 0.9 to 1.0 |
| `topic list` | 1.2 to 1.3 | 1.6 to 1.7 |
| `cluster health` | 1.2 to 1.5 | 1.7 to 1.9 |
| `read` of one order | 1.3 to 1.5 | 1.8 to 1.9 |
| `produce` of one line | 1.7 to 1.8 | 2.9 to 3.0 |
| `consume --count 1` | 2.1 to 2.2 | 3.5 to 3.7 |
| `read --count 1` | 2.0 to 3.8 | 3.1 to 3.8 |

A program that sends one message takes 1.4 s in Java, 0.3 s in Python, and 0.35 s in TypeScript.
A class archive (`-XX:SharedArchiveFile`) took `topic list` to 1.0 s. That is too little for a file that must be made for each build and JDK.

## The Kafka port, with large records

A record of 13 KB fills Java's batch of 16 KiB, and the client keeps five batches in flight to the topic's one partition. Those five records go to three logs, so nearly every record is a commit of its own.
`braid_frames_total` shows it, for 12,000 records in one run of each:

| sender | `Append` frames to followers | records in an entry |
| --- | ---: | ---: |
| Java | 888 | 27 |
| Kafka | 18,209 | 1.3 |
| Kafka, batches of 512 KiB | 1,791 | 13 |

[The last measurement](several-loops.md#each-interface) blamed round trips, and found 950 a second. Here the cores were 90% busy, about two fifths of that in Kafka's own client, so a shorter round trip would gain little.

| option | verdict |
| --- | --- |
| `batch.size=524288` in the client | Measured: 4.7 times the rate at 13 KB, which is nine tenths of the native one, and 3.4 times at 330 bytes |
| Show several partitions, so that a request holds a batch for each | Not built. [One partition](kafka-port.md) is what gives a producer one sequence, and a sub-key its order |
| Answer before the commit | No: it would acknowledge what is not saved |

## gRPC workers, with large messages

The first guess was the gateway's copies into protobuf. But the nodes' loops used about twice the CPU of their gateway threads.
A gRPC worker reads 4 MiB ahead, where a Java one reads 32 MiB, and that is shared among its slices. So its pages are small, and each costs a read and a report of progress.
TypeScript read 12,000 messages of 13 KB twice with each size, in turn:

| `bufferBytes` | a second | nodes' µs | `Deliver` frames | calls of the handler |
| --- | --- | --- | --- | --- |
| 4 MiB, the default | 2,970; 2,620 | 373; 401 | 6,028; 5,969 | 779; 738 |
| 32 MiB | 4,570; 6,560 | 285; 138 | 930; 934 | 75; 81 |

The default stays, since that memory is the gateway's, and eight times as much for each worker would let it serve fewer.

**Why a page is so small.** Every slice that a worker holds has an equal share of its buffer, even one that has nothing to read, or waits for its parents. Half of a share is credit, and a page is half of that.
A flat-out sender splits the topic's 8 lanes, and a lone worker then holds all their descendants. In a later run it was granted 47 slices, of 39 lanes. With 39, a page may have 3.5 MiB / 40 / 4, which is 23 KB, or one message. And it did: 24,000 messages took 23,559 `Deliver` frames, 17,156 reads by followers and 19,411 reports.
So the gap is that of few workers with many lanes. A full page needs about 1 MiB of `bufferBytes` for each slice.

| option, none of them built | verdict |
| --- | --- |
| A larger default | One group may hold about 30 MB of pages in a gateway of the default size. Beyond that its pages are dropped, and sent again |
| Share the buffer only among slices that have something to read | The best. But a worker's status has one credit for all its slices, and children are released together, so it needs a credit for each, which is a new format |
| Let a gateway lend a worker more while its own memory is free | It needs no format. But a failing message may keep its slice's share, so the loan could not be called in |

## `read`, with large messages

Each page was a call of its own: it dialled a seed, was usually sent on to the leader, and dialled that. And the reader printed a page before it asked for the next.
[Calls now keep their connections](partitions.md#what-a-copier-spent), and the reader asks one page ahead. These are seconds for 24,000 messages of 13 KB, with the command's start, on four cores that the nodes shared.

| | first session | second session |
| --- | --- | --- |
| `read --json`, before | 10.6; 9.6; 9.1 | 10.0; 9.9; 9.2 |
| with connections kept | 6.8; 6.5; 6.5 | |
| and a page ahead | | 5.6; 5.6; 6.3 |
| `consume --json` | 4.2; 4.3; 4.4 | 4.5; 4.0; 3.8 |

Their CPU is now within a fifth. What is left is that `read` takes one lane at a time, and decodes and prints on one thread.

## A smaller gap, not traced

Python sends small messages at a quarter of Java's rate, and costs the nodes twice what TypeScript does.
