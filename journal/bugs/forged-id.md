# forged-id

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e
- Summary: A forger can stop a named producer, or a gateway's, after 2⁵⁷ hashes

## How it showed

A producer can forge another's ID in 2⁵⁷ hashes. By reading, a forged high number also makes a named producer's messages pass for duplicates, since owners are never compared.

## Cause

An ID is 63 bits of a hash that anyone can compute, so a producer can search for a secret with the ID of any of thousands of others.

## Fix

In part. The forger's messages no longer get the IDs of the victim's, so no ledger drops a payment: an ID now holds [a hash of its record](clones-share-ids.md), whose salt cannot be foreseen.
To match one message's takes 2⁶⁴ more hashes, between its send and its delivery.

A named producer loses nothing either. Its log refuses an append whose ID it knows under another principal, and [confirms no duplicate without proof](presumed-duplicate-is-not-stored.md). A forger who reaches a log first shuts the name out of it, with an error that says so.

In format 5 a forger no longer stops a plain producer. A lane keeps its sequence numbers under a second hash of its secret (`RowKeys`), which no client is told, so nobody can search for it.

What is left is the forger who shuts a name out, which includes a gateway's sessions. A name has no secret, and its records do not say whose they are, so a shared ID would spoil the proof of its duplicates. These were weighed too. Only the first was measured, and none was built into a node.

- **More rounds** raise the cost of each connection as much as that of a forgery, and a node pays it for anyone with a right. The 256 rounds take 0.03 ms. With 65,536 a forgery takes 2⁶⁵ hashes, but each proof takes 6.5 ms of the node's loop, so eight connections at once would break promise 6.
- **Remembering each ID's whole digest** protects a producer only on the nodes that it has connected to since they started.
- **A keyed hash,** with a secret of the cluster's, would make each guess a request. But a producer could then learn its ID only from a node, and it numbers its sends before it has reached one.
- **Rows by principal and ID** would store a retry twice if its certificate were renewed under another name.
- **IDs of 128 bits** would do. That changes records, deduplication rows and checkpoints. So a fix is possible, and was not attempted.

## Cost

That of [clones-share-ids](clones-share-ids.md). In format 5, with credentials, an entry has 9 more bytes for each producer's run of appends, and a relayed request about as many. A relay's appends wait until it has heard of the raise. A row that was begun before the raise stays under its ID until it is forgotten.

## Test

`NamedLimitsTest.aPrincipalThatComesFirstShutsNoNameOut` is marked. Its forger is given the ID, since the search takes months of a graphics card. `SharedProducerIdTest` and `ProvedDuplicatesTest.anotherPrincipalCannotPassANamesNumbers` show what a forgery no longer achieves.
