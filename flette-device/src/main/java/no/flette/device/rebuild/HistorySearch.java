package no.flette.device.rebuild;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.LegacyRecords;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.SegmentMerge;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.checkpoint.CheckpointReader;
import no.flette.grid.history.LogSearch;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Visits the merged versions of the retained log and of the base checkpoints. Merges nothing. */
public final class HistorySearch {
  /** Receives each version, with each path that may show it. */
  public interface VersionListener {
    /** {@code view} is that of the node of {@code record}, which has saved or kept the version. */
    void onVersion(String path, PathView view, LiveRecord record);
  }

  /**
   * After this many incomplete searches any version may be missing, as if it was collected. A
   * search during an outage does not count.
   */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final FolderContext context;
  private final FolderIndex index;
  private final LogSearch search;
  private final BooleanSupplier isNeeded;
  private final VersionListener listener;

  /** The unmatched paths that files have moved to. A second pass visits their versions there. */
  private final Map<FileId, Set<String>> movedPathsById = new HashMap<>();

  /** By unmatched path, the touch that has its file's time. A second pass applies it. */
  private final Map<String, Change.Attribute> touchesByPath = new HashMap<>();

  /** Caches the projected path of each visited directory. */
  private final Map<FileId, String> directoryPathsById = new HashMap<>();

  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long startMillis = Long.MIN_VALUE;
  private int countedFailureCount;

  /** Creates a search that ends early once {@code isNeeded} is false. */
  public HistorySearch(
      FolderContext context, LogSearch search, BooleanSupplier isNeeded, VersionListener listener) {

    this.context = context;
    this.index = context.index();
    this.search = search;
    this.isNeeded = isNeeded;
    this.listener = listener;
  }

  /**
   * Completes after a barrier, once every retained version was visited. The result is the time
   * before which versions may have been collected; the minimum if none was.
   */
  public CompletableFuture<Long> visitVersions() {
    startAttempt(0);
    return result;
  }

  private void startAttempt(int failureCount) {
    context
        .getScheduler()
        .observeFuture(
            context
                .log()
                .awaitBarrier()
                .thenCompose(_ -> visitLog())
                .thenCompose(_ -> visitBases())
                .thenCompose(_ ->
                    movedPathsById.isEmpty() && touchesByPath.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : visitLog().thenCompose(_ -> visitBases())),
            _ -> result.complete(startMillis),
            error -> {
              countedFailureCount =
                  context.log().findWriteProblem().isPresent() && context.writeAccess().isGranted()
                      ? 0
                      : countedFailureCount + 1;
              if (countedFailureCount < MAX_ATTEMPT_COUNT) {
                context
                    .getScheduler()
                    .scheduleTask(
                        Backoff.getDelay(failureCount), () -> startAttempt(failureCount + 1));
              } else {
                LoggerFactory.getLogger(HistorySearch.class)
                    .warn(
                        "folder {}: existing files were compared with only a part of the history: {}",
                        context.folderName(),
                        error.getMessage());
                result.complete(Long.MAX_VALUE);
              }
            });
  }

  private CompletableFuture<Void> visitLog() {
    if (!isNeeded.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    LogSearch.Visitor visitor =
        new LogSearch.Visitor() {
          @Override
          public boolean needsSegment(DotSet dots) {
            return isNeeded.getAsBoolean();
          }

          @Override
          public void onSegment(CommittedSegment segment) {
            // A base must be merged. Newer segments are matched when the feeds deliver them.
            if (index.getKnowledge().containsAll(segment.segment().getDots())) {
              visitSegment(segment);
            }
          }
        };
    return search
        .searchSegments("", visitor)
        .thenCompose(problems ->
            problems.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new IOException(String.join("; ", problems))));
  }

  /** Follows the log search, so that a segment that is dropped meanwhile is under one of these. */
  private CompletableFuture<Void> visitBases() {
    if (!isNeeded.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .log()
        .listBaseCheckpoints()
        .thenCompose(bases -> {
          CompletableFuture<Void> matched = CompletableFuture.completedFuture(null);
          for (CheckpointReader base : bases) {
            startMillis = Math.max(startMillis, base.getCheckpoint().timeMillis());
            matched = matched.thenCompose(_ -> base.readPages(0, "", this::visitPage));
          }
          return matched;
        });
  }

  private void visitPage(CheckpointReader.Page page) {
    page.entries()
        .forEach(entry ->
            LegacyRecords.translateLive(entry.state().live())
                .forEach(record ->
                    visitRecord(
                        record, record.change() instanceof Change.Keep ? entry.path() : null)));
  }

  private void visitSegment(CommittedSegment committed) {
    SegmentMerge merge = new SegmentMerge(committed, index.getKnowledge());
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      LiveRecord record = merge.getLiveRecord(position);
      if (record != null) {
        visitRecord(
            LegacyRecords.translateLive(List.of(record)).getFirst(),
            records.get(position).sourcePath());
      }
    }
  }

