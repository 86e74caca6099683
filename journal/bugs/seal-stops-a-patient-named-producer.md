# seal-stops-a-patient-named-producer

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Stop. **Promises:** J4, B15. It is X36, but needless for a name that is remembered for 7 days.
- **Trigger:** a named producer with a deadline of 10 minutes is cut off for 165 s, and its lane splits.
- **Effect:** once the cut ends, its send fails with "its lane was sealed, and no longer remembers it".
- **Runs:** 2 of 2.
- **Control:** no split. The row is `STORED`.
- **Cause:** `ProducerCore.java:364` applies the 2 minutes of unnamed producers to named ones.

## Fix

A named producer's send follows a seal however old it is, since the watermarks judge it, and not the lane's sequences.

## Cost

None.

## Test

`ProvedDuplicatesTest.aSendOutlastsASplitInALongCut`, and [its script](../../testing/repro/writes/seal-stops-a-patient-named-producer.sh).
