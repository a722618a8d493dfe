# Steady renames kept a wait from ending

Found by a model that traced the waits of the promise checker. With 10 renames a second, `wait` ended only after the last.

**Cause.** `MovePublisher` kept its oldest generation while any move was unpublished.

**Fix.** After each segment it takes the generation of the moves that the segment did not include.

**Test.** `BoundedDelayScenarioTest.waitEndsDuringSteadyRenames`.
