# A move into an ignored directory never ended

A scenario that a developer (a model) wrote for withheld files showed it. A file and its directory followed a rename to an ignored path. Every device
then staged that directory again and again, and no `wait` ended.

An ignored directory had a task only while a moved file waited for it. The end of its staging wakes that file, so the task found no dependent and dropped
its work. It now continues once it has fetched.

Test: `UncoveredFileScenarioTest.releasedFileStaysIfItsRenamedPathIsIgnored`.
