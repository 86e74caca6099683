# What an operator deploys

## The problem

There was only a tar file. It lacked the README, the examples and the demo, and its documents' links to the journal and the sources were broken.

## The chart

| question | option | why, or why not |
| --- | --- | --- |
| How does a node learn its zone? | one StatefulSet, and an init container that reads its machine's label | It needs a right over the whole Kubernetes cluster. Not built |
| | **a StatefulSet for each zone** | Chosen. The pod's ordinal is the node's ID, so the entry point is `braid` itself |
| Who restarts nodes in an upgrade? | Kubernetes | Each StatefulSet rolls by itself, so three replicas of a log could stop at once. The disruption budget does not bind it |
| | **`roll`, with `braid node can-stop`** | Chosen. The price is a second command after `helm upgrade` |
| Who founds the cluster? | a hook | A reinstall on empty volumes would found a new, empty cluster |
| | **the operator, once** | Chosen |

Compose's nodes share one network namespace. With a name for each, a program on the host could reach a seed, but not the addresses that the nodes advertise.

## The archive

It holds the whole tree but for the poms, so a link that works in a checkout works there. A list of the linked files would have gone stale with the next link.
The demo's and the examples' jars are in `lib/extra`, off a node's class path. The archive now waits for the benchmark's module, so that one's tests on real processes moved to `bench/tests`.

## What Braid stands on

A review of 5e4459dc against the JDK, Linux and its libraries left 27 scripts. These tests took their place.

| subject | test |
| --- | --- |
| a blocked log, a disk quota, XFS, musl | `SmallReasonsIT` |
| names with several addresses, that move, that cannot be reached, and under TLS | `NamesIT` |
| flags for macOS, `JAVA_OPTS`, systemd's retries | `JvmFlagsIT` |
| open files | `OpenFilesIT` |
| a failed sync, 2 ms between zones, a container's cores, native code, metrics, Java 17 | `PlatformIT` |
| chains, issued certificates, expiry | `CertificatesIT` |
| the example ledger's database | `LedgerOutageIT` |
| a suspended worker | `WrongMachineClockIT` |
| a leftover interrupt | `AbortedWorkerTest` |
| thousands of threads that wait for room | `WaitersTest` |
| a topic or group that is created again | `RecreatedUnderLiveClientsIT` |
| five voters | none: a log has three |

## What is tested

| what | how |
| --- | --- |
| the entry point | `ContainersIT` runs it as processes of user 7400, with the files that the Dockerfile copies and the variables that Compose 5.5 or Helm 4.2 renders. It founds a cluster, restarts it and reads its messages back |
| the chart's objects | Kubernetes 1.34's API server, controllers and scheduler, with made-up machines and no kubelet: admission at the `restricted` level, placement by zone, the budget, and `roll` with a stand-in for `kubectl exec` |
| the Dockerfile | `dockerfile-utils lint` |
| not tested | building or pulling an image; any container; published ports; real volumes and cluster DNS; cert-manager |
