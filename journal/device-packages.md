# The packages of the device

**Problem.** `engine` had 60 classes around `EngineState`, a record of 19 components. A class took the whole record, so no signature showed what it
depended on, and nothing stopped an install from calling into rename detection. `index` had 83 classes. The install rules were pure only
in form: `InstallFacts` was an interface of queries on mutable state.

**Decision.** Split both by job, and give each class the collaborators that it uses. [device.md](../docs/device.md#packages) has the map.

| Before | After, in classes |
|---|---|
| `engine` 60, `install` 3, `publish` 3 | `task` 13, `documents` 6, `capture` 20, `publish` 4, `install` 16, `engine` 8; two went to `queue` |
| `index` 83 | `index` 9, `store` 10, `rows` 26, `merged` 19, `local` 14, `migration` 5 |

## Cycles that had to be broken

| Cycle | Chosen | Rejected |
|---|---|---|
| Capture reads the retained files, and a retained file's save is captured | `RetainedFiles.SaveCapture`, a callback | One package for both, which hides the open-document code among 20 other classes |
| A task names its rename's source, and the candidates hold tasks | `RenameSource` is a value in `task` | |
| Uploads end in a capture, and a capture fills the queue | `publish` is above `capture`, and `queue` below it | One package for both halves of publishing |
| The index runs its migration, which uses the whole index | `FolderIndex` takes the migration as a parameter | A factory that migrates after the constructor. A caller of the bare constructor would mark an old index as current. |

`CaptureReader` first went to `transfer`, which closed a cycle through `reconcile` and `work`. It is in `queue`, its lowest user.

## Values for the install rules

One record with all facts would read the parent, the children and the move of every path at each decision, also during an import, whose paths
need none of them. The query for a move also has a side effect: it extends the timeout of `ContentLinks`. So there are three stages, and the
facts of one are read only if the earlier ones return no step. `isRequired` reads the store, and is set only in the three cases that use it.

## Evidence

| Step | Check |
|---|---|
| Engine | The traces of seeds 1 to 3, 87,000 lines, are identical apart from the CPU time. |
| Install values; index | The digest of seeds 1 to 60 is `2a7dd3a379977a46` before and after each. |

These runs took 1.90, 2.09 and 2.00 CPU seconds per seed, once each on a loaded machine. That is no measurement of the cost, and none was made.

## What it cost, and what is left

- About 540 declarations became public, among them most of the mutable fields of `PathTask` and `LocalChange`. Those two are still shared state.
- `FactReader` takes 13 collaborators, and `CaptureSteps` 11. The long constructors show a coupling that was there before.
- `scan` calls `FolderEngine` directly, and `queue` has 39 classes.
