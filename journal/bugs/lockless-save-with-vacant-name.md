# A slow save deleted the unread version of a loaded document

An independent tester (a model) saved a loaded `.skp` by renaming it away for 5 s. The absence was published as a delete of the colleague's
unread version, and the save then became a new file, with no conflict.

The delete of an unread version of a loaded document now waits 30 s, unless its directory is gone too, so that the save still finds the pin. Giving the delete the
loaded base was rejected: a document that its user deletes without opening it would return. Cost: such a delete is published 30 s later.

A longer vacancy still replaces the version, and stays open. Two histories leave the same evidence: the name vanishes, and a file is written there a minute later.

1. An editor's slow save. It must conflict with the unread version, so the delete must not be published.
2. A user deletes the document, which must reach the other devices, and later creates a new one. That must revive nothing.

Nothing tells them apart when the delete is due, nor afterwards. `UndecidableCaseScenarioTest.longVacancyInASaveEqualsADeleteAndANewDocument` runs both.

Tests: `LocklessEditorScenarioTest.saveThatVacatesTheNameOfAnUnreadVersionIsAConflict`, and the script `lockless_save_with_vacant_name`.
