# far-producer-never-reconnects

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Stop. **Promise:** G5.3.
- **Trigger:** a producer with `directConnections` of 1, and a round trip of 600 ms, is cut off for 6 s.
- **Effect:** it saved before the cut, and saves nothing in the 70 s after it. About 600 sends fail.
- **Runs:** 3 of 3. A fourth, short of CPU, could not set up. With 2 connections it recovered.
- **Control:** 400 ms. No send fails.
- **Cause:** `NodeRouter.java:338,422` gives a new home 1 s to connect and be welcomed, which takes two round trips. The budget pays for one dial a second, so it never ends.

## Fix

A dial gets twice as long as the producer's quickest has taken, from 1 to 3 s. Doubling after each failure would have slowed every near producer after an outage.

## Cost

A far producer leaves a silent relay up to 2 s later.

## Test

`ProducerLinksTest.aFarProducerWithOneConnectionComesBackAfterACut`, and [its script](../../testing/repro/writes/far-producer-never-reconnects.sh).
