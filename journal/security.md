# Security

**The problem.** A payments broker cannot be open to its network. Three things make that harder here than usual: a
ledger drops duplicates by an ID that the client chooses; 12,000 producers each dial every node; and the broker is one thread.

## Whose ID is it?

Whoever can store a message under another producer's next ID makes a ledger drop the real one. An ID has 63 bits, and `send` must
return it before any node is asked.

| option | why not |
| --- | --- |
| Nodes remember who first used an ID | Each node and lane would have to agree, for as long as any ledger remembers. |
| The top 16 bits name the principal | That leaves 47 random. A million producers of one principal then collide by accident with odds of 1 in 280, and a collision loses money. |
| A node issues the ID, with a MAC | A round trip before the first `send`, and a cluster-wide secret to keep. |
| **The ID is a hash of the client's secret** | Chosen. No state, all 63 bits, and it also keeps one principal's producers apart. |

A plain hash would let someone forge any one of 12,000 IDs in 2⁴⁹·⁵ tries, about half a day of one graphics card. So it is hashed 256 times, once
for each connection. An append then costs a comparison of its ID, its topic and the rules' version with those of the last.

## Strangers

A handshake costs far more than a message, so handshakes have threads of their own (`Lobby`), and use BoringSSL where it loads.
The usual rule for a full waiting room is to drop the oldest. A crowd of honest clients would then all be dropped half way, so
within one address the newcomer is turned away instead, and tries again. Neither choice was measured against the other.

## A wrong guess

We first limited each connection to 50,000 requests a second. `SiegeIT.floodsOfRequestsAreCutOff` sent 32 flooders. Each could stay
near the limit, or come straight back. They kept the loop 70% busy, the node ran out of socket buffers 1,306 times, and we stopped the test after 110 s.
A limit on one connection means nothing when connections are free. Now a principal's connections share a budget, a principal that keeps
flooding may not reconnect for a second, and a connection that is being closed is no longer read.

## Left out

Rules are a file on each node, not entries in the controller's log: they work when the controller does not, and operators already
have ways to ship files. The price is that nodes can disagree for a while. The rest is listed in [security](../docs/security.md).

## Open: 12,000 producers on two cores
`mvn verify` was run in a fresh clone on two cores, with no Chromium, Prometheus or Spin. It took 44 minutes, and one test failed:
`SiegeIT.twelveThousandHonestProducersMayComeAtOnce`, whose producers were not all in after 90 s. It failed again alone, on a quiet
machine. We guessed that the lobby evicts handshakes half way when they take over its 1 s chance; with 5 s it still failed (on a busy
machine). Not yet measured: whether two cores can do that many handshakes, both ends, in that time at all. The test is unchanged.
