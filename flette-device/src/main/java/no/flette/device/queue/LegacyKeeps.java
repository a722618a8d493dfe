package no.flette.device.queue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.NodeOperation;
import no.flette.core.PathKeys;
import no.flette.core.Segment;
import no.flette.core.Version;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.local.LegacyTables;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Lets a rename in log format 2 win against a concurrent delete that is merged after the upgrade.
 * Such a rename has no KEEP, so the migration has stored one for each renamed version. This class
 * queues it when a delete has met the rename, and drops it when the rename's record is replaced.
 */
public final class LegacyKeeps {
  private static final int PAGE_ROW_COUNT = 256;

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

  /**
   * The versions whose KEEP the running pass will queue, unless its barrier merges a later delete.
   */
  private final Set<Dot> lostDots = new HashSet<>();

  /**
   * By version, the files that this device has renamed, from the merge of a checkpoint beyond the
   * history until the next pass, also across a stop. An earlier release collects a rename that a
   * delete has met.
   */
  private final Map<Dot, List<String>> renamedPathsByDot = new HashMap<>();

  private CompletableFuture<Void> passes = CompletableFuture.completedFuture(null);
  private boolean hasKeeps;
  private boolean isPassRequested;
  private boolean isSearching;
  private boolean hasQueuedKeeps;

  LegacyKeeps(FolderContext context, OperationQueue queue) {
    this.context = context;
    this.index = context.index();
    this.tables = index.getJournal().getQueueTable().getLegacyTables();
    this.queue = queue;
    this.hasKeeps = !tables.listKeeps(null, 1).isEmpty();
    tables.listOwnRenames().forEach(keep -> addRenamedPaths(keep.version()));
  }

  /** Notes a segment that the present task merges. */
  public void observeSegment(Segment segment) {
    if (hasKeeps
        && segment.records().stream()
            .filter(record -> record.change() instanceof Change.Remove)
            .flatMap(record -> index.getHomeState(record.getHomePath()).live().stream())
            .anyMatch(record -> record.change() instanceof Change.Location)) {
      requestPass();
    }
  }

  /** Call before the merge of a checkpoint that has changes which the log no longer has. */
  public void observeTruncation() {
    List<Change.Keep> keeps = hasKeeps ? tables.listKeeps(null, Integer.MAX_VALUE) : List.of();
    for (Change.Keep keep : keeps) {
      Version version = keep.version();
      if (!(version.item() instanceof Item.Directory)
          && index.getHomeState(version.node().homePath()).live().stream()
              .anyMatch(record ->
                  record.change() instanceof Change.Location move
                      && move.shownDots().containsDot(version.dot())
                      && record.author().equals(context.deviceName()))) {
        tables.putOwnRename(keep);
        addRenamedPaths(version);
      }
    }
  }

  private void addRenamedPaths(Version version) {
    renamedPathsByDot.put(version.dot(), index.listLocalPaths(version.node()));
  }

  /** Examines all stored KEEPs in later tasks, as after a start or the merge of a checkpoint. */
  public void requestPass() {
    isPassRequested = hasKeeps || !renamedPathsByDot.isEmpty();
    if (isPassRequested && passes.isDone()) {
      passes =
          CompletableFuture.completedFuture(null)
              .thenComposeAsync(
                  _ -> AsyncLoop.repeatStep(context.getScheduler(), this::runPass),
                  context.getScheduler());
      context.getScheduler().observeFuture(passes, _ -> {});
    }
  }

  /** Completes when the KEEPs that the merged deletes require are acknowledged. */
  public CompletableFuture<Void> awaitAcknowledged() {
    return passes.thenCompose(_ ->
        !hasQueuedKeeps
            ? CompletableFuture.completedFuture(null)
            : context
                .generations()
                .awaitWork(Generations.Kind.PUBLICATION)
                .thenCompose(
                    _ -> context.generations().awaitWork(Generations.Kind.ACKNOWLEDGEMENT)));
  }

  /** Returns whether a KEEP that is not queued yet may have to upload the version {@code dot}. */
  boolean needsLocalFile(Dot dot) {
    if (lostDots.contains(dot) || renamedPathsByDot.containsKey(dot)) {
      return true;
    }
    boolean isUndecided =
        isPassRequested || isSearching || (hasKeeps && index.isMergingCheckpoint());
    Change.Keep keep = isUndecided ? tables.findKeep(dot) : null;
    return keep != null && findLostRename(keep).findAny().isPresent();
  }

