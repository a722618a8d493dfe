package no.flette.device.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Permissions;
import no.flette.core.RecordSealer;
import no.flette.core.Version;
import no.flette.device.index.Counter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.PathSet;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.EditedOriginals;
import no.flette.grid.history.LogSearch;
import no.flette.platform.RetryTimer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the substitutes and republications that conflict with a concurrent edit of their original
 * (P2), because an edit replaces only those that it has merged. The authors of both versions do so.
 */
final class ObsoleteSubstitutes {
  private static final RetryTimer.Delays CHECK_DELAYS =
      new RetryTimer.Delays(Duration.ofSeconds(1), Duration.ofMinutes(1));

  /** The editor leaves this time to the substitute's author, so that the history has one delete. */
  private static final Duration EDITOR_DELAY = Duration.ofSeconds(3);

  private static final int MAX_SEARCHED_FILE_COUNT = 1024;

  private final FolderContext context;
  private final FolderIndex index;
  private final LogSearch search;
  private final VersionPublisher publisher;
  private CompletableFuture<Void> lastCheck = CompletableFuture.completedFuture(null);
  private boolean isScheduled;
  private int failureCount;

  /** The versions that a search of this run has found to be in a real conflict. */
  private DotSet examinedDots = DotSet.EMPTY;

  ObsoleteSubstitutes(FolderContext context, LogSearch search, VersionPublisher publisher) {
    this.context = context;
    this.index = context.index();
    this.search = search;
    this.publisher = publisher;
  }

  /** Reports a change of the merged state or of the connectivity. */
  void requestCheck() {
    if (!isScheduled) {
      isScheduled = true;
      context
          .getScheduler()
          .observeFuture(
              lastCheck,
              _ ->
                  context
                      .getScheduler()
                      .scheduleTask(
                          CHECK_DELAYS.getDelay(failureCount),
                          () -> {
                            isScheduled = false;
                            context.getScheduler().observeFuture(runCheck(), _ -> {});
                          }));
    }
  }

  /** Completes after one attempt for the present conflicts. A failed one is repeated later. */
  CompletableFuture<Void> runCheck() {
    if (index.getCount(Counter.CONFLICTS) == 0) {
      return CompletableFuture.completedFuture(null);
    }
    lastCheck =
        FolderContext.recoverFromFailure(
            lastCheck.thenCompose(_ -> listUnexaminedFiles()).thenCompose(this::examineFiles),
            _ -> {
              failureCount++;
              requestCheck();
            });
    return lastCheck.copy();
  }

  private CompletableFuture<List<FileState>> listUnexaminedFiles() {
    List<FileState> files = new ArrayList<>();
    return FollowUps.visitPaths(
            context,
            PathSet.CONFLICTS,
            path -> {
              index.listFiles(path).stream().filter(this::needsSearch).forEach(files::add);
              return files.size() < MAX_SEARCHED_FILE_COUNT;
            })
        .thenApply(_ -> files);
  }

  private boolean needsSearch(FileState file) {
    List<Version> live = file.listContentVersions();
    return file.findUnpublishedLocation() == null
        && live.stream().anyMatch(version -> version.findRepeatedDot() != null)
        && live.stream().anyMatch(Version::isEdit)
        && live.stream().anyMatch(this::isOwnVersion)
        && !live.stream().map(Version::dot).allMatch(examinedDots::containsDot);
  }

