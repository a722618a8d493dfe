# A queued save was withdrawn while its rename settled

**Found by.** Seed 4300 on 676cb364 (Rename).

**Symptom.** A directory's rename showed a file's replaced version under the new name. The edit followed later, as a second capture. Nothing was lost.

**Cause.** Full servers refused the save, and its directory was renamed before the spool had a copy. The retry missed the file at the path of its row, which follows
a rename only after 1 s, and concluded that the bytes exist nowhere.

**Fix.** While the row of an absent file remains, the upload is repeated, for at most 30 s. The row then has its new path, or its delete is captured.

**Test.** `FullGridScenarioTest#refusedSaveStaysQueued*`.
