# A device withdrew a save that its user had not deleted

**Found by.** Simulator seeds 7427 (P1), 23643 and 23982 (P3) on 039b8d41.

**Symptom.** An install displaced a racing save. Before that save was shown again, the user deleted the installed version without write access. The save went to `.flette/discarded`, and a wait completed without it.

**Cause.** A removal without write access withdrew every queued operation of the node. That assumes that the removed file descends from all of them, but no row shows a displaced save until it is installed. The withdrawal of a queued delete had the same assumption, and so had that of a save that full servers refuse.

**Fix.** All three keep a displaced save unless the removed file showed it, or a queued operation replaces it.

**Test.** `CrashScenarioTest#displacedSaveSurvivesADeleteWithoutWriteAccess`, `#displacedSaveSurvivesADeleteOnFullServers`.
