# A queued delete was taken for that of a clone

**Found by.** Simulator seed 6457 on 039b8d41 (P2).

**Symptom.** A device edited and deleted a file offline, and restarted. Its clone had deleted the same file. The edit was published without its delete.

**Cause.** `ForgottenOperations` matched a REMOVE, or the KEEP of a choice, by node and path. Neither record says which versions it removed.

**Fix.** Such an operation matches only if none of the versions that it removes is still queued or live.

**Test.** `IdentityScenarioTest#deleteOfAClonesEditIsNotTakenForTheDeleteOfItsOriginal`.
