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
