# An editor that leaves no sign replaces an unseen version

Open, and known from the design. An editor loads a document and closes it, with no lock file. A colleague's version is installed, and the
editor's save replaces it without a conflict. That version stays in the history.

Where the system reports no reads, as on macOS and Windows, two histories leave the same evidence, an install and then a write:

1. The editor loads the old version, the new one is installed, and the editor saves. That must be a conflict.
2. The new version is installed, the editor loads it, and the editor saves. That must be an ordinary edit.

Flagging both would make a conflict of every edit that follows a colleague's. On Linux the evidence exists, and is used for the `lockless_types`.
Using it for every type was not tried: a program that overwrites a file without reading it would then make conflicts. Other types can be added to that setting.

Expected failures: `staleSaveOfAnotherTypeIsAConflict` and `staleSaveWhereNoReadIsReportedIsAConflict` of `LocklessEditorScenarioTest`.
