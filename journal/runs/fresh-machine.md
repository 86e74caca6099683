# A fresh machine

Someone new to the project took a clean clone, an empty Maven repository, Java 17 on the path and no `JAVA_HOME`. The machine was starved, so no time here is a measurement.

| tried | result |
| --- | --- |
| `./braid demo` | Found JDK 25, built, and checked 241,044 messages: safe and brief, but not timely (105 ms). |
| `mvn verify` | Found JDK 25 too. Stopped by hand after 208 tests, all passed. Error Prone prints warnings, mostly of `==` on objects. |
| The README's Java, on 17 and on 25; the examples; the shell commands of the README, operations and security | Worked as written. |
| The install | The archive, its `node.conf` and TLS founded a healthy cluster, in a scratch folder. Not tried: the user, and systemd. |
| `bench run` (Braid, TLS, ZGC, one Kafka target), `check`, `ceiling`, `chaos`, `spread`, `sim`, `testing/fuzz/run`, one model | Each ran, shortened, on one machine. Not run: full workloads, `testing/audit/run`, `.ci/run`, and `spread` with faults. |
| About 40 kinds of bad input, and one and two nodes down | No stack trace, and one misleading hint. |
| Every link, and every class and setting that the docs name | All exist. |

At 12f2583 we filled in three of those gaps. `.ci/run`, which includes `mvn verify`, passed in a clean clone with an empty Maven repository, in 5.6 minutes on 24 cores.
With one node gone and a second restarted, `cluster health` said what to do, `node vouch` started the logs again, and all 400 messages came back in order.
The demo, on a calm machine, was safe and timely (10 ms). And [every one-machine workload](round-one.md#the-last-code) ran in full. Running under systemd, and `spread` with faults over ssh, remain untried.

**Mended**
- With two nodes of three down, a command advised starting a cluster. It now points to `cluster health` too.
- The README's program named one seed, so it waited in silence while that node was down. It names three.
- The security guide made an authority's key inside the checkout, where `git add` would take it.
- `sim scale` said that a split cost −3.6 KB: it took one second's traffic from another's, and the controller's repeats every two.
- The README's limits gave figures without their workloads. The story of each run left the docs for [a page here](round-one.md).

**Not explained.** `bench chaos --minutes 1 --seed 1`, on d16d1d7 at the lowest priority, was safe but **not brief**. While the controller's node was cut off one way, as a sale began,
a send of the hot key waited 5.7 s, and brokers shed lanes as overloaded. Its logs were not kept. To get some, we ran its first 21 s on 7930b85, at the highest priority: the longest wait was 0.8 s.
That points to starvation, but does not show it, since the code differed too.
