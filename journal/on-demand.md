# Files on demand

## Problem

A laptop holds about 3 of 15 projects, and one drawing of another needed its whole directory.

## Options

| Option | Cost |
|---|---|
| Add each file to the selection | Linear searches, a line in `device.conf`, and a restart per open |
| Store the set of cached and pinned paths | It must follow every kind of rename, and agree with the disk after a lost index. A delete at a path that has just left the set is dropped. |
| Treat whatever has a local row as selected, and store only pins | An eviction is a state of its own. |

The third is chosen. An absent entry is installed if a user waits for it, a pin covers it, or its node has a row at another path.
So a cached file takes the same paths through capture and install as in a full working copy. A directory is created when a child waits for it.
Creating all directories would cost about 320 MB and 80,000 watches for 2 million files, and invite users to delete those that look empty.

**Pins** name nodes, so no rename has to update them. A pin also keeps its last path, for a file that is deleted and exported again.

**An eviction** reuses that of a smaller selection, whose rows are marked so that their absence is no delete. A user's delete is dropped
during that time, so an attempt ends within 20 ms of finding the file in use, instead of waiting for it.

**Use** is the latest of the access time, the change time and the last `open`. No table is needed, but a colleague's edit counts as a use.

**The size of a join** is read from the checkpoint and the log before the daemon reads them again, which doubles a join's metadata. Servers report no size per folder to devices.

## Not done

`OnDemandScenarioTest` and one test of the commands are the only tests. The scenarios all passed while the daemon ignored `cache.NAME`; the first run of the commands showed that. The random simulator and the promise checker have no such device. There is no mount, and the page has no controls.
