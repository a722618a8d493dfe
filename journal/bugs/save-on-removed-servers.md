# Removed servers acknowledged a save

Found by an independent tester (a model).

**How it showed.** Ten servers of a branch were removed by force while they had no power. They started again and acknowledged a laptop's
save. The laptop then wrote a checkpoint with a version that had no share on the grid, and showed `synced`.

**Cause.** Members refused a removed server without telling it why. A checkpoint replaces a lost commit, but copies no content.

**Fix.** The first `Hello` of a removed server is answered with the statements that name it. It then refuses all requests, and its clients
learn of the removal from it. A server that reaches no member cannot know, so before a checkpoint covers lost commits, its writer checks their
live versions' content (`UnreadableVersions`). It publishes those with fewer than 3 shares again from its working copy, conflict
copies included (`LostContent`).

**Cost.** The new version has a new dot. An edit of the old one on another device that is still cut off becomes a conflict.

[A later fix](republished-version-conflicts-with-successor.md) limits that.

**Test.** `RemovedServerScenarioTest` and `DrainTest.removedServerLearnsOfItsRemovalAndTellsItsClients`.
