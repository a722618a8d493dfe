package no.flette.device.engine;

import java.util.List;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.RecordSealer;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.Snapshot;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.platform.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Deletes this device's substitutes and republications when a concurrent edit of their original
 * arrives (P2). An edit replaces only those that it has merged. The merged state does not name an
 * edit's base, so only a device that has the substitute before the edit's record can tell.
 */
record ObsoleteSubstitutes(FolderContext context, VersionPublisher publisher) {
  /** Call before {@code committed} is merged. */
  void observeSegment(CommittedSegment committed) {
    for (LogRecord record : committed.segment().records()) {
      Dot creationDot = record.lineage().creationDot();
      FileState file =
          creationDot != null && isEdit(record.item(), record.lineage())
              ? context.index().findFile(new FileId(record.path(), creationDot))
              : null;
      for (Version version : file == null ? List.<Version>of() : file.listContentVersions()) {
        if (file != null
            && version.author().equals(context.deviceName())
            && isObsolete(version, file, record, committed)) {
          context.getScheduler().execute(() -> deleteVersion(file.id(), version.dot(), 0));
        }
      }
    }
  }

  private boolean isObsolete(
      Version version, FileState file, LogRecord edit, CommittedSegment committed) {
    Lineage lineage = version.lineage();
    Dot originalDot =
        lineage.originalDot() != null || lineage.keptSave() == null
            ? lineage.originalDot()
            : lineage.keptSave().replacedDot();
    if (originalDot == null || committed.segment().context().containsDot(version.dot())) {
      return false;
    }
    SegmentMerge merge = new SegmentMerge(committed, context.index().getKnowledge());
    // An edit that has also replaced one of the siblings may belong to the opposite choice.
    DotSet siblings =
        lineage.originalDot() != null
            ? DotSet.EMPTY
            : publisher.seals().getSubstituteSiblings().findSiblings(version.dot());
    boolean mayRejectOriginal =
        siblings == null
            || !edit.colocated().containsAll(siblings.intersect(committed.segment().context()));
    return merge.isReplacedBy(originalDot, edit)
        && !mayRejectOriginal
        && file.listContentVersions().stream()
            .filter(other -> merge.isReplacedBy(other.dot(), edit))
            .allMatch(
                other -> Snapshot.getHash(other.item()).equals(Snapshot.getHash(version.item())));
  }

  /** If the daemon stops first, the conflict remains. */
  private void deleteVersion(FileId id, Dot dot, int failureCount) {
    FileState file = context.index().findFile(id);
    if (file == null || !file.getDots().containsDot(dot)) {
      return;
    }
    Scheduler scheduler = context.getScheduler();
    Runnable scheduleRetry =
        () ->
            scheduler.scheduleTask(
                Backoff.getDelay(failureCount), () -> deleteVersion(id, dot, failureCount + 1));
    if (context.log().findWriteProblem().isPresent() || file.findUnpublishedLocation() != null) {
      scheduleRetry.run();
    } else {
      scheduler.observeFuture(
          publisher.publishRecords(null, () -> sealDelete(id, dot)),
          _ -> {},
          _ -> scheduleRetry.run());
    }
  }

  /** The delete is a choice of the edit, so that no rename brings the version back. */
  private List<LogRecord> sealDelete(FileId id, Dot dot) {
    FileState file = context.index().findFile(id);
    if (file == null || file.findUnpublishedLocation() != null) {
      return List.of();
    }
    List<Version> live = file.listContentVersions();
    Version obsolete =
        live.stream().filter(version -> version.dot().equals(dot)).findAny().orElse(null);
    Version edit =
        live.stream()
            .filter(version -> isEdit(version.item(), version.lineage()))
            .findAny()
            .orElse(null);
    if (obsolete == null || edit == null) {
      return List.of();
    }
    long wallMillis = context.environment().clock().getWallMillis();
    return new RecordSealer(context.index())
        .sealEdit(file.getPath(), null, DotSet.of(dot), obsolete, wallMillis).stream()
            .map(record -> record.isDelete() ? record.markChoiceOf(edit) : record)
            .toList();
  }

  private static boolean isEdit(@Nullable Item item, Lineage lineage) {
    return (item instanceof Item.File || item instanceof Item.Symlink)
        && lineage.keptSave() == null
        && lineage.originalDot() == null;
  }
}
