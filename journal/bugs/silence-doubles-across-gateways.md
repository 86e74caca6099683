# silence-doubles-across-gateways

- Status: fixed
- Class: Delays
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** P6, G5.2, B14.
- **Trigger:** one zone of three is frozen, and producers list two gateways of each zone.
- **Effect:** 4 and 6 producers of 120 waited up to 6.4 s. 2 of 2. By reading, three such gateways in a row take 14 s, and four take 30 s.
- **Control:** one gateway of each zone. The longest wait was 2.4 s.
- **Cause:** the 2 s doubles even for another gateway that has not answered `open` (`_sender.py:309`, `producer.ts:196`).

## Fix

The clients double the 2 s only for a stream that has opened, or once every gateway has failed.
After a silence they make an empty call on one more gateway every 250 ms, up to eight at once, and go to the first that answers. They do so only in their first round, so that a slow gateway still gets its turn.

**Cost:** one more connection for each client that leaves a silent gateway.

## Test

The test that silent gateways are not waited for one by one, for each client, in `clients/test`. In [its script](../../testing/repro/gateways/silence-doubles-across-gateways) the longest wait was 4.6 s, with six nodes and 120 producers on three busy cores.
