package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import no.flette.device.work.Generations;
import no.flette.grid.history.LegacyHistory;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/** Consecutive operations of one action, which are scheduled together and sealed in one segment. */
final class Unit {
  /** The stages of a unit. A failure returns it to {@link #DEFERRED}. */
  enum State {
    /** It has prerequisites, or is in the {@link UnitBacklog}. */
    WAITING,
    /** It waits for the folder to become writable, for the ignore rules or for a timer. */
    DEFERRED,
    /** Its content is being uploaded, pinned or moved to a backup, or its history is being read. */
    STORING,
    /** It is in a {@link SealQueue}. */
    READY,
    SEALING,
    SEALED,
    /** It is acknowledged, or has no operation and no prerequisite left. */
    FINISHED
  }

  final long sequence;
  final List<QueueEntry> entries = new ArrayList<>(1);

  /** The earlier units that must finish first. Includes finished ones. */
  List<Unit> prerequisites = List.of();

  int prerequisiteCount;
  List<Unit> dependents = List.of();

  /** The keys under which the {@link DependencyGraph} has this unit. */
  List<DependencyGraph.Key> keys = List.of();

  Lane lane;
  State state = State.WAITING;
  long generation;

  /** The generation under which {@link Generations} counts this unit. */
  long countedGeneration = Generations.NONE;

  /** Whether it has left the {@link UnitBacklog}, and is not finished. */
  boolean hasSlot;

  int failureCount;

  /** Whether the last attempt failed because the servers are full. */
  boolean isGridFull;

  /** Since when the rename of a directory waits for its guarded KEEPs. */
  @Nullable Long guardWaitStartNanos;

  Scheduler.@Nullable Timer timer;

  /** Set once {@link LegacyRaces} has read the old records of its nodes. */
  @Nullable LegacyHistory legacyHistory;

  Unit(long sequence, Lane lane, long generation) {
    this.sequence = sequence;
    this.lane = lane;
    this.generation = generation;
  }

  void addDependent(Unit later) {
    dependents = QueueEntry.appendElement(dependents, later);
  }

  /** Returns whether no transfer or segment uses its operations. */
  boolean isIdle() {
    return state == State.WAITING || state == State.DEFERRED;
  }
}
