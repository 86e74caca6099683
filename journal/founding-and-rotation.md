# Founding is a command, and credentials change in place

`braid cluster init` tells running nodes to found a cluster. They keep that in memory only, and refuse if any cluster has contacted them.
A client offers a new token on its open connections, as in Kafka's KIP-368.
Nodes and clients poll their credentials, and reload what has stayed the same for two polls.

## Founding
`--format` had to be given by hand once, followed by a restart under systemd. In a container there is no such first start.

The accident to prevent is a deployment script that runs `init` again after the founders have lost their volumes. The founders cannot know of the old cluster, but its other nodes
keep dialling their seeds. So a node notes any peer that greets it with a cluster ID, and refuses `init` for its first five seconds. Our first version had no such wait, and the check would have been a race.

If every node has lost its volume, or the survivors are cut off, `init` founds a new, empty cluster. Nothing is deleted, and the old nodes refuse it by its ID.

`--format` remains for test harnesses, which start thousands of clusters.

## Tokens
The simple way to retire a token is to close its connections, and let clients redial with the new one. At Tallyway that is up to 640,000 TLS handshakes at once, so we did not build it.
`Reauthenticate` costs one frame for each connection. A node keeps an offered token that its rules lack as yet, because the rules reach nodes at different times.

## Containers
Podman built the image here, but could not run it: its runtime does not support this machine's cgroups. We left it at that. [The guide](../docs/containers.md) lists what was and was not run.

## The demo
We expected the sale with splitting off to be the bad case. It was not: other keys' worst second was 65 ms without splitting and 100 ms with it, on four busy cores.
Slices spread the hot key over workers with no seal at all, and three brokers on one machine gain nothing from more lanes. So the demo's first run also turns slicing off, which is how
Kafka's consumers read, and says so. What the demo shows is splitting and slicing together.
