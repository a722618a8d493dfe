# On a full grid, the delete of a renamed file was never published

Found by an independent tester (a model). Its space was never freed.

**Cause.** A delete waits for the move of its file, which full servers refused like a save.

**Fix.** Segments of moves use the reserve for deletes.

**Test.** `FullGridScenarioTest.deleteOfARenamedFileIsPublished` and `full_grid_blocks_renamed_delete.py`.
