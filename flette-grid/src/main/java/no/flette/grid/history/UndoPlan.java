package no.flette.grid.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of one device's records since some time. It does not depend on the current tree.
 *
 * @param undoneDots the dots of those records
 * @param chosenDots those of their versions that a colleague has chosen in a conflict, which stay
 * @param overwrittenDots the former versions that a colleague has saved over, and that a concurrent
 *     KEEP shows if that save is gone
 * @param deletedDots the versions of the renamed nodes that a colleague has deleted
 * @param locations for each node in their chains and sources, where it belongs if no path shows it
 */
public record UndoPlan(
    DotSet undoneDots,
    DotSet chosenDots,
    DotSet overwrittenDots,
    DotSet deletedDots,
    List<Edit> edits,
    List<Removal> removals,
    List<Move> moves,
    Map<FileId, Location> locations) {
  /**
   * The versions that a series of the device's records has replaced.
   *
   * @param formerDots those that would be shown without the series
   * @param supersededDots those that a colleague has also replaced, deleted or restored
   */
  public record Predecessors(DotSet formerDots, DotSet supersededDots) {
    public DotSet getAllDots() {
      return formerDots.computeUnion(supersededDots);
    }
  }

  /**
   * A version that the device saved and did not replace.
   *
   * @param chain that of the device's last record of the node
   */
  public record Edit(Dot dot, Chain chain, boolean isDirectory, Predecessors predecessors) {
    public boolean isCreation() {
      return predecessors.getAllDots().isEmpty();
    }
  }

  /**
   * Versions that the device deleted, or saved over and then deleted.
   *
   * @param isResolution whether it left other versions at the path
   */
  public record Removal(Chain chain, Predecessors predecessors, boolean isResolution) {}

  /**
   * Consecutive renames of one node, from {@code source} to {@code chain}.
   *
   * @param firstMoveCount that of the node's link after the first of them
   */
  public record Move(Chain chain, Location source, long firstMoveCount) {
    public Move withSource(Location newSource) {
      return new Move(chain, newSource, firstMoveCount);
    }
  }

  /**
   * A position that follows the renames of its directory.
   *
   * @param parent null if {@code path} is relative to the folder's root
   * @param restrictionDot a record whose chain has the node as owner-only, if any
   */
  public record Location(@Nullable FileId parent, String path, @Nullable Dot restrictionDot) {}

  /** Returns the versions of the new nodes that are owner-only, or were so until their delete. */
  public DotSet collectRestrictedDots() {
    return DotSet.ofDots(
        edits.stream()
            .filter(edit -> edit.isCreation() && isRestricted(edit.chain().getNode()))
            .map(Edit::dot)
            .toList());
  }

  public boolean isUndone(Dot version) {
    return undoneDots.containsDot(version) && !chosenDots.containsDot(version);
  }

  /** Returns whether {@code node} is owner-only, but for the undone records. */
  public boolean isRestricted(FileId node) {
    return Objects.requireNonNull(locations.get(node)).restrictionDot() != null;
  }

  /** Returns the versions that the undo may restore, or compares with the present ones. */
  public DotSet collectFormerDots() {
    return DotSet.ofDots(
        Stream.concat(
                edits.stream().map(Edit::predecessors),
                removals.stream().map(Removal::predecessors))
            .flatMap(predecessors -> predecessors.getAllDots().listDots().stream())
            .toList());
  }
}
