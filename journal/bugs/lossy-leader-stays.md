# lossy-leader-stays

- Status: open
- Class: Delays
- Found by: `SlowNetworkTest`, on other seeds

## How it showed

A leader lost a tenth of its packets, and had not given way after 5 s. In a sale of 1.4 MB a second that was so in 2 seeds of 12.

## Cause

- A lost packet held arrivals up for half a second, and they then came in one tick. `InboundLoad` took that for a surge, which excuses late echoes. Once begun, a surge lasts for as long as the traffic is above what was usual before the sale.
- A surge also begins when no echo has been prompt for half a second. Losses bring that about by chance.
- With no sale, the hand-over itself crosses the lossy network, and may time out twice.

## Fix

In part, by a change that was built, run and kept. A surge begins only once much has arrived in three ticks running, as it does on a full network.

Of 75 seeds, two still fail in the sale (one by each of the first two causes), and one with no sale (the third). The third has no bound: each further loss doubles TCP's wait.
A surge that ended sooner would mend the others. That was neither built nor run: lulls would end real ones too, and the flood would then follow the lead to the next node.

## Cost

A flood of frames so large that some ticks get none is noticed only once no echo is prompt.

## Test

`InboundLoadTest`, of which `aJamByChance…` is marked.
