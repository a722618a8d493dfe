# "Remove this setting" turned an exclude into an include

**Found by** an independent tester (a model): `remove_setting_adds_include.py`.

**Symptom.** With `include Drawings` and an `exclude Scans` that matches nothing, the Overview's button leaves `include Drawings | Scans`. A later `Scans` is downloaded.

**Promise.** The button's text; `docs/commands.md`, `folder selection`.

**Cause.** `overview.js` sends `POST folder/selection` with `synced=true`, and `Selection.withDirectory` then adds an include if the path is outside the others.

**In 045537e3.** Yes.

**Fix.** The button sends `POST folder/selection/remove`, which does what `folder selection remove` does. The script sends that request too.

**Cost.** None, by the code.

**Test.** `page.test.js`, "an undo offers to sync a directory", and the script.
