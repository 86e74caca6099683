# The baseline
`baseline` is the commit `d426f7d0758d6df559ed8c4f545568a8926d22b8`: Braid before tuning. We ran `flash-sale` on it and on `147ff17`
in turn, on [one quiet machine](runs-round-one.md#the-machine) whose memory had been touched first. All six runs finished, and were safe.

| seeds 1, 2, 3 | `baseline` | `147ff17` |
| --- | --- | --- |
| quiet keys' worst-second p99, ms | 13,828; 2,638; 2,671 | 127; 48.1; 48.1 |
| hot key's worst-second delivery p99, ms | 19,923; 4,915; 2,228 | 92.7; 44.5; 48.4 |
| longest wait for an ack, ms | 7,421; 3,762; 3,055 | 158; 82; 99 |
| most lanes, from 40 | 177; 186; 196 | 53; 53; 53 |
| broker CPU, s per million | 57.7; 53.8; 53.1 | 47.4; 46.3; 46.7 |
| disk bytes per payload byte | 1.22 | 1.23 |
| peak RSS, MB | 875; 840; 767 | 469; 414; 438 |
| generator lag p99, ms | 12.6; 10.4; 9.0 | 7.2; 4.3; 4.6 |
| passed | none | seeds 2 and 3 |

The baseline splits in time, but within 2 s splits the children again, 11 to 13 splits in all, and falls seconds behind.
The tuned code splits once. Before the sale the baseline is a little quicker: a p99 of 5 to 7 ms against 6 to 7, in seeds 2 and 3.

Seed 1 came first, and the host was busy: the vCPUs waited 40 s for it in the baseline's run and 8 s in the other, and under 1 s in
the rest. Trust seeds 2 and 3 for the size of the gain. Each commit ran with its own runner; the workload's file is the same.

On a loaded machine, the baseline's one finished run was safe too, but worse: 7,412,371 sent and 6,806,219 acknowledged, lanes from 40
to 656 to 125, one node out of memory, 41.8 s of CPU per million, 1.26 disk bytes per payload byte, and 872 MB.

## Against later code
We ran it again in turn with `c8e6d85`, on a VM whose memory had not been touched. All six runs were safe.

| seeds 1, 2, 3 | `baseline` | `c8e6d85` |
| --- | --- | --- |
| quiet keys' worst-second p99, ms | 19,661; never answered; 39,059 | 27.5; 120; 28.2 |
| sends that failed | 0; 106,194; 0 | none |
| most lanes, from 40 | 220; 187; 369 | 52; 53; 53 |
| broker CPU, s per million | 55.1; 48.4; 51.7 | 42.7; 37.9; 40.7 |
| the vCPUs' wait for the host, s | 55; 829; 240 | 3.9; 356; 0.7 |

In seed 2 two of the baseline's nodes stopped by themselves. The host was crowded in all three of its runs, so **2.6 s, above, is the fairer figure** for it.

To repeat: `git checkout d426f7d && ./braid bench run workloads/flash-sale.yaml --seed 2`.
