# An editor that leaves no sign replaces an unseen version

Open, and known from the design. An editor loads a document and closes it, with no lock file. A colleague's version is installed, and the
editor's save replaces it without a conflict. That version stays in the history.

Where the system reports no reads, as on macOS and Windows, two histories leave the same evidence, an install and then a write:

1. The editor loads the old version, the new one is installed, and the editor saves. That must be a conflict.
2. The new version is installed, the editor loads it, and the editor saves. That must be an ordinary edit.

Flagging both would make a conflict of every edit that follows a colleague's. On Linux the evidence exists, and is used for the `lockless_types`.
For other types it does not suffice there either. inotify does not name the reader, so a read, an install and a write are both of these:

1. The first history above.
2. A backup or an indexer reads the old version, the new one is installed, and a user copies or exports a file over it. The version was in the
   working copy, so that must be an ordinary edit (P2).

Only the user knows which programs open a type, and `lockless_types` is how to say it.

Tests: `staleSaveEqualsAnExportOverTheInstalledVersion` and `staleSaveEqualsAReloadWhereNoReadIsReported` of `UndecidableCaseScenarioTest` run
these pairs. A [review](../undecidable-cases.md#review) refuted part of the argument; E2 of the [list of bugs](../open-violations.md) has the state.
