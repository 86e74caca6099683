# relays-across-a-partition

- Status: fixed
- Class: Stops
- Found by: the seeds, once they timed writes under partitions

## How it showed

A producer that could reach every node waited for as long as a partition between the nodes lasted, though its log had a majority and a new leader.

## Cause

All its relays were on the other side. Each answered its questions at once, with the old leader's name. Each such answer changed the producer's guess, which restarted the second after which a useless relay is replaced.

## Fix

From its eighth question in a row, after about 1.2 s, a producer that relays puts every other one to a replica of the log, which it makes that district's relay. The write now waits about 2 s.

## Cost

While a log has no leader for longer than that, its replicas become the relays of the producers that are waiting for it, and stay so. That was already so when a leader stayed silent. It has not been measured on a large cluster.

## Test

`RelayTest.aProducerWhoseRelaysAreAllAcrossAPartitionFindsTheNewLeader`.
