# Why 0.2 has no speed work

## Problem

The rule is that every known loss, leak and wrong answer is closed before speed work starts, and that one found later is fixed before it goes on.
The relay upload, fair sharing, downloads during an upload and the work on an aged grid all waited for that.

## What happened

| Commit | Failing seeds | Other open bugs at that time |
|---|---|---|
| 676cb364 | 7 of 1 to 10,000 | About 20 rows |
| 1802e179 | 6 of 1 to 10,000 | Races at the upgrade; a crash at every start in the long plan |
| ed2d2aac | 17 of 10,001 to 25,000 | The same |
| bd514d7e | 0 of 1 to 10,000 | Two brief false conflicts, a file briefly at neither name, a privileged save on macOS |
| 2d053e98 | 15 of 20,001 to 40,000 | The same, and a tester's finds in files on demand |
| d659c3eb | 36 of 1 to 100,000, of which 2 in the first 10,000 | About 15 rows, most of them from these sweeps and the long plan |

So the first 10,000 seeds passed once, but never at a time without another open wrong answer. Any change of the device's I/O gives each seed another history, and
between 1 in 1,000 and 1 in 3,000 histories fail. A pass of 10,000 fixed seeds therefore shows that their causes are fixed, and not that the next 10,000 pass.

## Options

| Option | Why not |
|---|---|
| Start after the first 10,000, and sweep further seeds only at the end | The later finds included a lost file. Not looking for them would meet the rule only in its wording. |
| Count brief wrong answers as delays | A false conflict copy is on the user's disk, however briefly. |

The rate of d659c3eb is too low by an unknown amount, because the causes of seeds 1 to 80,000 had just been fixed, and some of those seeds kept their histories. Of 80,001 to 100,000, which were nearly all unused, 10 failed.

The time went into the finds instead. A wrong guess: that the remaining causes were few, because each sweep's failures had only two or three. Each sweep had new ones.

[pending/](pending/README.md) has two speed changes that are written and not timed, and [relay-upload.md](relay-upload.md) the design of the largest.
