# An invalid character class stopped every daemon

An independent tester (a model) added `[:digit:]*` to `.fletteignore`. The daemon exited at every start, and so did a
colleague's once the file was published.

JGit throws `StringIndexOutOfBoundsException` for some malformed bracket expressions, and only `IOException` was caught. A very long
bracket expression could also overflow the stack during a match. The fuzz test missed both: no token of it was a bare class.

`IgnoreSyntax` now reports a class that is unknown or lacks its outer brackets, a name of over 1,024 characters, and any exception of the
parser, as an invalid line. Cost: a line such as `a[:digit:]`, which matched one of the characters `:digt`, is now invalid.

Tests: `PathFilterTest`, `IgnoreFileFuzzTest.fuzzSequencesOfSyntaxTokens`, and the script `ignore_rule_stops_daemon`.