  /**
   * The barrier merges any later delete that has seen the rename. Completes with true to repeat.
   */
  private CompletableFuture<Boolean> runPass() {
    isPassRequested = false;
    isSearching = true;
    List<Change.Keep> keeps = new ArrayList<>();
    List<Dot> renamedDots =
        index.isMergingCheckpoint() ? List.of() : List.copyOf(renamedPathsByDot.keySet());
    return searchKeeps(keeps)
        .thenCompose(_ -> {
          isSearching = false;
          selectRenames(keeps).forEach(rename -> lostDots.add(rename.keep.version().dot()));
          return lostDots.isEmpty() && renamedDots.isEmpty()
              ? CompletableFuture.<Void>completedFuture(null)
              : context.log().awaitBarrier();
        })
        .thenApply(_ -> {
          selectRenames(keeps).forEach(this::queueKeep);
          renamedDots.forEach(this::withholdIfDeleted);
          lostDots.clear();
          hasKeeps = !tables.listKeeps(null, 1).isEmpty();
          return isPassRequested;
        });
  }

  /** Without the record of the rename, nothing tells a concurrent delete from a later one. */
  private void withholdIfDeleted(Dot dot) {
    tables.removeOwnRename(dot);
    for (String path :
        Objects.requireNonNullElse(renamedPathsByDot.remove(dot), List.<String>of())) {
      LocalFile row = index.getEntry(path).local();
      Version version = row == null || !row.isPublished() || row.isRemoved() ? null : row.version();
      if (version != null
          && version.dot().equals(dot)
          && !index.getState(version.node()).hasEnabledRecord()
          && !hasLocation(version.node())) {
        queue.withholdFile(path);
      }
    }
  }

  private boolean hasLocation(FileId node) {
    return index.getHomeState(node.homePath()).live().stream()
        .anyMatch(record -> record.change() instanceof Change.Location);
  }

  /** Adds the KEEPs of deleted versions to {@code result}, and drops those without a location. */
  private CompletableFuture<Void> searchKeeps(List<Change.Keep> result) {
    AtomicReference<@Nullable Dot> cursor = new AtomicReference<>();
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () -> {
          List<Change.Keep> page = tables.listKeeps(cursor.get(), PAGE_ROW_COUNT);
          for (Change.Keep keep : page) {
            cursor.set(keep.version().dot());
            if (!hasLocation(keep.version().node())) {
              tables.removeKeep(keep.version().dot());
            } else if (findLostRename(keep).findAny().isPresent()) {
              result.add(keep);
            }
          }
          return CompletableFuture.completedFuture(page.size() == PAGE_ROW_COUNT);
        });
  }

  /** The result is lazy, so it omits a rename whose node an earlier element has revived. */
  private Stream<LostRename> selectRenames(List<Change.Keep> keeps) {
    if (!context.writeAccess().isGranted()) {
      return Stream.empty();
    }
    List<LostRename> renames = keeps.stream().flatMap(this::findLostRename).toList();
    // The delete must include the renamed entry, and not only a file inside it.
    Set<String> rootPaths =
        renames.stream()
            .filter(rename -> rename.depth == 0)
            .map(LostRename::getPath)
            .collect(Collectors.toSet());
    return renames.stream()
        .filter(rename ->
            rootPaths.contains(PathKeys.getAncestor(rename.getPath(), rename.depth))
                && !index.getState(rename.record.getNode()).hasEnabledRecord()
                && !mayBeChoice(rename));
  }

  /** A directory's KEEP stays stored, because the delete of a descendant can still arrive. */
  private void queueKeep(LostRename rename) {
    NodeOperation operation =
        new NodeOperation(
            queue.getNextSequence(),
            rename.record.timeMillis(),
            applyPermissions(rename),
            rename.keep,
            DotSet.EMPTY,
            DotSet.EMPTY,
            null);
    queue.addAction(UserAction.of(List.of(operation), Lane.BULK, Generations.OLDEST));
    hasQueuedKeeps = true;
    if (!(rename.keep.version().item() instanceof Item.Directory)) {
      tables.removeKeep(rename.keep.version().dot());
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
