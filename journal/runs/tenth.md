# The runs of the tenth

**Result.** On the last commit tried, no send failed and no write waited a second, in six runs. None kept promise 6, and nor did the skeleton, on any of three sets of machines.
Four earlier runs broke promise 5. Each is below, with its cause.


30 brokers and 20 load machines, of 4 cores each, whose packets pass through a software tunnel. Times are ms. Every run that ended was `safe`, with no failed send and no map fetch.
*Typical* and *worst* are the median and the highest of the quiet keys' p99 in the sale's seconds. Packets are counted on the interfaces, for each message at the peak.

## First machines: what saturates
A short `tallyway-tenth`: 30 s of warm-up, 30 s at the peak, and a leader killed. Four brokers had 18 to 57% of their CPU stolen, and so had four load machines.

| run | typical | worst | longest write | packets | first to saturate |
| --- | ---: | ---: | ---: | ---: | --- |
| districts, two I/O threads | about 500 | 2,687 | 16,457 | 2.4 | the broker with half its CPU, as a relay: 66,000 packets a second |
| the skeleton's best pattern | 71 | 86 | | 1.8 | the same broker, with 40% of the late answers |
| one I/O thread; the sale through one relay | | | | 2.0 | stopped before its check, by a slot that was too short |
| direct | 101 | 145 | 9,585 | 2.2 | the same broker: it had shed its lanes, so it looked quietest, and the split gave it two |
| districts, one I/O thread, slow relays replaced | 78 | 94 | 596 | 2.0 | none. The hot key lingered for 200 ms |

## Second machines: Braid's own feedback loops
Each run had the fixes of those above it, and whatever else had landed. The skeleton's typical second was 56, and its worst 68. Stolen time moved from broker to broker.

| run | typical | worst | longest write | cause, and what changed |
| --- | ---: | ---: | ---: | --- |
| short, a leader killed | 132 | 166 | 838 | A flat 100 ms before the sale. Slow brokers had split the largest merchants, which then lingered. Now only a key that is sent often does |
| a zone lost | 210 | 3,736 | 15,327 | It fell behind before the fault. A cold start had lowered most logs' estimated capacity, and 20 children went to six logs. Now they go by load |
| four sales | 107 | 356 | 920 | |
| sleepers, with TLS | 808 | 4,686 | 13,904 | One district at a time was overloaded, around a leader with several hot lanes: producers kept replacing its relays. Now they count late nodes, not late answers |
| short, a leader killed | 79 | 204 | 1,403 | The split used 13 logs. It settled for half of them after 30 ms, which here is an ordinary commit. A wide split now waits up to 90 |
| sleepers, with TLS | 107 | 459 | 657 | Before that last fix. The only later run with TLS |
| a zone lost | 64 | 125 | 695 | Likewise |

The replacing of relays was inferred from which machines were busy, and from the rerun. No counter showed it.

## Third machines: the runs that count
They are in [docs/scale.md](../../docs/scale.md), at 9b4f8fc. Against what we aimed for:

| aim | result |
| --- | --- |
| `safe`; no failed send; no write over 3 s; no map fetch | met in all six |
| `quiet_sale_p99_ms` under 50 | missed: 84, 84 and 72 |
| nine in ten of the sale's seconds under 50 ms | missed: none was. The skeleton had 2 of 69 |
| a typical second within 1.25 times the skeleton's | 0.55, 1.49 and 1.04 times. The skeleton itself varied from 57 to 148 |
| CPU within 1.25 times that of three brokers | missed: 1.27, on different machines |
| 1.8 packets a message | missed: 1.9, and only with a linger of 200 ms, which costs the hot key its `hot_recovered_s` |

We did not look for the highest rate that passes. Even 150,000 a second, before the sale, had a typical second of 51 to 67 ms, and the skeleton 56 to 101.

## Ten brokers with full size's ratios
One district; 20,000 producers with one connection each; 50,000 messages a second, and a sale of 10,000. These machines had little time stolen.

| | typical | worst | packets a message |
| --- | ---: | ---: | ---: |
| Braid | 36 | 51 | 4.7, and 4.3 in the sale |
| the skeleton's best pattern, with no sale | 35 | 41 | 3.7 |
| … with Braid's 4 ms commits and TCP options | 34 | 41 | 3.9 |
| … and delayed TCP acknowledgements | 32 | 40 | 3.8 |
| … or CUBIC | 32 | 36 | 3.9 |

So the skeleton's TCP options are worth 3% of the packets, and were not built. Most of Braid's excess is between brokers.
