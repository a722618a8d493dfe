# An owner-only directory returned as 0755

An independent tester (a model) deleted a directory with mode 0700. A concurrent save, or the restore of one file, brought it back as 0755,
because a directory without a version was created with the default permissions.

The index now lists the paths whose removed directory was owner-only, and such a directory is created owner-only. Publishing the directory
again from the saving device was rejected, since its file would be readable until then. The first attempt never lifted the restriction,
so a new, open directory of the same name stayed 0700 if its file arrived first.

Cost: one index row per removed owner-only directory. A device that never had the directory creates it with the default permissions, and a group or an ACL does not return.

Tests: `RecreatedDirectoryScenarioTest`, and the script `owner_only_directory_recreated`.
