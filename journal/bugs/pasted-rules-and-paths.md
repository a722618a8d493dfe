# Pasted rules, roots and names were taken literally

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An ignore rule with an absolute path, an invisible character, Syncthing's `(?d)` or rsync's `- ` matched nothing, and its files were published with a clean
status. `folder.a = '/data/x'` became a directory below the home. A no-break space in a folder's name gave "not shared".

**Cause.** Almost any text is a valid gitignore pattern and a valid path, and each reader knew only the notations that a test had tried.

**Fix.** `PastedText` handles quotes, spaces and invisible characters for all readers.

| Input | Result | Why |
|---|---|---|
| Invisible characters and unusual spaces in a rule or selection | Removed or folded, in the paths too | Persian names and emoji contain them, so removing them from the rule alone would break rules that work. |
| `(?d)`, `(?i)` | Removed | Neither changes what matches here. |
| `- x`, `+ x`, `glob:x`, `#include FILE`, a byte-order mark inside a line | Refused | rsync's first match wins, and git's last. |
| A rule below the root's absolute path, below a directory with the root's name in `/data` or a similar one, or like `/home/NAME/...` | Refused | The file is synced and roots differ, so shortening it on one device would leave the others publishing. |
| A root in quotes, or starting with `$HOME` | Resolved, unless a working copy is at the literal path | Earlier releases may have created one there. |
| A folder's name that only looks like a shared one | The error shows the character | Two existing folders can differ in just that way. |

**Rejected.** Asking the host whether an anchored rule names an existing path: synced content would then cause lookups outside the folder, on the event loop.
Refusing `/tmp/...` and `/media/...`: both are common anchored rules.

**Remains.** A rule with another device's root, such as `/data/x/Payroll`, is a valid anchored rule on a device whose root is not named `x`. Only its author's device reports it.
Applying each suffix of such a rule was rejected: `/data/raw/*.csv` would silently ignore every top-level table until `data` exists.
`UndecidableCaseScenarioTest.ruleWithAnotherRoot*` shows that the other devices have the same evidence for both meanings.

**Failed attempt.** A prototype refused every anchored rule of three or more names below `/data`, `/export`, `/opt`, `/root`, `/tmp`, `/usr` or `/var`. The test's file was then blocked, with a message.
But the other history of that comparison failed: a valid rule blocked its folder's new files on every device, as `/data/raw/*.csv` would after an upgrade. A root such as `/projects/x` would still leak, so it was not kept.

**Cost.** Rules, selections and the paths that they are matched with are also scanned for those characters. Not measured.

**Test.** `PathFilterTest`, `DeviceSettingsTest`, `PastedNameScenarioTest`.
