# half-an-answer-is-committed

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A program of `consume --exec` died after it had written an ID, and before the rest of its line. The message was committed, and never booked.

## Cause

The last line of a stream counted without its newline, and a bare ID means success.

## Fix

An answer counts only with its newline.

## Cost

A program that leaves the newline off its last answer gets that message again.

## Test

`ConsumeIT.anAnswerThatWasCutShortIsNotCommitted`
