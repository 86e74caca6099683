# lossy-relay-is-asked-late

- Status: fixed
- Class: Delays
- Found by: `SlowNetworkTest`, once its trace had moved

## How it showed

A relay lost a tenth of its packets. In 4 of 45 seeds, a send for a healthy leader waited 52 to 62 ms.

## Cause

The relay had just heard from the leader, so it vouched for its way there. The producer asked again only at three times that wait, which with the resend is over 50 ms.

## Fix

It asks again at twice the wait, which is the soonest that the answer can differ.

## Cost

While a relayed send goes unanswered, its relay is asked about 1.6 times as often.

## Test

`SlowNetworkTest.relayingThroughItStallsNobody`.
