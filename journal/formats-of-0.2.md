# The formats of 0.2

## Problem

0.2 replaces the records, and is also to get a relay upload, prefetching, time-ordered pack IDs, milestones, claims and an undo per
device. Nodes of different protocols refuse each other, so every protocol change costs the firm a visit to 160 machines. In a trial
upgrade from `9c818263`, old devices stopped saving when 4 of 12 servers were done. Users should go through that once.

## Options

| Option | Cost |
|---|---|
| Raise a version with each feature | Up to four more migrations, each with a fixture and a reader that can never be removed |
| Add all fields now | Fields without a reader cannot be tested. The first draft of the records had a `source_node` in the SAVE; the model then needed a list in the link instead. |
| Raise each version once, and complete it before the release | Builds between two releases do not interoperate, and their data is not migrated. |
| Speak both protocols until the administrator switches | Needs the old writers, including the reactions that the new records exist to remove |

The third is chosen. The versions of 0.2 are protocol 4, segment and entry page 3, and folder index 10. The server index goes from 3
to 4 with its first change. They are frozen when `bin/create-fixture 0.2.0` runs. If a build is released before that, the rules of
`docs/formats/README.md` apply to it like to any other.

## Plan

Predecessor links, claims and milestones are built. The others are designs.

| Feature | Wire | Stored | If it misses 0.2 |
|---|---|---|---|
| Predecessor links | | `predecessors` and `source_path` in each record | |
| Time-ordered pack IDs | | No new field | No new version |
| Prefetch | A notice kind | | No new version, if older readers skip it |
| Relay upload | Three requests | | No new version, if a refusal selects the direct upload |
| Claims | | A record kind in segments, entry pages and the folder index | Raises all of those and the protocol |
| Milestones | Three requests | A signed object, a volume record, a server table, a membership fact | Raises the protocol, the server index and the statement |

So claims and milestones are the two that must precede the release.

**Predecessor links.** The replaced dots of a record are `context + extra_context - survivors`, which also covers every older
version. An undo would have to replay the file's log to find the one that the user overwrote. `predecessors` names it in about 18 bytes.
`source_path` does the same for a rename, and puts the old path into the commit's path filter. Neither is in a checkpoint, because a
change before the base cannot be undone anyway.

**Pack IDs.** The top 32 bits become the writer's time in seconds, so a server's index keys for new packs are adjacent. Readers treat
the ID as opaque, and old IDs stay valid. The ID also derives the pack's key, so it must never repeat: 96 bits stay random, and 72 in a
reclamation pack. Nothing may read the time back, since old IDs and wrong clocks have any value there.

**Prefetch.** An encrypted upload notice with the path, holders and chunk references travels like the notice of open documents. It has no
dot. Chunks go into today's partial downloads, and count only if the signed manifest has their hashes.

**Relay.** `RelayStripe` from the device to one holder, a forwarding request between servers, and `ExpectShares` with the digests from
the device to each holder. Relayed bytes stay in memory until their digest matches, so volumes, Prepare and commits do not change.

**Claims.** A new case of `ChangeProto` with an expiry time and a note. [What was built](claims.md) gives it a node of its own, and releases it with a COLLECT.

**Milestones.** A checkpoint of a subtree, with a name and an expiry, signed in a digest domain of its own so that it can never become a
base. Home paths scatter a subtree, so its entry pages list the *projected* versions by shown path, each as one SAVE. Its reference pages
are today's, and servers pin and repair their groups as they do a base's. It needs put, list and get requests. An early release is a
membership fact, since only the administrator may sign it. [What was built](milestones.md) needs one request, and no new record or table.

## Decisions in segment 3

| Question | Choice | Alternative |
|---|---|---|
| Chains | A table of ancestors per segment or page, with parent numbers. An import of 1,000 files in 40 directories has 41 entries. | A whole chain per record repeats about 20 bytes per level. |
| Home path | Omitted if it equals the chain's path | It would double the path of every unmoved file. |
| Old records in new checkpoints | The new messages, with a `lineage` and a `Location` case | Keeping the old encoder means two writers. Storing the translated state is wrong: a late old record can change the winning location, and verification compares a checkpoint with a replay. |
| Guards and source paths | A flag repeats the last guard, and another one the home path. | Written out, a rename of 130,000 files took 100 MiB of shares, or 242 bytes a record. `rename_large_directory.py` allows 85 MiB. |
| A KEEP's holders | Those of its own commit | The version's first holders need not have the KEEP. |

The design gave every old directory the ID `(path, none)`. That fails for a moved one: its records merge at its home path, and a new
directory may have that path by now. So a moved directory keeps its ID and shares its path with the implied node that its children name.

The first draft gave winning old *content* its rank as the move ID, like a location. A late old edit at a former path would then have
beaten a new SAVE that had copied the location's link. Such content now gets the move ID 0.

## History

A directory's rename writes a KEEP for each descendant anyway, so with `source_path` the path filters and the listing work as they did with
locations. A restore to a time is the ordinary projection of the records up to that time. Reading each ancestor's records would return its
whole subtree, because the filter has no term for a directory alone. An ancestor outside the query therefore takes the highest link in the
chains that were read. A guard's directory is read only for a file without a live SAVE.

`PointInTime` used to read only the surviving records in its second pass, because replacement was transitive. It no longer is: of two saves
in one segment, the second lists the first one's predecessor as a survivor. A comparison with the projection on the model's random histories
showed an overwritten version beside its successor (seed 35). The second pass now reads every record of an undecided path.

## What the upgrade tests found

| Symptom | Cause |
|---|---|
| A file with a queued rename and a merged delete went to `.flette/discarded` (`QueueFixtureTest`) | The migrated row of a deleted node gets a link at its own path, so the rename looked applied. |
| An offline delete removed an entry that the old release had renamed (`LegacyMoveTest`, 3 of 4 cases) | An old rename has no KEEP, and nobody republishes any more. The deleting device now seals a record without effect. KEEPs for all old renames would also work, but would publish a record for every file that was ever moved. |
| After `mv draft final; rm -r final`, most deletes were listed under `draft` | The directory's early REMOVE collected the guarded KEEPs, so the remaining children implied it under the name in their SAVEs. |
| An upgraded device stopped with "a chain has the same node twice" (`ChainTest`) | The fix of the previous row gave a REMOVE's chain the names of its row, and padded a shorter chain with ancestors that it already had. |

With the code of `ccf68664` itself, 1 of 5 runs of its new fixture brought back 6 of 100 deleted empty files. They have equal sizes and
times, and extraction may have given them each other's recorded inodes, which would look like renames. That was not confirmed.
