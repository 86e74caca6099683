# sealed-outage

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [sealed-poison](sealed-poison.md)

## How it showed

After an outage of a handler's database, sound orders in sealed lanes were dead-lettered at their first failure: 7 and 1 of 3,000. That fix had caused this, and it never landed.

## Cause

In a sealed lane it counted all of a message's attempts once one had counted, and so those of the outage too.

## Fix

That fix is undone. Counting only from the first attempt that counts would still dead-letter a message that fails twice and then meets an outage, and a wrong answer is worse than a stop.

## Cost

None: [sealed-poison](sealed-poison.md) has since been fixed in another way.

## Test

`SealedOutageIT`.
