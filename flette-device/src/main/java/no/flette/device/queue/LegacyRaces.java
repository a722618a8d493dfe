package no.flette.device.queue;

import static no.flette.core.SmallLists.hasMatch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import no.flette.core.FileId;
import no.flette.core.NodeOperation;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.grid.history.LegacyHistory;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Completes the operations that are concurrent with merged records of log formats 1 and 2, which
 * lack what the projection needs to decide a race. The seal changes such an operation, or queues
 * follow-ups in its transaction.
 */
final class LegacyRaces {
  private final FolderContext context;
  private final OperationQueue queue;

  private final LegacyEdits edits;
  private final LegacyMoves moves;
  private final LegacyChmods chmods;
  private final LegacyDirectories directories;

  /** The units that the next history query is for. */
  private final List<Unit> unreadUnits = new ArrayList<>();

  private final List<FileId> unreadNodes = new ArrayList<>();

  LegacyRaces(FolderContext context, OperationQueue queue, EntryStore store) {
    this.context = context;
    this.queue = queue;

    this.edits = queue.getLegacyEdits();
    this.moves = new LegacyMoves(context.index(), store);
    this.chmods = new LegacyChmods(context.index());
    this.directories = new LegacyDirectories(context.index(), chmods);
  }

  /** Returns whether an old record that is not merged yet could race with {@code operation}. */
  static boolean dependsOnOldRecords(NodeOperation operation) {
    return LegacyMoves.deletesOldNode(operation)
        || LegacyEdits.renamesOldFile(operation)
        || LegacyDirectories.renamesOldDirectory(operation)
        || (operation.getNode().isLegacy() && LegacyChmods.isRestriction(operation));
  }

  boolean needsHistory(Unit unit) {
    return unit.legacyHistory == null
        && hasMatch(unit.entries, entry -> chmods.needsHistory(entry.getOperation()));
  }

  /** Reads the history of the units of one loop task together. {@code onDone} gets any failure. */
  void readHistory(Unit unit, BiConsumer<Unit, @Nullable IOException> onDone) {
    if (unreadUnits.isEmpty()) {
      context.getScheduler().execute(() -> runQuery(onDone));
    }
    unreadUnits.add(unit);
    unit.entries.forEach(entry -> unreadNodes.add(entry.getNode()));
  }

  NodeOperation resolveOperation(NodeOperation operation) {
    return edits.resolveOperation(moves.resolveOperation(operation));
  }

  void queueFollowUps(QueueEntry sealed, Lane lane) {
    NodeOperation operation = sealed.getOperation();
    if (!operation.getNode().isLegacy()) {
      return;
    }
    edits.moveEdit(operation, lane);
    FollowUps followUps = new FollowUps(queue.getNextSequence(), operation.timeMillis());
    if (sealed.unit.legacyHistory != null) {
      chmods.addFollowUps(moves.resolveOperation(operation), sealed.unit.legacyHistory, followUps);
    }
    directories.addFollowUps(operation, followUps);
    if (!followUps.listOperations().isEmpty()) {
      queue.addAction(UserAction.of(followUps.listOperations(), lane, Generations.OLDEST));
    }
  }

  private void runQuery(BiConsumer<Unit, @Nullable IOException> onDone) {
    List<Unit> units = List.copyOf(unreadUnits);
    List<FileId> nodes = List.copyOf(unreadNodes);
    unreadUnits.clear();
    unreadNodes.clear();
    context
        .getScheduler()
        .observeFuture(
            LegacyHistory.readHistory(context.search(), nodes),
            history -> {
              for (Unit unit : units) {
                unit.legacyHistory = history;
                onDone.accept(unit, null);
              }
            },
            error -> units.forEach(unit -> onDone.accept(unit, error)));
  }
}
