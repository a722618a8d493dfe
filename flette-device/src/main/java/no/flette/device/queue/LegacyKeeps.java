package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.LegacyTables;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.Lane;

/**
 * The last step of the index migration, which needs the rest of the old log and runs once. A rename
 * in log format 2 has no KEEP, so the migration has stored one for each renamed version. This class
 * queues those whose rename a delete has met, and drops the others.
 */
final class LegacyKeeps {
  /** A stored KEEP whose node has lost all its SAVEs, but not the {@code record} of its move. */
  private record LostRename(Change.Keep keep, LiveRecord record, int depth) {
    String getPath() {
      return record.chain().getPath();
    }
  }

  private final FolderContext context;
  private final FolderIndex index;
  private final LegacyTables tables;
  private final OperationQueue queue;

  LegacyKeeps(FolderContext context, OperationQueue queue) {
    this.context = context;
    this.index = context.index();
    this.tables = index.getJournal().getQueueTable().getLegacyTables();
    this.queue = queue;
  }

  void finishMigration() {
    if (tables.listKeeps().isEmpty()) {
      return;
    }
    context.generations().addWork(Generations.Kind.PUBLICATION, Generations.OLDEST);
    context
        .getScheduler()
        .observeFuture(
            context.log().awaitBarrier(),
            _ -> {
              if (context.writeAccess().isGranted()) {
                queueKeeps();
              }
              tables.clearKeeps();
              context.generations().removeWork(Generations.Kind.PUBLICATION, Generations.OLDEST);
            });
  }

  private void queueKeeps() {
    List<LostRename> renames = tables.listKeeps().stream().flatMap(this::findLostRename).toList();
    // The delete must include the renamed entry, and not only a file inside it.
    Set<String> rootPaths =
        renames.stream()
            .filter(rename -> rename.depth == 0)
            .map(LostRename::getPath)
            .collect(Collectors.toSet());
    for (LostRename rename : renames) {
      LiveRecord record = rename.record;
      if (rootPaths.contains(PathKeys.getAncestor(rename.getPath(), rename.depth))
          && !index.getState(record.getNode()).hasEnabledRecord()
          && !mayBeChoice(rename)) {
        NodeOperation operation =
            new NodeOperation(
                queue.getNextSequence(),
                record.timeMillis(),
                applyPermissions(rename),
                rename.keep,
                DotSet.EMPTY,
                DotSet.EMPTY,
                null);
        queue.addAction(UserAction.of(List.of(operation), Lane.BULK, Generations.OLDEST));
      }
    }
  }

  /** The link of a location has no mode counts. */
  private static Chain applyPermissions(LostRename rename) {
    Chain chain = rename.record.chain();
    return chain.withLink(
        chain.link().applyPermissions(rename.keep.version().item().permissions()));
  }

  private Stream<LostRename> findLostRename(Change.Keep keep) {
    FileId node = keep.version().node();
    List<LostRename> renames = new ArrayList<>(1);
    for (LiveRecord record :
        LegacyRecords.translateLive(index.getHomeState(node.homePath()).live())) {
      if (!record.getNode().equals(node)) {
        continue;
      }
      if (record.change() instanceof Change.Save) {
        return Stream.empty();
      }
      if (record.change() instanceof Change.Location move
          && move.shownDots().containsDot(keep.version().dot())) {
        renames.add(new LostRename(keep, record, move.depth()));
      }
    }
    return renames.stream();
  }

  /** The delete of one of two files that were renamed together may have resolved their conflict. */
  private boolean mayBeChoice(LostRename rename) {
    return index.listNodes(rename.getPath()).stream()
        .filter(node ->
            node.records().stream().anyMatch(record -> record.change() instanceof Change.Save))
        .flatMap(node -> node.records().stream())
        .anyMatch(record ->
            record.change() instanceof Change.Location
                && record.author().equals(rename.record.author()));
  }
}
