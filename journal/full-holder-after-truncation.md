# A full holder could not serve its versions after truncation

Found by an independent tester (a model).

**How it showed.** A reader that reached a full holder and two others never got the file.

**Cause.** The others truncate without a full server, which could not store its share of the base's pages. Nothing replaced it.

**Fix.** Checkpoints from peers may use the reserve down to 96 MiB. A server with less counts as unable to do its part, and has substitutes after
`repair_after`.

**Open.** Until then such a server is not one of the "any 3". Waiting for it would close that gap, and break the promise that a full server
delays no collection. No version is at risk: any third server with the pages suffices.

**Cost.** 32 MiB less of the reserve for compaction.

**Test.** `FailingServerTest.fullHolderCopiesTheBase` and `fullHolderThatCannotStoreTheBaseIsReplaced`. The open part:
`ServerFaultScenarioTest.holderWithoutAnySpaceServesWithTwoOthersAfterTruncation`.
