# lossy-leader-stays

- Status: fixed
- Class: Delays
- Found by: `SlowNetworkTest`, on other seeds

## How it showed

A leader lost a tenth of its packets, and had not given way after 5 s. In a sale of 1.4 MB a second that was so in 2 seeds of 12.

## Cause

- A lost packet held arrivals up for half a second, and they then came in one tick. `InboundLoad` took that for a surge, which excuses late echoes. Once begun, a surge lasts for as long as the traffic is above what was usual before the sale.
- A surge also begins when no echo has been prompt for half a second. Losses bring that about by chance.
- A node that is lossy from its start never learns what is usual, so any full load is a surge.
- With no sale, the hand-over itself crosses the lossy network, and may time out twice.

## Fix

A surge begins only once much has arrived in three ticks running, or in one large batch of entries, and ends 5 s after its last sign. It excuses nothing if a peer is coping with over half as many appends.

On 40 new seeds of the sale, one failed before and none after, which is too few to prove much. The two tests below failed before the fix.

## Cost

A node that is flooded by less than twice a peer's load may hand its log over once. The last cause is left, as [lossy-leader-leaves-late](lossy-leader-leaves-late.md).

## Test

`InboundLoadTest.aJamByChance…` and `SickNodeTest.oneThatIsLossyFromTheStart…`.
