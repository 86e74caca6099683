# Announcing a sale

## The problem

In `cliff` a key goes from 400 to 250,000 messages a second at once. Braid splits it within tens of milliseconds, but each of its producers must then be refused once and redirected, so the key's own first seconds are late.
A team that knew of the sale could only run `lane split`. That cuts by load and not by key, and the children merge again after 30 s of quiet.

## Options

| option | why not |
| --- | --- |
| The command line runs a few `SplitLane`s, with a long `quietMillis` in the children's origin | It needs no new metadata. But the wait is a span and not a time, each new leader starts it again, and nothing can shorten it. A command that dies halfway leaves half a split |
| The seal carries the time, and the lanes inherit it | Changing the time would take a seal of each lane |
| **The topic lists its announcements, and each leader compares its lanes with them** | Chosen. One change at the controller makes, changes or ends one. A failover or a merge under way only delays the split |

Only the first and last were thought through, and only the last was built.

- The topic keeps the key's positions and not its name, since a producer's map carries the topic.
- The rule is that no lane has more than its share of the key, and not that cuts fall at given places. So a key that is split already gets no slivers: 3 ways and then 7 gives 9 lanes.
- The parts have no load yet, so they would all go to the quietest log and worker. They are placed as if each had a quarter of a lane's limit.
- The answer waits until the metadata shows the lanes, so status 0 means that the key is spread.

## Naming the key

A leader took names from its lane's sample, so the split of a quiet key named none. Format 6 was frozen by then. None of these was timed.

| option | verdict |
| --- | --- |
| The announcement carries the name | Every client of the topic would see it, and it needs a format |
| The leader searches its lane for a message of the key | That delays the split, and finds none for a new merchant |
| Views borrow the name from the children's samples | Only while the key is busy, and never in the log |
| **The admin sends its command to the lane's leader first** | Chosen. That node checks the right, notes the name (`KeyNames`) and redirects as before. The split's entry already has a place for names |

The name is only in that leader's memory. So a change of leader before the split loses it, as does an admin of an earlier build.
