# A file that is deleted and created again loses its local access rights

Open. An independent tester (a model) gave a file mode 0640. An offline colleague deleted it and saved a new one under its name 6 s later, which arrived as 0644.
The offline queue used to merge the two into one edit. Now, as for a colleague who is online, the receiver removes the file before it knows of the new one, and nothing
is left to take the rights from.

No fix was attempted. It needs a record of each removed file's mode, group and ACL, which the file system interface does not expose.

The script `recreated_file_loses_access` is expected to fail.
