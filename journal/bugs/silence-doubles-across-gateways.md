# silence-doubles-across-gateways

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** P6, G5.2, B14.
- **Trigger:** one zone of three is frozen, and producers list two gateways of each zone.
- **Effect:** 4 and 6 producers of 120 waited up to 6.4 s. 2 of 2. By reading, three such gateways in a row take 14 s, and four take 30 s.
- **Control:** one gateway of each zone. The longest wait was 2.4 s.
- **Cause:** the 2 s doubles even for another gateway that has not answered `open` (`_sender.py:309`, `producer.ts:196`).
- **Fix:** double it only for a stream that has opened, and dial several gateways at once after a silence.

The cause and the proposed fix come from reading a5a6928b.

## Fix

In part. The clients double the 2 s only for a stream that has opened, or once every gateway has failed. Each frozen gateway in a row still costs over 2 s, since they are not dialled together.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/silence-doubles-across-gateways).
