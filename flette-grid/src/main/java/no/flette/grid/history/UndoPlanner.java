package no.flette.grid.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.PathKeys;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.grid.history.UndoPlan.Move;
import org.jspecify.annotations.Nullable;

/** Reduces one device's actions to their net effect on names and positions. Pure. */
final class UndoPlanner {
  /** Without {@code moveId}, a later rename between the same paths would explain a file's move. */
  private record Rename(FileId directory, long moveId, String sourcePath, String targetPath) {}

  private final Set<Rename> directoryRenames = new HashSet<>();

  private final Map<FileId, Location> locations = new HashMap<>();
  private final Map<FileId, Move> moves = new LinkedHashMap<>();

  /**
   * A record has its source only as a path. This has the moves by the present path of their source
   * directory, and follows the device's later renames and deletes of it.
   */
  private final NavigableMap<String, List<Move>> movesBySourceDirectory = new TreeMap<>();

  private UndoPlanner() {}

  /** Returns a plan without edits and removals, for {@code actions} in causal order. */
  static UndoPlan createPlan(List<DeviceAction> actions) {
    UndoPlanner planner = new UndoPlanner();
    for (DeviceAction action : actions) {
      if (action.isDirectory() && action.sourcePath() != null) {
        planner.directoryRenames.add(
            new Rename(
                action.getNode(),
                action.chain().link().moveId(),
                action.sourcePath(),
                action.chain().getPath()));
      }
    }
    actions.forEach(planner::addAction);
    return new UndoPlan(
        DotSet.ofDots(actions.stream().map(DeviceAction::dot).toList()),
        DotSet.EMPTY,
        DotSet.EMPTY,
        DotSet.EMPTY,
        List.of(),
        List.of(),
        List.copyOf(planner.moves.values()),
        planner.locations);
  }

  private void addAction(DeviceAction action) {

    Move move = moves.get(action.getNode());
    boolean isRename =
        action.sourcePath() != null && !followsAncestor(action.sourcePath(), action.chain());
    if (move != null && !isConsecutive(move.chain().link(), action.chain().link(), isRename)) {
      moves.remove(action.getNode());
    }

    for (Chain chain = action.chain(); chain != null; chain = chain.parent()) {
      boolean isOwnerOnly = chain.link().modes().getPermissions().isOwnerOnly();
      locations.put(
          chain.getNode(),
          new Location(
              chain.getParentNode(), chain.link().name(), isOwnerOnly ? action.dot() : null));
    }
    if (isRename) {
      addRename(action, Objects.requireNonNull(action.sourcePath()));
    } else if (action.kind() == DeviceAction.Kind.REMOVE) {
      for (Move child : removeMovesFrom(action.chain().getPath())) {
        setSource(child, action.getNode(), "");
      }
    }
  }

  /** Returns false if another device has renamed the node between the two links. */
  private static boolean isConsecutive(Link previous, Link next, boolean isRename) {
    // A rename adds 2 to the move count, and the end of a cycle adds 1.
    return isRename
        ? Link.subtractMoveCounts(next.moveCount(), previous.moveCount()) < 4
        : next.moveId() == previous.moveId();
  }

  private boolean followsAncestor(String sourcePath, Chain target) {
    Chain parent = target.parent();
    if (parent == null
        || sourcePath.isEmpty()
        || !PathKeys.getName(sourcePath).equals(target.link().name())) {
      return false;
    }
    String sourceDirectory = PathKeys.getParent(sourcePath);
    return directoryRenames.contains(
            new Rename(parent.getNode(), parent.link().moveId(), sourceDirectory, parent.getPath()))
        || followsAncestor(sourceDirectory, parent);
  }

  private void addRename(DeviceAction action, String sourcePath) {
    String targetPath = action.chain().getPath();
    String sourceDirectory = PathKeys.getParent(sourcePath);
    Move previous = moves.get(action.getNode());
    Move move =
        previous != null
            ? new Move(action.chain(), previous.source(), previous.firstMoveCount())
            : new Move(
                action.chain(),
                new Location(null, sourcePath, null),
                action.chain().link().moveCount());
    moves.put(action.getNode(), move);
    if (previous == null) {
      boolean keepsDirectory = sourceDirectory.equals(PathKeys.getParent(targetPath));
      setSource(
          move,
          keepsDirectory ? action.chain().getParentNode() : null,
          keepsDirectory ? "" : sourceDirectory);
    }
    if (action.isDirectory()) {
      for (String directory :
          List.copyOf(movesBySourceDirectory.subMap(sourcePath, sourcePath + "0").keySet())) {
        if (PathKeys.isWithin(directory, sourcePath)) {
          String renamed = PathKeys.replacePrefix(directory, sourcePath, targetPath);
          removeMovesFrom(directory).forEach(child -> setSource(child, null, renamed));
        }
      }
    }
  }

  /** Returns the current form of the moves out of {@code directory}, and stops following it. */
  private List<Move> removeMovesFrom(String directory) {
    return Objects.requireNonNullElse(movesBySourceDirectory.remove(directory), List.<Move>of())
        .stream()
        .flatMap(listed ->
            Stream.ofNullable(moves.get(listed.chain().getNode()))
                .filter(current -> current.source().equals(listed.source())))
        .toList();
  }

  private void setSource(Move move, @Nullable FileId parent, String directory) {
    String path = PathKeys.joinPath(directory, PathKeys.getName(move.source().path()));
    Move updated = move.withSource(new Location(parent, path, null));
    moves.put(move.chain().getNode(), updated);
    if (!directory.isEmpty()) {
      movesBySourceDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(updated);
    }
  }
}
