# backlog-taken-for-a-surge

- Status: fixed
- Class: Delays
- Found by: `SlowNetworkTest.aLossyLeaderGivesWayInASmallSale…`, in 2 seeds of 12

## How it showed

A leader lost a tenth of its packets in a sale of 1.4 MB a second, and had not given way after 5 s.

## Cause

A lost packet held arrivals up for half a second, and they then came in one tick. `InboundLoad` took that for a surge, which excuses late echoes. Once begun, a surge lasts for as long as the traffic is above what was usual before the sale.

## Fix

A surge begins only once much has arrived in three ticks running, as it does on a full network.

## Cost

A flood of frames so large that some ticks get none is noticed only once no echo is prompt.

## Test

`InboundLoadTest`.
