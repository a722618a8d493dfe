# A document from Save As was not protected

An independent tester (a model) created a `.psd`, had a colleague edit it, and saved it again. The edit was replaced without a conflict,
because only a read marked a document as loaded. The capture of a local save now does too. An event would not suffice, since a
directory is monitored only once it has such a document.

Cost: a program that exports to the same name again, over a colleague's version that nothing has read, now makes a conflict.

Tests: `LocklessEditorScenarioTest.saveAfterASaveAsIsAConflict`, and the script `lockless_save_as`.
