# seedless-node-passes-health

- Status: fixed
- Class: Loss
- Found by: a tester of the operator's tools

## How it showed

A script replaced machines in turn, with settings that lacked `seeds`, and health ended with 0 after each. All three disks were wiped in 30 s, and a group read 0 of 5,000.

## Cause

Each new node founded a cluster of one at its seed's address. Health judged the cluster of whichever seed it happened to ask, and took any report for that of the node with its ID.

## Fix

A node that was given an `id` founds no cluster without `--format`. (At first node 1 still did, and a tester who attacked that fix lost all 5,000 again, by giving health only that seed.) A report names its cluster, and one from another cluster counts as no answer. Health also asks the seeds that are not members, and fails if one is in another cluster.

## Cost

`NodeReport` has a new field. A lone node that is given an `id` needs `--format 1`. Health takes a second more if a seed that is no longer a member is down.

## Test

`SeedlessNodeIT`, and `ServerSettingsTest`.
