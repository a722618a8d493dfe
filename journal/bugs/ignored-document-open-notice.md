# The name of an open, ignored document was announced

An independent tester (a model) opened an ignored document, and a colleague's `status` showed its name. `SideFileState` did not apply
the filter to the documents that it announces. It now does.

Tests: `LateRuleScenarioTest.ignoredDocumentIsNotAnnouncedAsOpen`, and the script `ignored_document_open_notice`.
