# named-replay-stored-again

- Status: open
- Class: Wrong answers
- Found by: a model, which tried a limit that the manual admits

## How it showed

A named producer's replay is stored a second time after a change of principal, under new IDs; or once a log has dropped its silent or copied name for lack of room.

On real nodes, rows 1 to 100 were stored at a site without credentials. After a planned switch to one with them, rows 51 to 100 were sent again. The topic had 150 messages and 150 IDs, so even a ledger that drops repeated IDs would apply 50 payments twice.

A forced promotion, a restore or a silence was once enough. That is [fixed](copied-rows-stored-again.md), for what is stored or copied in format 5.

## Cause

A name's ID comes from its principal, so another principal's name is a new one. And a log's room for spare names has a bound.

## Why it is open

**A change of principal.** Take two histories. In one, a service is renamed from `a` to `b`, and replays row 51. In the other, `b` is a second service, whose producer is also called `outbox` and whose row 51 has the same contents.
The cluster gets the same requests in both. In the second it must store the row, since principals share no names (J21). To confirm it unstored would lose it, and to refuse it would let `a` stop `b`, and tell `b` what `a` had sent.
So it stores it in the first too. Only an operator could say that two principals are one, and can do so already, by keeping the name. That is not possible when credentials are first turned on: an alias for that case would be a new setting, and was not built.

**A name that was dropped.** Heap may not grow with a cluster's age, so a log that meets ever more names must forget some. Once retention has dropped a forgotten name's messages, the cluster is as if the name were new, and a new name's row must be stored.
While they are retained, a search could find them. But the log cannot tell which names to search for, so every new name's first write would wait until all its lanes had been read, which can take far more than 5 s (B14).

## Test

`SpareNamesTest.aRenamedPrincipalStoresNothingTwice` and `aNameThatWasDroppedForRoomStoresNothingTwice`.
