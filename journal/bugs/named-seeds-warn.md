# named-seeds-warn

- Status: fixed
- Class: Wrong answers
- Found by: following a lead

## How it showed

With seeds that are names and nodes that advertise addresses, founders and new nodes logged that a peer "was at" its name, and that a node at its address "now has its ID". That is the warning for two nodes with one ID.

## Cause

A node that is not listed yet is first sent to at the seed that it answered from. Its own introduction then looked like a second node's.

## Fix

An address that is known only as a seed's raises no warning. The lead also feared that the controller withholds changes from such a peer. It does not: `Peers.onHeard` moves to the listed address at the first message after the node is listed.

## Cost

A real second node goes unreported until the first is listed, or has introduced itself from the seed's address.

## Test

`NamedSeedsTest`.
