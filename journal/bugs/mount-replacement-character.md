# The mount refused valid names with U+FFFD

**Found by.** An independent tester (a model), with `mount_refuses_replacement_character.py`.

**Symptom.** Such a file was listed, but `stat` and `open` gave `EILSEQ`.

**Cause.** jfuse decodes invalid bytes to that character, so the mount refused every path with it.

**Fix.** Only the creation of such a name is refused.

**Cost.** An invalid name in a call is taken for an existing name that has U+FFFD at the same positions.

**Tests.** The script.
