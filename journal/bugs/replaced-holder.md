# replaced-holder

- Status: fixed
- Class: Loss
- Found by: a tester's attack on [the pledge](restart-beside-an-outage.md), which had just brought it

## How it showed

B held A's pledge against C, was cut off, and was replaced but left running. A, C and the new B went on. Then A came back on an old copy, beside the old B alone. Those two elected leaders of every log, and lacked all that had been saved meanwhile.

## Cause

The new B released A from a pledge that it had never held, and which lived on in the old B's memory. A true vouch, given while B was cut off, did the same. So did the testimony of a copy of B, in any log.

## Fix

A first fix (c57f4d2b) tied a release to the holder's process, and made the controller's pledges leases. [Five losses remained](pledge-leftovers.md), so the pledge was undone before it landed.

## Cost

[Its stop](restart-beside-an-outage.md) is open again.

## Test

`CopiesBesideAnOutageIT`.
