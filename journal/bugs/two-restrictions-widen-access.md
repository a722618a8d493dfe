# A renamed file gets the local group of the file whose name it takes

**Found by.** An independent tester (a model), with `two_restrictions_widen_access.py`. 77487081 has it too.

**Symptom.** Two files have mode 0640 and different local groups. A colleague gives one the other's name, and its content becomes readable by the other's group, not owner-only. It breaks WC2.
That follows `mv b.txt b.bak; mv a.txt b.txt` for 6 of 12 pairs of present files (77487081: 4 of 12). It also follows an overwriting rename or an exchange if both files are evicted.

**Cause.** The new node has both former files as its sources, in either order. `InstallAccess.tryInheritFromSource` stopped at the first restricted one. If that was the former file
at the same name, it equalled the path's own rights, and the other was never compared. The first guess, that no source was found, was wrong.

By reading, an evicted file that moved to the name of a just deleted one also took that file's rights, and not its own template's.

**Fix.** All restricted sources are compared, and any difference makes the entry owner-only. A moved file's own template is a source too if it follows a removed file.

**Cost.** Up to one `stat` and one comparison of rights for each further source.

**Test.** `two_restrictions_widen_access.py`. The simulated disk has no groups.
