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
 * @param locations for each node in their chains and sources, where it belongs if no path shows it
 */
public record UndoPlan(
    DotSet undoneDots,
    List<Edit> edits,
    List<Removal> removals,
    List<Move> moves,
    Map<FileId, Location> locations) {
  /**
   * A version that the device saved and did not replace.
   *
   * @param chain that of the device's last record of the node
   * @param formerDots the versions before the device's consecutive saves; none for a new node
   */
  public record Edit(Dot dot, Chain chain, boolean isDirectory, DotSet formerDots) {}

  /**
   * Versions that the device deleted, or saved over and then deleted.
   *
   * @param isResolution whether it left other versions at the path
   */
  public record Removal(Chain chain, DotSet formerDots, boolean isResolution) {}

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
            .filter(edit -> edit.formerDots().isEmpty() && isRestricted(edit.chain().getNode()))
            .map(Edit::dot)
            .toList());
  }

  /** Returns whether {@code node} is owner-only, but for the undone records. */
  public boolean isRestricted(FileId node) {
    return Objects.requireNonNull(locations.get(node)).restrictionDot() != null;
  }

  /** Returns the versions that the undo may restore. */
  public DotSet collectFormerDots() {
    return DotSet.ofDots(
        Stream.concat(
                edits.stream().map(Edit::formerDots), removals.stream().map(Removal::formerDots))
            .flatMap(dots -> dots.listDots().stream())
            .toList());
  }
}
