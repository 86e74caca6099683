# Tests of real processes on a busy machine

Two full runs in a row failed, each in one test of real processes, and of the second only the module's name was kept: `kafka-tests`.

## Finding the test

| how its classes were run | failed |
| --- | --- |
| On three cores each, and then six at once on four cores, with 12,000 fuzzed requests | 0 of 84 |
| Seven at once on four cores, at `nice` 10, on a machine with a load of 90 | `SequencesIT` 9 of 16; the others 0 of 14 |
| `SequencesIT` so, six at once, after the first fix below | 3 of 24 |

The first guesses were the fuzzer's random seed, and the proxy that must see a batch overtake. Neither failed.

## Causes

- **A node's first Kafka client made a gateway thread build every schema of Kafka's library.** That is 250 ms of CPU, and took so long that the port hung up. The node now does it before it listens.
  Two of the three later failures are of the same kind: a first greeting took over 10 s, which is how long a stranger may stay. They needed a far busier machine than CI's.
- **A paused node could still answer.** `kill -STOP` returns when the signal is queued for one thread, and the others run until that one gets a core.
  In a small program on the same machine, another thread answered after 6 of 150 such signals, and after 0 of 150 once the sender waited for the state `T`. `LocalNode.pause` now waits. This is the likeliest cause of the failure in CI.
- **The simulations starved everything else.** Three of their classes each use every core. They now run at the lowest priority, which cannot change their results.

A failed run now ends with the names and messages of its failed tests.

## A node that vanished as it started

In one run, `OldFoldersIT` failed with "node 1 is not ready in time". Node 1's log showed that node 2 refused every dial from the second second on.
Nodes 1 and 3 were right to wait: after a restart of all three, each [needs both others' testimony](restarted-replicas.md). Node 2's log was not kept, so **its cause is inferred, and not proven.** A model looked into it.

| guess | what was found |
| --- | --- |
| The node crashes on an old folder, or at a new address | 0 of 55 starts of that sample failed, on four busy cores, half of them staggered |
| Another test took its port | `Ports` holds it, and no script's fixed port was that one |
| `LocalNode` took the killed process for alive again, and never started another | 0 of 1,500 killed processes seemed to come back |
| Another test killed it | Shown to be possible, as follows |

- **Scripts killed by IDs that were long dead.** A script keeps its nodes' process IDs, and kills them all as it ends, even those of nodes that refused to start minutes before.
  Linux has only 32,768 IDs here, threads take them too, and a signal to a thread's ID kills its whole process. `healthy-after-a-failed-restart.sh` killed a bystander in which a thread had been given such an ID, 152 s after its node had ended.
  The scripts' `kill` now reaches only what they started (`signals.bash`). Namespaces for IDs were the other way, but the JVM and libfaketime name shared files by them.
- **Scripts had fixed ports among those that `Ports` gives to other tests,** and reserved none. No failure was traced to that. `Script` now gives each its own, from 61,000.
- **The failure named the wrong node.** A wait for a cluster now ends as soon as any node has ended before it was ready, with that node's status and log. A wait that runs out shows every node's log.

`HarnessIT` tests the first and the last.
