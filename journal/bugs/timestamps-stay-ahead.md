# timestamps-stay-ahead

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After most clocks were far ahead, seeks by time miss for ever.

## Cause

See [the earlier record](../log-time.md).

## Fix

None. Three were worked through on paper, and none was built:

| Way | Why not |
| --- | --- |
| Let timestamps go back when the clocks do | A seek to a time filters each message, so it would deliver a sub-key's 2099 message, skip the next, and deliver a later one: a gap |
| Go back, and read every earlier timestamp as no later than that moment | It keeps the order. But clocks that were ahead and are now right look exactly like clocks that were right and are now behind. In the second case it backdates correct messages, and a later seek skips them, which is a worse bug |
| The same, but only to undo a leap that the log saw | It does nothing for a cluster founded in 2099, and 25 days switched off is such a leap. Each log would also choose its own moment, so a seek could read a parent's last messages and skip its child's first |

So no rule on the clocks alone is safe. What is left to try is the second way on an operator's word, at one moment that the controller commits and every log adopts. That needs a new command. Until then a seek lands too early, and never too late.

## Cost

None yet.

## Test

`WrongClocksTest.timestampsRecoverOnceClocksThatWereYearsAheadAreRight`, marked.
