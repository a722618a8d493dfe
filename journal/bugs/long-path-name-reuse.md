# Reusing a name in a very long path stopped the daemon

An independent tester (a model) renamed a file in a directory of 4,084 bytes and saved a new one under its name. The daemon exited
at every start. The new file's home path, its directory and 16 hex digits, exceeded 4,096 bytes, which the segment codec refuses
with an unchecked exception. Such a home path is now at the top level.

The path of a conflict or incoming copy can exceed the limit too. It was installed, although no record can name it. It is now a blocked path.

Tests: `LongPathScenarioTest`, and the script `long_path_name_reuse`.
