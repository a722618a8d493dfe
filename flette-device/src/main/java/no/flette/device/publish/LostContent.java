package no.flette.device.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.BaseRecord;
import no.flette.core.DotSet;
import no.flette.core.PathKeys;
import no.flette.device.capture.CaptureSteps;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.task.PathTable;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import org.slf4j.LoggerFactory;

/**
 * Uploads versions again from the working copy, after the grid has lost their commits and content:
 * their holders were removed or written off. Each new record replaces only the lost version.
 */
public final class LostContent {
  private static final int PAGE_SIZE = 256;

  private final PathTable table;
  private final CaptureSteps captures;
  private final FolderContext context;
  private final DotSet dots;
  private final List<String> copyPaths = new ArrayList<>();
  private boolean hasSkippedPath;

  public LostContent(FolderContext context, PathTable table, CaptureSteps captures, DotSet dots) {
    this.table = table;
    this.captures = captures;
    this.context = context;
    this.dots = dots;
  }

  /** Completes when the replacements are acknowledged. Fails if the caller must try again. */
  public CompletableFuture<Void> republishFiles() {
    if (dots.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    LoggerFactory.getLogger(LostContent.class)
        .warn(
            "folder {}: the servers lack the content of {}; uploading it again",
            context.folderName(),
            dots);
    return markFiles()
        .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.PUBLICATION))
        .thenCompose(_ -> context.generations().awaitWork(Generations.Kind.ACKNOWLEDGEMENT))
        .thenCompose(_ ->
            hasSkippedPath
                ? CompletableFuture.failedFuture(
                    new IOException("a file whose content the servers lack was being replaced"))
                : CompletableFuture.completedFuture(null));
  }

  /** Completes when each file has a task that saves it again. */
  CompletableFuture<Void> markFiles() {
    return new IndexCursor(context.index(), PAGE_SIZE)
        .visitEntries(context.getScheduler()::executeDeferred, () -> true, this::republishFile)
        .thenCompose(_ ->
            AsyncLoop.repeatStep(
                context.getScheduler(),
                () ->
                    copyPaths.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : republishCopy(copyPaths.removeLast()).thenApply(_ -> true)));
  }

  private void republishFile(Entry entry) {
    LocalFile file = entry.local();
    if (file == null || !showsLostVersion(entry.path(), file)) {
      return;
    }
    if (table.isSwapping(entry.path())) {
      hasSkippedPath = true;
    } else if (file.copy() != null) {
      copyPaths.add(entry.path());
    } else if (context.filter().classifyEntry(entry) == PathFilter.Verdict.SYNCED) {
      republishFile(entry.path(), Lane.BULK, context.getGeneration());
    }
  }

  private boolean showsLostVersion(String path, LocalFile file) {
    return file.isPublished()
        && !file.isRemoved()
        && file.view().nodes().stream()
            .flatMap(node -> node.records().stream())
            .filter(record ->
                record.kind() != BaseRecord.Kind.ATTRIBUTE && dots.containsDot(record.dot()))
            .anyMatch(record ->
                context.index().getEntry(file.getOwnerPath(path)).getLive().stream()
                    .anyMatch(version ->
                        version.dot().equals(record.versionDot())
                            && file.snapshot().hasContentOf(version.item())));
  }

  /** A conflict copy or an incoming copy is published at its owner's path, from a private copy. */
  private CompletableFuture<Void> republishCopy(String path) {
    String diskPath = context.index().getDiskPath(path);
    String privatePath =
        context.privateArea().allocatePath(context.privateArea().chooseDirectory(Lane.BULK));
    return context
        .getScheduler()
        .offloadWork(Lane.BULK, () -> copyFile(diskPath, privatePath))
        .thenAccept(snapshot -> {
          LocalFile file = context.index().getEntry(path).local();
          if (file != null
              && file.copy() != null
              && showsLostVersion(path, file)
              && snapshot.hasContentOf(file.snapshot())) {
            captures.addDisplacedSave(file.copy().ownerPath(), privatePath, snapshot, file.view());
          } else {
            context.discardFiles(List.of(privatePath));
          }
        })
        .whenComplete((_, error) -> {
          if (error != null) {
            context.discardFiles(List.of(privatePath));
          }
        });
  }

  private Snapshot copyFile(String diskPath, String privatePath) throws IOException {
    WorkingCopy workingCopy = context.workingCopy();
    workingCopy.copyFile(diskPath, privatePath);
    workingCopy.syncChanges(List.of(privatePath, PathKeys.getParent(privatePath)));
    Snapshot snapshot = workingCopy.takeSnapshot(privatePath);
    if (snapshot == null) {
      throw new IOException("the private copy of " + diskPath + " has vanished");
    }
    return snapshot;
  }

  /** Makes the unchanged file at {@code path} the successor of its own base. */
  private void republishFile(String path, Lane lane, long generation) {
    LocalFile file = Objects.requireNonNull(context.index().getEntry(path).local());
    table.setRow(
        table.requestRead(path, lane, Math.min(generation, context.getGeneration())),
        file.markUnpublished(file.view()));
  }
}
