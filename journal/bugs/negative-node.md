# negative-node

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A client certificate named `braid-node--1` passes for a node, and then reads anything.

Trigger: a hello with node -1. The connection then speaks the nodes' protocol, and with one `Tunnelled` becomes a client whose requests nobody checks.

## Cause

`RuleAuthorizer.greet` compares the name with `Identities.ofNode(hello.node())` for any node but 0, while `Identities.isNode`, which everything else uses, knows only positive numbers.

## Fix

`Identities.isNode` is the one rule. A hello, and a node that checks its own certificate, now ask it whether the name is a node's, and that node's.

## Cost

None.

## Test

`NegativeNodeTest`.
