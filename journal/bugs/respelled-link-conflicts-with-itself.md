# Equal links with a decomposed target conflict

**Found by.** An independent tester (a model), with `respelled_link_conflicts_with_itself.py`. A regression of 9b5bf1fa: 77487081 passes.

**Symptom.** Two devices concurrently copy a synced link whose target is in decomposed Unicode, or rename it to another extension. The result is a conflict of two links
that have the same target on each device. It breaks WC18. No version is lost.

**Cause.** From reading the code: each device publishes its own spelling of the target. Only the local hash ignores the normalization, and the comparison of concurrent versions does not.

**Fix.** A target in the folder is published in NFC.

**Cost.** From the code: such a link still conflicts with a concurrent one that an earlier release publishes in decomposed form.

**Tests.** The script; `NameScenarioTest#concurrentLinks*`.
