# Does each guard's test fail without it?

**Problem.** A guard around [MicroRaft](engine.md) is a line or two, and matters only in a rare order of events. A test can
pass beside it for ever without reaching it.

**What we did.** We took each guard out of a copy of the code, one at a time, and ran the scripted tests in `log-tests`. We did not
add switches to the product. Do this again at any upgrade of MicroRaft.

| Taken out | The test that failed (often among others) |
| --- | --- |
| four voters commit on three copies; the leader's is one only once synced (each alone) | `MembershipTest.fourVotersCommitOnlyOnThreeCopies`, `theLeadersCopyIsOne…` |
| the learner gets its promotion first; the leader drops one that only it holds | `MembershipTest.writesGoOnAfterTheLossOfANodeOrAZone…` |
| a learner gets nothing until the term has a commit | `MembershipTest.aLearnerNeverRunsAheadOfEveryVoter` |
| a restarted voter hears from the learner too | `MembershipTest.aRestartedVoterWaitsForTheLearner` |
| a full ring restarts MicroRaft; a refilling follower answers; a task's exception is thrown | the three cases of `RingTest` |
| promote only at rest | `aLearnerIsPromotedOnlyWithNothingUncommitted` |
| jump to a lagging follower's place | `aNewLeaderFindsALaggingFollowersPlaceAtOnce` |
| lower a follower's match index | `aLeaderResendsWhatAFollowerHasForgotten` |
| follow up the answer to a resend | `theAnswerToAResendIsFollowedUpAtOnce` |
| hold proposals; wait for rest; wait for the target to match (each alone) | `aHandOverUnderLoadTakesAFewRoundTrips` |
| acknowledgements wait for the sync | `aFollowerAcknowledgesOnlyWhatItHasSynced` |
| votes wait for the sync | `aVoteLeavesOnlyOnceItsTermIsSynced` |
| an heir counts votes once its own is synced | `anHeirLeadsOnlyOnceItsTermIsSynced` |
| a leader counts its own copy once synced | `aLeaderCountsItsOwnCopyOnlyOnceSynced` |
| a lone voter serves once synced | `aTornTailIsCutOffAndAllThatWasAcknowledgedIsKept` |
| a slow disk makes a leader unfit; its request to take over skips the sync (each alone) | `aLeadersSlowDiskDelaysNothingAndItHandsOver` |
| entries leave memory | `aLongTailIsKeptOnDiskAndNotInMemory` |
| MicroRaft's entries hold no bytes, when proposed or when received (each alone) | `microRaftsEntriesHoldNoBytes` |
| segments before their checkpoint | `aFollowerHoldsTheSegmentsBeforeItTakesTheirCheckpoint` |
| put the ring's head back | `aRestoredLeaderDoesNotOfferEntriesThatItNeverLoaded` |
| the faster clock | `aLostLeaderIsReplacedWithinASecondAndAHalf` |
| the clock leaves out the replica's own stalls | `SlowNetworkTest.aStallOfEveryNodeElectsNobody` |
| wait for both witnesses | `itWaitsForBothOthers` |
| do not vote, or stand, behind them (each alone) | `itHelpsElectNoLogBehindTheirs` |
| testify to what is written, once synced | `aTestimonyCoversWhatIsStillBeingSynced` |
| the inquiry's nonce | `aTestimonyFromBeforeTheRestartIsNotBelieved` |
| adopt their term; count as having voted (each alone) | `itDoesNotVoteAgainInATermThatItHasForgotten` |
| a vote names the request that it answers | `aVoteCountsOnlyForTheRequestThatItAnswers` |
| entries go once to a follower that has not answered | `OverloadTest.entriesGoOnlyOnceToAFollowerThatIsSlowToAnswer` |
| only a format founds a log | `emptyDisksNeverFoundALogAgain` |
| remember a loss across restarts | `norAfterItHasCopiedALogAndRestarted` |
| a follower acknowledges no more than it was offered | `LaterHistoryTest`, where the third node is cut off |

**Wrong guesses.** Two tests passed at first without their guards. A rolled-back follower that is only 50 entries behind is refilled by
one append, which hides a match index that is too high; it takes more than a batch. And a hand-over that does not hold proposals
still succeeds by luck after some tries, with no long stall; the test now counts the tries.

We also thought that the bytes could not be put back into MicroRaft's entries without rewriting the adapter. It takes two lines,
and the test weighs what a replica keeps alive: 186 to 300 KB without the guard, against a limit of 18.6 KB.
