package no.flette.device.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import no.flette.device.work.BlockedPath;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import org.jspecify.annotations.Nullable;

/** Sets the state of each unit, and derives from it what waits and the status need to know. */
final class UnitStates {
  private final FolderContext context;
  private final Consumer<Unit> onTimer;
  private final Set<Unit> deferredUnits = new LinkedHashSet<>();
  private final Map<Unit, BlockedPath> blockagesByUnit = new LinkedHashMap<>();

  /** The units that are being published, and that full servers have not refused. */
  private final Set<Unit> progressingUnits = new HashSet<>();

  private final Set<Unit> refusedUnits = new HashSet<>();

  UnitStates(FolderContext context, Consumer<Unit> onTimer) {
    this.context = context;
    this.onTimer = onTimer;
  }

  List<Unit> listDeferred() {
    return List.copyOf(deferredUnits);
  }

  Collection<BlockedPath> listBlocked() {
    return blockagesByUnit.values();
  }

  /** Returns whether the scheduled units may all wait for a user, or for space on the servers. */
  boolean isStalled() {
    return !(refusedUnits.isEmpty() && blockagesByUnit.isEmpty())
        && progressingUnits.size() < SealQueue.MAX_RECORD_COUNT
        && context.log().findWriteProblem().isEmpty();
  }

  /** Returns whether a unit is being published, so that the queue shrinks by itself. */
  boolean isProgressing() {
    return !progressingUnits.isEmpty();
  }

  void deferUnit(Unit unit, @Nullable Duration retryDelay) {
    setState(unit, Unit.State.DEFERRED);
    deferredUnits.add(unit);
    if (retryDelay != null) {
      unit.timer = context.getScheduler().scheduleTask(retryDelay, () -> onTimer.accept(unit));
    }
  }

  /** Reports {@code unit} and what depends on it, and exempts them from waits. */
  void blockUnit(Unit unit, String reason) {
    Deque<Unit> units = new ArrayDeque<>(List.of(unit));
    while (!units.isEmpty()) {
      Unit next = units.remove();
      if (!blockagesByUnit.containsKey(next)) {
        if (!next.entries.isEmpty()) {
          blockagesByUnit.put(
              next,
              new BlockedPath(next.entries.getFirst().getPath(), reason, BlockedPath.Kind.UNSAVED));
        }
        updateGeneration(next);
        units.addAll(next.dependents);
      }
    }
  }

  void setState(Unit unit, Unit.State state) {
    if (unit.timer != null) {
      unit.timer.cancel();
      unit.timer = null;
    }
    if (unit.state == Unit.State.DEFERRED) {
      deferredUnits.remove(unit);
    }
    unit.state = state;
    progressingUnits.remove(unit);
    refusedUnits.remove(unit);
    if (state != Unit.State.FINISHED && unit.isGridFull) {
      refusedUnits.add(unit);
    } else if (state != Unit.State.FINISHED && !unit.isIdle()) {
      progressingUnits.add(unit);
    }
    if (blockagesByUnit.containsKey(unit)) {
      unblockUnit(unit);
    }
    updateGeneration(unit);
  }

  /** Makes the waits that covered {@code withdrawn} cover its successors. */
  void passGeneration(QueueEntry withdrawn) {
    for (QueueEntry successor : withdrawn.referrers) {
      successor.unit.generation = Math.min(successor.unit.generation, withdrawn.unit.generation);
      updateGeneration(successor.unit);
    }
  }

  void updateGeneration(Unit unit) {
    boolean isAwaited =
        !unit.entries.isEmpty()
            && unit.state != Unit.State.SEALED
            && !blockagesByUnit.containsKey(unit);
    unit.countedGeneration =
        context
            .generations()
            .moveWork(
                Generations.Kind.PUBLICATION,
                unit.countedGeneration,
                isAwaited ? unit.generation : Generations.NONE);
  }

  private void unblockUnit(Unit unit) {
    Deque<Unit> units = new ArrayDeque<>(List.of(unit));
    while (!units.isEmpty()) {
      Unit next = units.remove();
      if (blockagesByUnit.remove(next) != null || next.entries.isEmpty()) {
        updateGeneration(next);
        units.addAll(next.dependents);
      }
    }
  }
}
