# Second copies of a replay

[named-replay-stored-again](bugs/named-replay-stored-again.md) had two causes. Its page argued that neither could be fixed, and both arguments assumed that the cluster must store whatever it cannot rule out. The options here were weighed by reasoning. Only the chosen ones were built.

## A change of principal

A service is renamed from `a` to `b`, and replays row 51. Or `b` is a second service, whose producer is also called `outbox`. The requests are the same.

| option | verdict |
| --- | --- |
| Refuse a name that another principal holds | `a` stops `b` by taking its name first, and two that share one stop at the upgrade |
| Refuse it only once `a` may no longer produce | No live principal can abuse it. But it misses the usual order: add `b`, restart the service, and only then remove `a` |
| Refuse only the very message that `a` has stored | `a` would have to know `b`'s first row. But it misses an expired row, and lets `b` store the rows around it under new IDs |
| **The second where it applies, and otherwise the third** | Chosen, for names that are new to a log |
| Check every name, and not only new ones | Two that share a name would search after each failover, and stop at the first equal rows |
| Search for equal contents under any name | It needs no names, but every new name would wait for a search of its lane |
| A register of names in the controller | A first write would wait for the controller |

An ID is a hash, so a log must guess a namesake's principal to find it. It tries the unnamed one, those in the rules, and those that it has noted in the topic. A tag of the name in each row of watermarks would need no guess, but it needs an index, changes a fixed layout, and is missing from rows that are inferred from copies.

The search for a live namesake's copy ends after 3 s, or `a` could hold `b` up with a long lane. A refusal does tell `b` that `a` has sent that very message. It does not say who `a` is.

Logs decide apart, so one may store a row for `b` while another refuses. Under the alias that row would be stored again. So a row that `b`'s own watermarks cover is unproved there.

## A name that was dropped

| option | verdict |
| --- | --- |
| Never drop one | The heap would grow with the cluster's age |
| Search for every new name, once any has been dropped | Every first write would wait for a read of all the lanes |
| A sketch of each bucket's highest number, as rows of watermarks | It needs no new format. But a new name begins at a low number, so a few thousand drops would make every one search |
| **A Bloom filter, and a search on a hit** | Chosen. By calculation, 2²¹ bits and three probes take one new name in 65 for a dropped one at 200,000 drops |

The filter fills with age. That costs time and never an answer, and only in topics that have dropped names.
The search commits what it finds as inferred watermarks, so the usual checks then judge the replay.

**What is left.** Once the name has stored a row in a log, that log takes its watermarks for whole. A lane that arrives from another log that had dropped the name is read only if it comes within a minute, under the same leader.
