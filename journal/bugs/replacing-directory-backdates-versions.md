# The files of a replacing directory were dated before they arrived

**Found by** an independent tester (a model): `renamed_replacement_backdates_versions.py`.

**Symptom.** After `rm -r Current; mv Next Current` and a rename of their parent, `restore --at` an earlier time showed the later files in `Current`, and none in `Next`.

**Cause.** A file keeps its change time when its directory moves. `SaveTimes` corrects that with the time of the replacement, which is kept by path, and the parent's rename had changed the path.

**Fix.** A moved file that has the change time of its former row has moved with a directory. If the time of that is unknown, the detection counts.

**Cost.** After a stop, such a move gets the time of the start.

**Tests.** `ReplacingDirectoryTimeScenarioTest`. Its `Old` rows passed before the fix too, so the script with `nested` is the test of that case.
