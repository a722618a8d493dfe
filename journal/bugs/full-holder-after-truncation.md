# A full holder could not serve its versions after truncation

Found by an independent tester (a model).

**How it showed.** A reader that reached a full holder and two others never got the file.

**Cause.** The others truncate without a full server, which could not store its share of the base's pages. Nothing replaced it.

**Fix.** Checkpoints from peers may use the reserve down to 96 MiB. A server with less counts as unable to do its part, and has substitutes after
`repair_after`.

That left a gap until then, because the others did not wait for it. They now make no checkpoint a base, and thin none, until it has the pages or is
missing. A server with space for a checkpoint's record but not for its pages would then have stopped collection for good, so that counts as unable too.

That refusal was only in memory. After a restart the server looked able until its next attempt, which reset its peers' timers, so restarts within
`repair_after` stopped collection. The stored repairs of pages now count from the start: `FailingServerTest.restartsOfAFullServerDoNotDelayTheCollection`.

**Rejected.** Keeping only the commits that list the full server. A reader also needs each checkpoint that it reports on two other servers.

**Cost.** 32 MiB less of the reserve for compaction. Such a server delays collection by up to `repair_after`, like one that is down, if the retention is
shorter than that. `RetentionTest.othersCollectWithoutAServerThatCannotStoreTheCheckpoint` had required collection at once; it now forbids that, and
has the same limit from when the server is missing.

**Test.** `FailingServerTest.fullHolderCopiesTheBase`, `fullHolderThatCannotStoreTheBaseIsReplaced` and `collectionWaitsForAFullServerOnlyUntilItIsMissing`;
`ServerFaultScenarioTest.holderWithoutAnySpaceServesWithTwoOthersAfterTruncation`.
