package no.flette.server.store;

import no.flette.platform.Clock;

/** The typed tables of one {@link Index}. */
record IndexTables(
    RepairQueue repairQueue,
    VolumeIndex volumes,
    ExtentIndex extents,
    ReferenceIndex references,
    CommitIndex commits,
    CheckpointIndex checkpoints,
    GroupIndex groups,
    Pins pins,
    HolderSetIndex holderSets,
    AssignmentLog assignments) {
  static IndexTables createTables(Index index, Clock clock, int serverNumber) {
    VolumeIndex volumes = new VolumeIndex(index);
    ExtentIndex extents = new ExtentIndex(index, volumes);
    ReferenceIndex references = new ReferenceIndex(index, clock, extents);
    HolderSetIndex holderSets = new HolderSetIndex(index);
    CommitIndex commits = new CommitIndex(index, serverNumber, volumes, references, holderSets);
    CheckpointIndex checkpoints = new CheckpointIndex(index, volumes, references);
    GroupIndex groups = new GroupIndex(index, references, holderSets);
    Pins pins = new Pins(index, extents, commits, checkpoints, groups);
    return new IndexTables(
        new RepairQueue(index),
        volumes,
        extents,
        references,
        commits,
        checkpoints,
        groups,
        pins,
        holderSets,
        new AssignmentLog(index, serverNumber));
  }

  void loadCachedRows() {
    commits.loadCachedRows();
    volumes.loadUsages();
    checkpoints.loadCheckpoints();
    holderSets.loadSets();
    assignments.loadAssignments();
  }
}
