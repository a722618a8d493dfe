package no.flette.device.queue;

import java.util.List;
import java.util.function.UnaryOperator;
import no.flette.core.Change;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.NodeOperation;
import no.flette.core.RecordId;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/** Pure queries and rewrites of a {@link NodeOperation}. */
final class Operations {
  private Operations() {}

  /** Returns the item of a SAVE or KEEP. */
  static @Nullable Item findItem(NodeOperation operation) {
    return switch (operation.change()) {
      case Change.Save save -> save.item();
      case Change.Keep keep -> keep.version().item();
      default -> null;
    };
  }

  /** Returns the content that the servers of the operation's segment must hold, if any. */
  static @Nullable Content findContent(NodeOperation operation) {
    return findItem(operation) instanceof Item.File file && file.content().size() > 0
        ? file.content()
        : null;
  }

  /** Returns the version that a KEEP or a new modification time refers to. */
  static @Nullable Dot findVersionDot(NodeOperation operation) {
    return switch (operation.change()) {
      case Change.Keep keep -> keep.version().dot();
      case Change.Attribute attribute -> attribute.versionDot();
      default -> null;
    };
  }

  static List<RecordId> getGuard(NodeOperation operation) {
    return operation.change() instanceof Change.Keep keep ? keep.guard() : List.of();
  }

  static boolean isGuardedKeep(NodeOperation operation) {
    return !getGuard(operation).isEmpty();
  }

  /** Returns whether {@code operation} saves a regular file or a symbolic link. */
  static boolean isFileSave(NodeOperation operation) {
    return operation.change() instanceof Change.Save save
        && !(save.item() instanceof Item.Directory);
  }

  static boolean isCreation(NodeOperation operation) {
    return operation.change() instanceof Change.Save && operation.base().isEmpty();
  }

  static boolean isDirectoryMove(NodeOperation operation) {
    return operation.sourcePath() != null
        && !isGuardedKeep(operation)
        && findItem(operation) instanceof Item.Directory;
  }

  /** Returns the SAVE or KEEP {@code operation} with {@code item}, which {@code holders} store. */
  static NodeOperation replaceItem(NodeOperation operation, Item item, ServerSet holders) {
    return operation.withChange(
        operation.change() instanceof Change.Keep keep
            ? keep.withVersion(keep.version().withItem(item).withHolders(holders))
            : ((Change.Save) operation.change()).withItem(item));
  }

  /** Returns the KEEP {@code operation} with {@code version}, and with its own attributes. */
  static NodeOperation replaceKeptVersion(NodeOperation operation, Version version) {
    Change.Keep keep = (Change.Keep) operation.change();
    Item kept = keep.version().item();
    Version replacement = version.withPermissions(kept.permissions());
    return operation.withChange(
        keep.withVersion(
            kept instanceof Item.File file && version.hasContentOf(keep.version())
                ? replacement.withModifiedNanos(file.modifiedNanos())
                : replacement));
  }

  static NodeOperation extendBase(NodeOperation operation, DotSet base, DotSet predecessors) {
    return new NodeOperation(
        operation.sequence(),
        operation.timeMillis(),
        operation.chain(),
        operation.change(),
        operation.base().computeUnion(base),
        operation.predecessors().computeUnion(predecessors),
        operation.sourcePath());
  }

  /**
   * Replaces {@code dot}, which need not be provisional.
   *
   * @param replacement null to remove {@code dot} from all sets and from the guard
   */
  static NodeOperation replaceDot(NodeOperation operation, Dot dot, @Nullable Dot replacement) {
    UnaryOperator<Dot> mapDot =
        other -> replacement != null && other.equals(dot) ? replacement : other;
    UnaryOperator<DotSet> mapSet =
        dots ->
            dots.containsDot(dot)
                ? dots.computeDifference(DotSet.of(dot))
                    .computeUnion(replacement == null ? DotSet.EMPTY : DotSet.of(replacement))
                : dots;
    Change change =
        switch (operation.change().mapDots(mapDot)) {
          case Change.Save save -> save.withSpared(mapSet.apply(save.spared()));
          case Change.Keep keep ->
              new Change.Keep(
                  keep.version(),
                  keep.peers(),
                  keep.guard().stream().filter(id -> !id.dot().equals(dot)).toList(),
                  mapSet.apply(keep.rivals()));
          case Change other -> other;
        };
    return new NodeOperation(
        operation.sequence(),
        operation.timeMillis(),
        operation.chain(),
        change,
        mapSet.apply(operation.base()),
        mapSet.apply(operation.predecessors()),
        operation.sourcePath());
  }

  /**
   * Returns what {@code successor} would be if {@code withdrawn} had not been captured, or null if
   * it would have no effect.
   *
   * @param previous the version that {@code withdrawn} has replaced, if that is known
   */
  static @Nullable NodeOperation bypassOperation(
      NodeOperation successor, NodeOperation withdrawn, @Nullable Version previous) {
    Dot dot = withdrawn.getProvisionalDot();
    NodeOperation result = successor;
    if (dot.equals(findVersionDot(successor))) {
      if (previous == null || !(successor.change() instanceof Change.Keep)) {
        return null;
      }
      result = replaceKeptVersion(result, previous);
    }
    if (successor.base().containsDot(dot)) {
      result = extendBase(result, withdrawn.base(), withdrawn.predecessors());
    }
    result = replaceDot(result, dot, null);
    return result.change().canBeLive() || !result.base().isEmpty() ? result : null;
  }
}
