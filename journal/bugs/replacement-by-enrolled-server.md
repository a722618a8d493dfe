# `approve --replace` with an enrolled server succeeded and replaced nothing

**Found by.** Code review by a model.

**Cause.** Any enrollment of the new server counted as a repetition of the command.

**Fix.** With another number it fails, and names `remove-server --force`.

**Test.** `GridEditorTest.refusesAReplacementThatHasAnotherNumber`.