  private CompletableFuture<Void> examineFiles(List<FileState> files) {
    if (files.isEmpty() || context.log().findWriteProblem().isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    return EditedOriginals.findObsoleteDots(search, files)
        .thenCompose(obsoleteDots -> {
          examinedDots =
              files.stream()
                  .map(FileState::getDots)
                  .reduce(examinedDots, DotSet::computeUnion)
                  .computeDifference(obsoleteDots);
          return obsoleteDots.isEmpty()
              ? CompletableFuture.completedFuture(null)
              : deleteVersions(files, obsoleteDots);
        })
        .thenRun(() -> {
          failureCount = 0;
          requestCheck();
        });
  }

  private CompletableFuture<Void> deleteVersions(List<FileState> files, DotSet dots) {
    boolean isAuthor =
        files.stream()
            .flatMap(file -> file.versions().stream())
            .anyMatch(version -> dots.containsDot(version.dot()) && isOwnVersion(version));
    CompletableFuture<Void> due = new CompletableFuture<>();
    context
        .getScheduler()
        .scheduleTask(isAuthor ? Duration.ZERO : EDITOR_DELAY, () -> due.complete(null));
    // The unmerged log may have a user's delete of the edit, after which the substitute must stay.
    return due.thenCompose(_ -> context.log().awaitPartialBarrier())
        .thenCompose(_ -> publishDeletes(files, dots));
  }

  /** The record of a restricted edit refers to content, so it has a segment of its own. */
  private CompletableFuture<Void> publishDeletes(List<FileState> files, DotSet dots) {
    CompletableFuture<Void> done =
        publisher.publishRecords(
            null,
            () ->
                files.stream()
                    .flatMap(file -> sealDelete(file.id(), dots, null).stream())
                    .toList());
    for (FileState file : files) {
      Version edit = findUnrestrictedEdit(file, dots);
      if (edit != null) {
        done =
            done.thenCompose(
                _ -> publisher.publishRecords(edit, () -> sealDelete(file.id(), dots, edit)));
      }
    }
    return done;
  }

  /**
   * Returns an edit of {@code file} that lacks the owner-only restriction of a chmod in {@code
   * dots}.
   */
  private static @Nullable Version findUnrestrictedEdit(FileState file, DotSet dots) {
    List<Version> live = file.listContentVersions();
    boolean isRestricted =
        live.stream()
            .anyMatch(version ->
                dots.containsDot(version.dot())
                    && !version.isChoice()
                    && version.lineage().originalDot() == null
                    && version.item().permissions().isOwnerOnly());
    return live.stream()
        .filter(version ->
            isRestricted
                && version.isEdit()
                && version.item() instanceof Item.File item
                && !item.permissions().isOwnerOnly())
        .findFirst()
        .orElse(null);
  }

  /**
   * The delete is a choice of the edit, so that no rename brings the versions back.
   *
   * @param storedEdit the edit whose content the segment retains
   */
  private List<LogRecord> sealDelete(FileId id, DotSet dots, @Nullable Version storedEdit) {
    FileState file = index.findFile(id);
    if (file == null || file.findUnpublishedLocation() != null) {
      return List.of();
    }
    List<Version> live = file.listContentVersions();
    Version obsolete =
        live.stream().filter(version -> dots.containsDot(version.dot())).findAny().orElse(null);
    Version edit = live.stream().filter(Version::isEdit).findAny().orElse(null);
    if (obsolete == null || edit == null) {
      return List.of();
    }
    long wallMillis = context.environment().clock().getWallMillis();
    Version unrestricted = findUnrestrictedEdit(file, dots);
    if (unrestricted != null) {
      Permissions permissions =
          Permissions.of(unrestricted.item().permissions().bits() | Permissions.OWNER_ONLY);
      return unrestricted.equals(storedEdit)
          ? new RecordSealer(index)
              .sealEdit(
                  file.getPath(),
                  unrestricted.withPermissions(permissions).item(),
                  dots.intersect(file.getDots()).computeUnion(DotSet.of(unrestricted.dot())),
                  unrestricted,
                  RecordSealer.Substitution.PERMISSIONS,
                  wallMillis)
          : List.of();
    }
    return new RecordSealer(index)
            .sealEdit(file.getPath(), null, dots.intersect(file.getDots()), obsolete, wallMillis)
            .stream()
            .map(record -> record.isDelete() ? record.markChoiceOf(edit) : record)
            .toList();
  }

  private boolean isOwnVersion(Version version) {
    return version.author().equals(context.deviceName());
  }
}
