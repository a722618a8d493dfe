package no.flette.device.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.device.index.rows.OutboxCommit;
import no.flette.device.index.rows.SpooledFile;
import no.flette.device.work.FolderContext;

/** Publishes the operations of a segment again after the servers lost it before its commit. */
record LostSegment(
    FolderContext context,
    EntryStore store,
    Spool spool,
    AutomaticBackups backups,
    UnitScheduler scheduler) {

  /**
   * Servers do not repair a prepared segment, so replacing its holders during the writer's absence
   * loses it (P6). Nothing that depends on its operations is sealed yet, so they are simply queued
   * again. One that a colleague has replaced since is not, and the history lacks its bytes (I8).
   */
  CompletableFuture<Void> requeueOperations(
      OutboxCommit commit, List<QueueEntry> entries, DotSet dots) {
    Map<Boolean, List<QueueEntry>> entriesByIsNeeded =
        entries.stream().collect(Collectors.partitioningBy(this::isStillEffective));
    List<QueueEntry> replaced = entriesByIsNeeded.getOrDefault(false, List.of());
    List<SpooledFile> files = new ArrayList<>(commit.legacySaves());
    replaced.stream()
        .map(entry -> entry.getRow().spooled())
        .filter(Objects::nonNull)
        .forEach(files::add);
    return SpoolBackups.backUpFiles(context, backups, files)
        .thenCompose(_ ->
            entries.isEmpty()
                ? scheduler.getListener().republishFiles(dots)
                : CompletableFuture.completedFuture(null))
        .thenRun(() -> {
          store.removeAcknowledged(replaced);
          scheduler.reportFinishedNodes(replaced);
          spool.deleteFiles(commit.legacySaves());
          for (QueueEntry entry : entriesByIsNeeded.getOrDefault(true, List.of())) {
            scheduler.updateIndex(entry.unit.lane, onChange -> store.reopenEntry(entry, onChange));
          }
          for (Unit unit : entries.stream().map(entry -> entry.unit).distinct().toList()) {
            scheduler.reopenUnit(unit);
          }
        });
  }

  /** An index that was reset has none of the dots, and its rebuild publishes the files. */
  private boolean isStillEffective(QueueEntry entry) {
    Dot dot = Objects.requireNonNull(entry.sealedDot);
    return entry.getOperation().change().canBeLive()
        ? context.index().getHomeState(entry.getNode().homePath()).isLive(dot)
        : context.index().getKnowledge().containsDot(dot);
  }
}
