# A producer that puts quiet keys first, and gathers when it is busy

**Decision.** A producer classes each send by its key's `UsualRate`. A surge that cannot leave waits for its lane as bytes, with no number, and other keys overtake it. On a full loop its sends, frames and callbacks go last. It has its own tokens, and seven eighths of the buffer.
A producer whose usual traffic is dense gathers it for 5 ms, while leaders are busy.

**The gate for a budget in the node was missed.** With [the trial's](trials/isolation/RESULTS.md) node on this producer, other keys' worst second was to fall from 190 ms to about 40. It fell from 208 to 169.
Most of a backlog's objects are the application's, and no producer can pack those.

## The problem

The trial of bulkheads found quiet sends waiting in four places in a producer: in a full thread (142 ms), for `Locate` tokens that a sale had spent (823 ms), for room, and in collections of the sale's backlog (187 ms).
A lane-mate also waited behind the whole backlog of its lane. The [trial of cores](trials/cores/RESULTS.md) found that fat producers' short runs cost a node a fifth of its CPU.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose past is kept? | That of keys which Misra and Gries's 16 counts find. Any other's is an eighth of the producer's | Every key's: 60,000 in each of 20,000 producers. Hashed cells: an innocent key can share a sale's |
| Where does a backlog wait? | In its lane's outbox, before the numbers | In one queue for the key, ahead of the loop: a log that is down or paced would stop all the key's other lanes |
| How does a key change class? | Its sends follow any of its own that are queued, whatever their class (`QueuedKeys`) | By the class alone: `ChangingClassTest` then fails on all eight seeds |
| How do sends reach a full loop? | In one queue. A surge's send asks for a late task, and a usual one takes all that are ahead of it | Two queues, as in the trial: a key that stops surging overtakes itself |
| Are slabs on the heap? | Yes | Off it: no shorter a pause in the rig, and a second limit to run out of |
| Is a surge's answer read last? | No, only its callbacks run last | That needs a second socket, and a late answer narrows the window |
| Whose sends gather? | Usual ones, if those alone are over 5,000 a second, and their thread has an unanswered send | Every send, as in the trial: a caller that awaits its answers would lose half its speed |

Named producers and gateways class nothing, so their lanes keep the order of their calls. They do not gather either.

## Wrong guesses

- **That usual outboxes should lead each frame.** A paced log's outboxes take turns, and sorting them by class gave every turn to those with no backlog. In `PacedOnABusyHostTest` a write then waited 15 s. The sort is gone.
- **That a spare task changes nothing.** A second flush drew one more delay from the simulator's dice, and that test's longest write went from 4.3 to 8.9 s on one seed. Frames now go last only on a loaded loop, and the figure is as before to the nanosecond.
  That test is close to its limit: with no classes, its slow case fails on two of seeds 2 to 4.
- **That 16 counts find any number of sales.** Forty equal ones kept each other's counts low. While the whole producer surges, three sightings now suffice.

## What is left

- An application's futures and callbacks make the pause. A way to send with no future, and a benchmark that keeps its own state flat, would show what is left without them.
- Each producer judges by its own sends. At Tallyway's size a sale adds 12 a second to each, which is no surge there, so a node must class for itself.
- A producer that starts during a sale takes it for usual after 3 s.
- A surge's answers share the socket, and the reading, with other keys'.
