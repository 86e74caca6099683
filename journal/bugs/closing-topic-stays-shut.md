# closing-topic-stays-shut

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

After an answered `group delete`, a log that is cut off from the controller takes no write to the topic until the cut ends.

An unused group is deleted without `--force`. During the command, two nodes of five are cut off from the controller's three. They are a majority of the topic's log, and the producer reaches them. The controller stays up, and the command says `Deleted old.` A send that was made 5 s later waited for the remaining 40 s of the cut. That breaks D12 (no write waits for the controller), G5.2 and G5.5.

`docs/topics.md` admits a wait if the controller is lost, but the known issues do not. Here it is not lost, and the command has succeeded.

It showed in 2 runs of 2 at e6ee4ec8. With the same cut a moment sooner, the send is saved. It does not show on a5a6928b: fb7f31a8 brought it.

## Cause

A log that has adopted the topic as closing refuses writes until it adopts a later catalog (`Lane.isTopicClosing`), which only the controller can give it. `HeldAnswers` does not hold a `DeleteGroup` until the logs have reopened either.

## Fix

A group's delete no longer closes its topic. Every log still says, during the command, that the group has read everything. A later message stays in the topic, just as it would have after waiting. A topic's own delete can [still block](closing-topic-waits-for-the-controller.md).

## Cost

None.

## Test

`GuardedDeleteTest.whatIsUnreadInASealedLaneIsKeptUntilItIsRead`.
