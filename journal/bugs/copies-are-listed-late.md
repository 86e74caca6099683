# copies-are-listed-late

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model) saw it once, and a script has since shown it in the simulator

## How it showed

A refused node said that the cluster `now has all its messages`, and ended. A read just after that lacked 17 of them.

## Cause

Copies go into new lanes, which their log reports to the controller only 2 s after the last copy. No reader finds a lane until it is listed. The copies were saved, but an operator who checked could not see them.

## Fix

A copier ends by asking the log how many of its lanes have yet to be listed, until there are none. That holds for a folder that is set aside too.

## Cost

Each folder that has something to copy takes about 3 s longer. A leader of fb4bf858 answers at once, as before.

## Test

`ListedFoldersTest.oneThatHasBeenCopiedIsNotNamedAndItsMessagesCanBeReadAtOnce`.
