# The console and metrics

**Decision.** Each node serves the console and metrics by Netty's HTTP codec, on its port plus 1000.
Nothing is sampled in the background: the page keeps the history.
The page and the commands share one module of views, so they cannot disagree.

**The problem.** An operator must see why a lane split and what a group waits for. But a node must start in 2 s and
idle cheaply, 300 may share a few machines, and looking must not slow a message.

## Decisions
- **Netty's HTTP codec**, on two threads of its own. We began with the JDK's server, which has one limit for all comers and no
  hook at accept: 256 idle strangers kept Prometheus and the probes out. Now the port shares the lobby's rule (`ConnectionSlots`: the address
  with the most gives way), and a caller who is allowed in moves to places that strangers cannot reach. A higher limit would only
  have raised the price; Jetty's is first come, first served too.
  Micrometer, Jackson and the client load at the first request that needs them. A taken port logs an error, and the node serves.
- **The port is `listen` + 1000.** A fixed port allows one node a machine, + 1 collides with the next node, and a random one cannot be scraped.
- **Nothing is sampled in the background.** A scrape is one turn of the loop, and fills a fresh registry, so no series outlives
  its topic. The core gained only what cannot be worked out afterwards: the time to save, in buckets, and bytes saved.
- **The page keeps the history.** It samples each lane's running total, so time that nobody watched comes out as its true average.
  The price: open the page after a sale, and the seals are all there, but each lane is flat.
- **D3.** No ready-made chart is a braid: a Sankey has no time axis, and a streamgraph has no forks. D3 gives the scales, areas and smoothing.
- **Width is the square root of the rate.** To scale, a lane of 750 a second beside a sale of 250,000 would be under a pixel.
- **Bundles, for 2,000 lanes.** Up to eight starting lanes that split, lag or carry the traced order are drawn whole. The rest
  are tied into about eight bundles, and a click opens one.
- **A trace reads backwards.** There is no index by sub-key, and a day of one lane cannot be scanned in 5 s. Newest first
  finds the order that someone is asking about, and the answer says when it stopped short.
- **The commands' views became a module**, so the page and `braid` cannot disagree about health or lag.

## Measured
Single runs, with the JDK's server, on a machine with a load of 80 to 140 on 32 cores: read them as comparisons.

| | `http = off` | on |
| --- | --- | --- |
| a lone node, start to ready (4 starts) | 1.9 to 2.2 s | 1.8 to 2.0 s |
| idle CPU, within a minute of the start (most of it the broker's loop) | 5.2 to 6.6% | 5.2 to 6.0% |
| resident memory, before any request | 120 MB | 121 to 132 MB |
| 15 s after scrapes and a look at the console | 128 MB | 150 MB, after a passing 197 MB |

With 2,000 lanes, a scrape takes 30 to 80 ms and is 12 KB. The page's answer takes 40 to 80 ms, and is 640 KB before gzip.

## Wrong guesses
- The first disk alert fitted a line through the last hour. Its test fills a disk in 45 minutes, and after 25 it had not fired.
- The flag for a group's place was first drawn on its lane, where it hid the merge before it.
- A dead node's replicas were shown in sync for a second, on their leaders' word.
- The test's shop made up for every stall with a burst, and a sale of 6,000 a second then split into hundreds of small lanes.
  It now skips what it missed, since that test is of the page. The bursts are a matter for the split policy.
