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
    Pins pins) {
  static IndexTables createTables(Index index, Clock clock, int serverNumber) {
    VolumeIndex volumes = new VolumeIndex(index);
    ExtentIndex extents = new ExtentIndex(index, volumes);
    ReferenceIndex references = new ReferenceIndex(index, clock, extents);
    CommitIndex commits = new CommitIndex(index, serverNumber, volumes, references);
    CheckpointIndex checkpoints = new CheckpointIndex(index, volumes, references);
    GroupIndex groups = new GroupIndex(index, serverNumber, references);
    Pins pins = new Pins(index, extents, commits, checkpoints, groups);
    return new IndexTables(
        new RepairQueue(index), volumes, extents, references, commits, checkpoints, groups, pins);
  }

  void loadCachedRows() {
    commits.loadHead();
    volumes.loadUsages();
    checkpoints.loadCheckpoints();
  }
}
