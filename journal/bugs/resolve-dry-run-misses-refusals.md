# `resolve --dry-run` promises to resolve the conflict of an open document

**Found by.** An independent tester (a model), as a lead.

**Symptom.** The dry run says "would resolve" and exits with 0. The run skips the file, because an application has it open.

**Cause.** The dry run only applied the rule to the listed versions, and never asked the daemon. So it missed every other refusal too.

**Fix.** The daemon runs the checks of a resolution without its change, and looks for the hold that the swap would meet. The request is a `GET` and no new parameter,
since a daemon of an earlier release would ignore that and resolve the conflict.

**Cost.** One request per conflict. With a running daemon of an earlier release, the dry run skips every conflict. A refusal that only the swap finds, such as a full disk, is still not predicted.

**Test.** `MaintenanceCommandTest#dryRunOfARuleSkips*`.
