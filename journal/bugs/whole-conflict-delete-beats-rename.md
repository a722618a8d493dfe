# The delete of a whole conflict removed the version that a colleague had renamed

**Found by:** the simulator (seed 10008 of `237013b3`).

**Symptom:** One user deleted a main file and its copy, while another renamed the file. The renamer's version vanished from all working copies.

**Cause:** The two deletes were published separately, and the rename arrived between them. The file that it installed at the new path
passed for the main file that the deleter had chosen, and a choice does not lose to a rename.

**Fix:** The delete of a main file clears the choice of its removed copies.

**Failed attempt:** Requiring the main file at the new path to have the chosen base also rejected one that its user had saved and renamed since.

**Cost:** None.

**Test:** `RedundantVersionScenarioTest.renamedMainFileSurvivesTheDeleteOfItsWholeConflict`.
