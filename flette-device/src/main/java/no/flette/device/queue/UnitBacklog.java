package no.flette.device.queue;

import java.util.ArrayDeque;
import java.util.Deque;
import no.flette.core.SharedBudget;
import org.jspecify.annotations.Nullable;

/**
 * The newest units of a long queue, which wait for a slot among the scheduled ones. Their rows are
 * only in the index, and they have no edges in the {@link DependencyGraph}. Units leave in capture
 * order, so a scheduled unit never depends on one that is here.
 */
final class UnitBacklog {
  private final SharedBudget.Account slots;
  private final UnitStates states;
  private Deque<Unit> units = new ArrayDeque<>();

  UnitBacklog(SharedBudget scheduledUnits, UnitStates states) {
    this.slots = scheduledUnits.openAccount();
    this.states = states;
  }

  boolean isEmpty() {
    return units.isEmpty();
  }

  /** Gives {@code unit} a slot if no earlier unit waits for one, and else evicts its rows. */
  boolean tryAdmitUnit(Unit unit) {
    if (units.isEmpty() && hasFreeSlot()) {
      occupySlot(unit);
      return true;
    }
    unit.prerequisiteCount = 1; // The slot.
    unit.entries.forEach(QueueEntry::evictRow);
    units.add(unit);
    return false;
  }

  /** Gives the oldest unit a slot and returns it; null if there is no unit or no slot. */
  @Nullable Unit admitNextUnit() {
    while (!units.isEmpty() && hasFreeSlot()) {
      Unit unit = units.remove();
      if (units.isEmpty()) {
        units = new ArrayDeque<>(); // Its array never shrinks.
      }
      if (unit.state != Unit.State.FINISHED) {
        unit.entries.forEach(QueueEntry::loadRow);
        occupySlot(unit);
        return unit;
      }
    }
    return null;
  }

  /** Evicts the rows of a {@code unit} that has its slot only because of a stall. */
  void trimUnit(Unit unit) {
    if (slots.isExhausted() && states.isStalled()) {
      unit.entries.forEach(QueueEntry::evictRow);
    }
  }

  void releaseSlot(Unit unit) {
    if (unit.hasSlot) {
      unit.hasSlot = false;
      slots.addUsage(-1);
    }
  }

  /** Leaves the budget to the other folders. */
  void releaseSlots() {
    slots.setUsage(0);
  }

  private void occupySlot(Unit unit) {
    unit.hasSlot = true;
    slots.addUsage(1);
  }

  /** Stalled units must not stop the changes of other paths, such as deletes on a full grid. */
  private boolean hasFreeSlot() {
    return !slots.isExhausted() || states.isStalled();
  }
}
