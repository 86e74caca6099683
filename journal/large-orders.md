# Large orders

## The problem

A sub-key is in one call at a time. Everything that priced a slice assumed otherwise: a message's cost is divided by the worker's concurrency, and a backlog was what the worker had yet to consume.
A concurrent worker consumes up to 4,096 messages of one order at once, so that other sub-keys can overtake. A minute's work was then invisible to the leader.
A tester showed it twice: [in a deploy](bugs/deploy-stalls-behind-a-large-order.md), and [with nothing failing or joining](bugs/large-order-holds-up-other-merchants.md).

## The hand-over

A cursor has one offset for each slice. So a slice whose sub-keys are far apart can only change hands by waiting, by repeating, or as several slices.

| option | outcome |
| --- | --- |
| Finish all that was read | The old way. The others wait for the longest queue |
| Return at once, from the oldest offset | Not built. It repeats all that has overtaken the order |
| Store a list of finished offsets in the cursor | Not built. It is a new stored format of unbounded size, which every reader of a cursor must heed |
| Read less far ahead | Not built. The others then wait behind the order, with no deploy at all |
| Cut the order out, as a slice of one position | Chosen. Failing messages already get such slices, and nothing new is stored |

The return lists the positions that are left, oldest first, each with the offset at which the next begins. The older `overtaken` is the first link of that chain, so one piece of code makes both, and one reads both.
The worker leaves queues only if its `Assign` allowed it. An older leader would repeat what it could have waited for.

## The seal

Parents-first stays, so the only cure is not to seal. Two signals are needed. The worker's report is exact, but comes after a call, and a flood is sealed in about 12 ms. The leader's sample is prompt, but soon forgets.

Not built: pricing the order at its serial cost in `hasQueue`. That would hold its *writes* to 5 a second, to protect a split that cannot help.

## What each part gains

`LargeOrderTest`, with one part taken out at a time:

| without | result |
| --- | --- |
| leaving long queues | The old worker has not stopped after four calls, with 1, 2 or 8 orders |
| the check of the sample | The lane is sealed in 3 of 5 cases: one order at 100 or 2,000 a second, and three at 100 |
| the reported queue | A later sale seals the lane behind the order. And attempts to rejoin the order's slice stop the others for 20.7 s |

The scripts, on real processes of a busy machine. The old figures are the tester's, and the new ones are of one run:

| | before | after |
| --- | --- | --- |
| others' longest wait in a deploy | 33 s | 0.26 s |
| `close()` | 30 s | 0.17 s |
| repeats | about 390 | 0 |
| others' longest wait, four workers, splitting on | up to 82 s | 0.59 s |
| the same, splitting off | 31 s | 0.57 s |
| the same, one worker and no split | under 1 s | 0.28 s |

So four workers are still slower than one, by the one or two calls for which a recall pauses a slice. That is [an open bug of its own](bugs/isolation-pauses-the-slice.md).

## Wrong guesses

At first the sample was checked afresh for each plan, with no memory. An order sent at 2,000 a second was still sealed, and the others waited 85 s.
I guessed that a new slice had yet to hear its worker's concurrency. Keeping that by lane changed nothing.
A trace showed that the flood detector's virtual queue outlived the sample: it still had 4.7 s of work when the order was 1 of the latest 16 messages. So a lane now remembers a queue for as long as it would take, up to 3 s.

## What is left

- A lane that its broker must split, shed or move is sealed whatever its queues.
- Only the queue behind a slice's oldest message is measured.
- No benchmark was run. A `Progress` has two more numbers.