  /** {@code formerPath} is a path that the node had before {@code record} moved it. */
  private void visitRecord(LiveRecord record, @Nullable String formerPath) {
    if (isPartOfInterruptedRename(record)) {
      return;
    }
    Chain chain = record.chain();
    String sourcePath =
        record.change() instanceof Change.Location location ? location.sourcePath() : formerPath;
    if (sourcePath != null) {
      Stream.of(sourcePath, chain.getPath())
          .filter(this::mayBeUnmatched)
          .forEach(path ->
              movedPathsById
                  .computeIfAbsent(chain.getNode(), _ -> new LinkedHashSet<>())
                  .add(path));
    }
    if (record.change() instanceof Change.Attribute touch && touch.versionDot() != null) {
      listShownPaths(chain).forEach(path -> addTouch(path, touch));
    }
    Version version = record.findVersion();
    if (version != null) {
      Version shown = version.withPermissions(Link.combinePermissions(List.of(chain.link())));
      listShownPaths(chain)
          .forEach(path ->
              listener.onVersion(path, createView(path, chain, applyTouch(path, shown)), record));
    }
  }

  private void addTouch(String path, Change.Attribute touch) {
    LocalFile file = index.getEntry(path).local();
    if (file != null
        && file.hasUnknownBase()
        && Snapshot.hasModifiedTime(file.snapshot().stat(), touch.modifiedNanos())) {
      touchesByPath.put(path, touch);
    }
  }

  private Version applyTouch(String path, Version version) {
    Change.Attribute touch = touchesByPath.get(path);
    return touch != null && version.dot().equals(touch.versionDot())
        ? version.withModifiedNanos(touch.modifiedNanos())
        : version;
  }

  /** A match with such a record would move its user's file back to the directory's old name. */
  private boolean isPartOfInterruptedRename(LiveRecord record) {
    return record.getGuard().stream()
        .anyMatch(guard -> {
          Chain shown = index.findChain(guard.node());
          Chain renamed = record.chain().findPrefix(guard.node());
          return shown != null
              && renamed != null
              && Link.MOVE_ORDER.compare(shown.link(), renamed.link()) < 0;
        });
  }

  /** A row at another path of a moved node must not publish a name that it never had. */
  private PathView createView(String path, Chain chain, Version version) {
    if (path.equals(chain.getPath())
        || !movedPathsById.getOrDefault(chain.getNode(), Set.of()).contains(path)) {
      return PathView.of(NodeView.ofSave(chain.link(), chain.getParentNode(), version));
    }
    Link link = Link.ofNewNode(chain.getNode(), PathKeys.getName(path));
    return PathView.of(NodeView.ofSave(link.withModes(chain.link().modes()), null, version));
  }

  /** A save that was concurrent with the rename of an ancestor has no record under the new name. */
  private Set<String> listShownPaths(Chain chain) {
    Set<String> paths = new LinkedHashSet<>();
    Chain parent = chain.parent();
    if (parent == null) {
      paths.add(chain.getPath());
    } else {
      Set<String> directories = listShownPaths(parent);
      directories.add(
          directoryPathsById.computeIfAbsent(
              parent.getNode(),
              node -> Objects.requireNonNullElse(index.findChain(node), parent).getPath()));
      directories.forEach(
          directory -> paths.add(PathKeys.joinPath(directory, chain.link().name())));
    }
    paths.addAll(movedPathsById.getOrDefault(chain.getNode(), Set.of()));
    return paths;
  }

  /** A directory that was matched before its rename or delete can still have unmatched files. */
  private boolean mayBeUnmatched(String path) {
    Entry entry = index.getEntry(path);
    LocalFile file = entry.local();
    return (file != null && file.hasUnknownBase())
        || (entry.isLocalDirectory() && !entry.hasLiveDirectory())
        || index.hasUnmatchedCopy(PathKeys.getParent(path));
  }
}
