# A producer never has to wait for a seal to settle

**Decision.** One refusal from a sealed lane settles every send to it, and reroutes only that lane's ranges.
So the unanswered sends of a position are always in one queue, in order.
Each append carries the lowest number that its producer still waits for.

**Problem.** "Nothing goes to a lane while a send to an overlapping ancestor is unanswered, through nested seals and merges."
Tracking that is where Pravega reordered events twice (bugs 1 and 2 of the prior art).

**The choice.** Two small rules make the tracking needless.
1. A sealed lane's refusal carries the producer's next sequence number there. The lane can never change again, so one refusal
   settles *every* send to it: those below are saved, the rest never will be.
2. The refusal changes only the ranges of the map that pointed at that lane. After a merge, the second parent's range keeps
   going to the second parent, until that refuses too.

So the unanswered sends of one position are always in one outbox, in order. The cost is one more refusal for each parent of a merge.

**Voiding.** Each append carries the lowest number that its producer still waits for, and the lane accepts
`max(next, floor)`. That voids abandoned numbers with no record of its own, and lets a producer keep nothing for a lane that it
has no sends to: a new outbox starts above every number that the producer has used. When a send fails, its whole outbox fails.
Failing only its sub-key would leave holes in a dense sequence, which an old copy of a later send could slip through.

**Expiry** does not rest on clocks being right. A lane forgets a producer only below a watermark, and refuses an unknown
producer's append that is stamped below it. If no earlier attempt is in doubt, the producer just stamps it again.
