# A name with a bar or a quote selected other directories

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A followed rename to `Havna | Photos` excluded `Havna` and `Photos`. `--exclude 'x|y'` did the same.

**Cause.** Both were parsed as the list syntax of the configuration file.

**Fix.** A followed name is [escaped](selection-follows-quoted-name.md). An argument that names an existing directory is taken
literally.

**Cost.** None measured.

**Test.** `SelectionSettingsTest`, `SelectionEditorTest`, `regressions/files/selection_follows_name_with_bar.py`.
