# Ignore rules and selections

Runs of 0.1.0 on real processes showed that a filter could be wrong in both directions with a clean status. A project
renamed to `2027.SB-Tinghus` matched the rule for macOS safe saves and was deleted everywhere. `Payroll\*` was accepted
and matched nothing. A conflict in `.fletteignore` made a third device publish an ignored file. A mistyped `include`
emptied the working copy.

## Default rules

| Option | Result |
|---|---|
| Sync a temporary file once it is a day old | Rejected. The verdict would depend on a clock, and abandoned downloads would reach every device. |
| Decide by content or by siblings | Rejected for the verdict: a reader has neither before it installs. Used for warnings and before a delete. |
| Narrow the patterns, and list what they still match | Chosen. The verdict stays a pure function of the path. |

`.part` now needs a complete file name before it, and `.sb-` needs its 8 and 6 characters. A `._*` file is deleted with
its directory only if it starts with the AppleDouble magic number. Scans skip that read at 4,096 bytes, the usual size,
because a folder that came from a Mac can have one such file per document.

Warnings are a list of their own. As blocked paths, every leftover `.tmp` would have asked for attention on the page.

The first design let any negation override any default. But `*` with `!*.xlsx` would then sync Excel's `~$` files, so lock
and metadata files need a pattern that is itself such a name.

## Versions of the ignore file

Reading the conflict copies on disk is not enough: an install can lag behind the merge, or wait for ever on a full disk.
The device downloads each live version that its own file does not replace, and new files stay queued meanwhile. Edits of
synced files do not wait, so that one unavailable version cannot stop the office's saves.

Treating every backslash as a separator would break `\#` and `\[`. Rules with one plausible meaning (quotes, indentation,
`./`) are normalized; the rest are reported, and the valid lines still apply.

## An include that matches nothing

The configuration cannot refuse it, since a joining device does not know the folder's directories yet. Continuing to sync
what is present was rejected: a user who then removed the unselected directories by hand would delete them for everyone.
The paths stay unselected, and only their eviction waits.
