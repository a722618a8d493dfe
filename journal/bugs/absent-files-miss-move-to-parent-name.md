# Absent files stay behind when a directory takes the name of its former parent

**Found by.** An independent tester (a model), with `absent_files_miss_move_to_parent_name.py`.

**Symptom.** With files on demand, a user runs `mv Project Old; mv Old/Issue Project` in the working copy, without a pause or during a stop. The fetched files of `Issue` are in `Project`,
and its absent ones in `Old/Issue`, on every device. Every file survives. It breaks OD9. The mount, which waits for each capture, is not affected.

**Cause.** Not traced. The result suggests that the second move is captured file by file.

**Fix.** Open; not attempted.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
