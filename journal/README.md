# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed.
[bugs/](bugs) has one file per root cause of a bug, [open-violations.md](open-violations.md) the state of each known bug, and
[undecidable-cases.md](undecidable-cases.md) those without a possible fix.

| Area | Decisions |
|---|---|
| Data model | [causality](causality.md), [tree model](tree-model.md), [its counterexamples](model-counterexamples.md), [its cutover and cost](tree-model-cutover.md), [lowering that cost](tree-model-cost.md), [formats of 0.2](formats-of-0.2.md), [renames](renames.md), [rename races](rename-races.md), [their untraced seeds](untraced-rename-seeds.md), [permissions](permissions.md), [history](history.md), [listing changes](change-listing.md), [undo of a device](device-undo.md), [incremental projection](incremental-projection.md), [checkpoints](checkpoints.md), [checkpoint verification](checkpoint-verification.md), [large vectors](large-vectors.md) |
| The device | [packages](device-packages.md), [reconciler](reconciler.md), [operation queue](operation-queue.md), [capture](capture.md), [working copy](working-copy.md), [open files](open-files.md), [stale saves](stale-saves.md), [claims](claims.md), [ignore rules](ignore-rules.md), [unintended deletes](unintended-deletes.md), [lost index](lost-index.md), [recovery journal](recovery-journal.md), [restores](restores.md), [catching up](catching-up.md), [sync method](sync-method.md), [index store](index-store.md), [store damage](store-damage.md), [windows](windows.md), [web page](web-page.md) |
| Transfers | [commit protocol](commit-protocol.md), [erasure coding](erasure-coding.md), [chunking](chunking.md), [transfer scheduler](transfer-scheduler.md), [resumable transfers](resumable-transfers.md), [relay upload](relay-upload.md), [transport](transport.md), [subscriptions](subscriptions.md), [placement](placement.md) |
| The grid | [server store](server-store.md), [garbage collection](garbage-collection.md), [recovery and repair](recovery-and-repair.md), [damaged servers](damaged-servers.md), [full servers](full-servers.md), [rebalancing](rebalancing.md), [an aged grid](aged-grid.md), [site loss](site-loss.md), [the model of its reports](status-model.md), [backup](backup.md), [enrollment](enrollment.md), [folder retirement](folder-retirement.md), [milestones](milestones.md), [files on demand](on-demand.md), [protocol upgrade](protocol-upgrade.md), [installation](installation.md) |
| Speed and size | [where the time goes](where-the-time-goes.md), [why 0.2 has no speed work](speed-gate.md), [baseline](baseline.md), [syncthing](syncthing.md), [benchmark runs](benchmark-runs.md), [office benchmark](office-benchmark.md), [save latency](save-latency.md), [bulk throughput](bulk-throughput.md), [reader throughput](reader-throughput.md), [large files](large-files.md), [import heap](import-heap.md), [footprint](footprint.md), [start up](start-up.md), [restart](restart.md), [scale](scale.md), [the firm](firm.md), [single changes](single-changes.md), [correctness cost](correctness-cost.md), [regressions](regressions.md) |
| Checks | [simulator](simulator.md), [promise checker](promise-checker.md), [fuzzing](fuzzing.md), [wider checks](wider-checks.md), [stricter oracles](stricter-oracles.md), [narrowed exemptions](narrowed-exemptions.md), [expectation review](expectation-review.md), [final check](final-check.md), [checks of the tree model](tree-model-checks.md), [reconciler review](reconciler-review.md) |

[pending/](pending/README.md) has changes that are written but not applied.
