# What the budgets and the new guards cost

Budgets for every reaction to delay, named producers and format 3 all touch a message's path. The question was whether they made a sale on one machine slower or dearer. **The runs show no clear gain and no clear loss.**

5e4459dc and the new code ran in turn on one VM of 32 cores: `./braid bench run workloads/NAME.yaml --seed N`, with seeds 41, 42 and 43. These are all the runs. All 18 were safe, and no send failed.

| workload | commit | other keys' p99 in their worst second, ms | longest write, ms | hot key recovers, s | seals | broker CPU, s per million | client CPU | stolen in the worst second, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `flash-sale` | 5e4459dc | 129, 77, 57 | 340, 122, 118 | 20, 19, 20 | 1, 1, 1 | 42.9, 43.4, 41.8 | 47.6, 47.7, 46.1 | 18, 8, 15 |
| | 81b3e0f3 | 61, 44, 42 | 110, 81, 72 | 19, 18, 18 | 1, 1, 1 | 43.1, 40.5, 41.9 | 47.4, 43.8, 45.8 | 0.5, 0.2, 0.5 |
| `flash-sale` again | 5e4459dc | 167, 37, 43 | 298, 79, 74 | 20, 17, 18 | 1, 1, 1 | 42.0, 41.0, 42.3 | 46.4, 44.3, 45.9 | 15, 0.3, 3 |
| | 3755f9d6 | 43, 44, 37 | 91, 63, 74 | 17, 0, 18 | 1, 1, 1 | 40.6, 41.7, 42.0 | 44.4, 45.1, 45.8 | 0.4, 0.4, 0.4 |
| `failover-at-peak` | 5e4459dc | 90, 57, 55 | 1,019, 966, 1,018 | 36, 36, 36 | 5, 7, 3 | 54.1, 55.0, 54.5 | 47.7, 49.4, 48.7 | 8, 8, 5 |
| | 81b3e0f3 | 61, 94, 57 | 950, 938, 1,001 | 36, 36, 36 | 1, 1, 5 | 54.3, 55.9, 54.9 | 48.7, 51.0, 48.8 | 2, 6, 1 |

The old code's slow sales are those from which the host stole most, so they show no gain. The hot key's worst second is near 50 ms, so one late second turns a recovery of 0 s into 17.
Neither version gives the 21 ms of 6f46935 on this machine.
