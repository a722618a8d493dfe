# A renamed file gets the local group of the file whose name it takes

**Found by.** An independent tester (a model), with `two_restrictions_widen_access.py`. 77487081 has it too.

**Symptom.** Two files have mode 0640 and different local groups. A colleague gives one the other's name, and its content becomes readable by the other's group, not owner-only. It breaks WC2.
That follows `mv b.txt b.bak; mv a.txt b.txt` for 6 of 12 pairs of present files (77487081: 4 of 12). It also follows an overwriting rename or an exchange if both files are evicted.

**Cause.** Not traced. By reading, `InstallAccess.prepareStaged` takes the predecessor's or the own template's rights whenever it finds no source, and compares the two restrictions only if it finds one.

**Fix.** Open; not attempted. `tryInheritFromSource` also stops at the first restricted source, without comparing the others.

**Cost.** None, since the code is unchanged.

**Test.** `two_restrictions_widen_access.py`, an expected failure.
