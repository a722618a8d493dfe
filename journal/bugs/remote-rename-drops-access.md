# A colleague's rename dropped a directory's access rights

An independent tester (a model) gave a directory mode 2750, a group and an ACL. After a colleague's rename it was 0755, because a receiver
creates a new directory and moves the files into it. A renamed file that is copied lost its rights in the same way.

The new entry now takes the mode, group and ACLs of the old one, and the old directory stays until then.

Tests: `LinuxAccessTest.successorOfADirectoryKeepsTheGroupModeAndAcls`, and the scripts `remote_rename_drops_directory_access`,
`renamed_directories_keep_access` and `renamed_file_loses_access` (a later find of the same cause).
