# Permissions

## Problem

A file with mode 0600 became world-readable on other devices and in its author's spool. An installed file lost the group and
ACL of its predecessor and of its directory, because it is created in `.flette` and renamed into place.

## What is synced

Whole modes mean little across machines with different users, groups and umasks, and Windows has none. Three flags carry the
intent: executable, owner-only and read-only. A device publishes only the flags that changed since it installed or last
published the entry. So a Windows edit keeps owner-only, and a reader's umask of 077 spreads nowhere.

Index rows of 0.1.0 lack the two new flags. Reading them as unset would make a device with such a umask republish its whole
folder as owner-only at the upgrade. The rows are therefore marked as partial, and a file's flags count from its next change.

## Local access rights

Creating the staged file in its target directory would let the kernel apply inheritance, but that directory may not exist
yet, and users would see partial files. `inheritAccess` instead applies the rules just before the rename.
`LinuxAccessTest` compares the result with entries that the kernel created. NFSv4 ACLs, and inherited ACLs on macOS, are not
applied.
