# values-shown-to-observers

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

A handler's error showed a card number to a token that may only observe, and in the node's log.

## Cause

Reports and audit lines held the whole error.

## Fix

They keep only its class, except in a report for one who may consume the topic.

## Cost

A secured cluster's console shows only the class.

## Test

`RightsTest.onlyThoseWhoMayConsumeSeeTheTextOfAnError`.
