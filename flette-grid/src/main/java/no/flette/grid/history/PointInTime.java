package no.flette.grid.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.NodeState;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.RecordId;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.TreeProjection;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Computes the versions that were shown at or below a path at one time: the projected merge of the
 * base and the records whose writers' clocks showed at most that time.
 *
 * <p>Segments arrive in any order, and keeping a context per path would take too much memory. So
 * the first pass keeps each record that no later arrival replaces. A path that keeps one record is
 * decided. For the other paths a second pass applies all their records again. A path at which a
 * merged record follows an omitted one is computed again from all its {@link PathRecords}.
 *
 * <p>If nothing was at the path, and the entry that moved there later already existed, the result
 * is that entry's tree under the later name.
 */
public final class PointInTime implements LogSearch.Visitor {
  /**
   * The files of a range of home paths, by their paths at the selected time.
   *
   * @param impliedVersionsByPath a version for each owner-only directory that only these files
   *     imply
   * @param outsidePathsByFile the files that were elsewhere, and moved to the root later
   * @param ancestorPathsByNode the directories that were above the root
   * @param nextPath the first home path of the next page; null in the last page
   * @param problems the reasons why the page may be incomplete
   */
  public record Page(
      NavigableMap<String, List<Version>> versionsByPath,
      Map<String, Version> impliedVersionsByPath,
      Map<FileId, String> outsidePathsByFile,
      Map<FileId, String> ancestorPathsByNode,
      @Nullable String nextPath,
      List<String> problems) {
    /** Adds the implied versions to {@link #versionsByPath}, and returns that. Call once. */
    public NavigableMap<String, List<Version>> mergeImpliedVersions() {
      impliedVersionsByPath.forEach((path, version) ->
          versionsByPath.computeIfAbsent(path, _ -> new ArrayList<>(1)).add(version));
      return versionsByPath;
    }
  }

  /**
   * Deletes that follow the selected time.
   *
   * @param dots a superset of their dots; empty if unknown
   */
  public record DeleteBurst(DotSet dots, Predicate<PathChange> isUndone) {}

  private final RetainedHistory history;
  private final long baseTimeMillis;
  private final FileScope scope;

  /** The home paths of the files that may have been at the root. Every page needs them. */
  private final Set<String> rootHomes = new HashSet<>();

  private final long timeMillis;
  private final @Nullable DeleteBurst undoneBurst;
  private final @Nullable FileLifetimes lifetimes;
  private final String firstPath;
  private final int maxPathCount;
  private final NavigableSet<String> pagePaths = new TreeSet<>();
  private final Map<String, List<PathChange>> candidatesByPath = new HashMap<>();
  private final Map<String, List<Dot>> mergedDotsByPath = new HashMap<>();
  private final Map<String, DotSet> pendingByPath = new HashMap<>();
  private final Map<Dot, Integer> listingCountByDot = new HashMap<>();
  private final Set<FileId> undeletedFiles = new HashSet<>();
  private final Set<Dot> undeletedVersions = new HashSet<>();
  private final Set<FileId> undeletedLegacyFiles = new HashSet<>();
  private final Map<String, List<Dot>> omittedDotsByPath = new HashMap<>();
  private final Map<String, PathRecords> recordsByPath = new HashMap<>();
  private final PartialTree partialTree = new PartialTree();

  /** In an undo, the dots that the omitted COLLECTs replace. */
  private final Map<String, DotSet> collectedByPath = new HashMap<>();

  private DotSet burstContext = DotSet.EMPTY;
  private @Nullable String nextPath;

  /** The merged records of undecided paths. Empty during the first pass. */
  private final NavigableSet<Dot> undecidedDots = new TreeSet<>();

  private PointInTime(
      RetainedHistory history,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      @Nullable FileLifetimes lifetimes,
      String firstPath,
      int maxPathCount) {
    this.lifetimes = lifetimes;
    this.undoneBurst = undoneBurst;
    this.history = history;
    this.baseTimeMillis = history.getBaseTimeMillis();
    this.scope = scope;
    rootHomes.add(scope.getRoot());
    scope.getRootFiles().forEach(id -> rootHomes.add(id.homePath()));
    this.timeMillis = timeMillis;
    this.firstPath = firstPath;
    this.maxPathCount = maxPathCount;
  }

  /**
   * Reads the page that starts at {@code firstPath}. The first page starts at the empty path.
   *
   * <p>With {@code undoneBurst}, also merges every later record except that burst's deletes. A file
   * that was saved during the burst, and then deleted by it, so has its last version.
   */
  public static CompletableFuture<Page> readPage(
      LogSearch search,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      String firstPath,
      int maxPathCount) {
    return readPage(search, scope, timeMillis, undoneBurst, null, firstPath, maxPathCount);
  }

  /** Also adds the changes of all pages to {@code lifetimes}. */
  public static CompletableFuture<Page> readPage(
      LogSearch search,
      FileScope scope,
      long timeMillis,
      @Nullable DeleteBurst undoneBurst,
      @Nullable FileLifetimes lifetimes,
      String firstPath,
      int maxPathCount) {
    return RetainedHistory.runQuery(
        search,
        scope,
        history ->
            new PointInTime(
                    history, scope, timeMillis, undoneBurst, lifetimes, firstPath, maxPathCount)
                .computePage());
  }

  @Override
  public boolean needsSegment(DotSet dots) {
    if (history.isInBase(dots)) {
      return false;
    }
    if (undecidedDots.isEmpty()) {
      return true;
    }
    DotSet.Interval interval = dots.listIntervals().getFirst();
    Dot next = undecidedDots.ceiling(new Dot(interval.replicaId(), interval.first()));
    return next != null && dots.containsDot(next);
  }

  @Override
  public void onSegment(CommittedSegment committed) {
    if (lifetimes != null) {
      lifetimes.addSegment(committed);
    }
    SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (!isRead(record.getHomePath())) {
        addUnreadChain(record.chain());
        continue;
      }
      if (!isMerged(committed, index)) {
        PathChange change = PathChange.ofRecord(committed, index);
        if (undecidedDots.isEmpty() && isInScope(change.getNode())) {
          addOmittedChange(change, record);
        }
        continue;
      }
      List<PathChange> candidates = candidatesByPath.get(record.getHomePath());
      if (candidates != null && record.usesContext()) {
        candidates.removeIf(candidate -> merge.isReplacedBy(candidate.getDot(), record));
      }
      if (undecidedDots.isEmpty()) {
        addCandidate(PathChange.ofRecord(committed, index));
      }
      if (!record.usesContext() && candidatesByPath.containsKey(record.getHomePath())) {
        // Such a replacement is not transitive.
        addPendingDots(record.getHomePath(), record.extraContext());
      }
    }
  }

  private boolean isMerged(CommittedSegment committed, int index) {
    LogRecord record = committed.segment().records().get(index);
    if (undoneBurst != null && record.change() instanceof Change.Remove remove) {
      PathChange delete = PathChange.ofRecord(committed, index);
      boolean isEarlierChoice =
          (remove.isResolution() || !record.survivors().isEmpty())
              && record.timeMillis() <= timeMillis
              && burstContext.containsDot(delete.getDot());
      // A delete of log format 1 or 2 does not name its versions.
      boolean removesOtherVersions =
          !record.predecessors().isEmpty()
              && record.predecessors().listDots().stream().noneMatch(undeletedVersions::contains)
              && !undeletedLegacyFiles.contains(delete.getNode());
      return isEarlierChoice || removesOtherVersions || !undeletedFiles.contains(delete.getNode());
    }
    return record.timeMillis() <= timeMillis
        || (undoneBurst != null && record.change().canBeLive());
  }

  /**
   * An undo also skips other devices' deletes of the burst's versions, which arrive in any order.
   */
  private CompletableFuture<Void> readUndeletedFiles(DeleteBurst burst) {
    return history.readSegments(committed -> {
      int previousCount = undeletedFiles.size();
      for (int index = 0; index < committed.segment().records().size(); index++) {
        PathChange change = PathChange.ofRecord(committed, index);
        if (committed.segment().records().get(index).isDelete() && burst.isUndone().test(change)) {
          undeletedFiles.add(change.getNode());
          undeletedVersions.addAll(
              committed.segment().records().get(index).predecessors().listDots());
          if (committed.segment().records().get(index).predecessors().isEmpty()) {
            undeletedLegacyFiles.add(change.getNode());
          }
        }
      }
      if (undeletedFiles.size() > previousCount) {
        burstContext = burstContext.computeUnion(committed.segment().context());
      }
    });
  }

  /** Deletes that were queued offline can be later in the log than their times say. */
  private boolean isBurstRetained() {
    return undoneBurst != null
        && !undoneBurst.dots().isEmpty()
        && history.getBases().stream()
            .allMatch(base -> base.vector().intersect(undoneBurst.dots()).isEmpty());
  }

  private boolean isRead(String homePath) {
    return isInPage(homePath) || rootHomes.contains(homePath) || scope.isContextHome(homePath);
  }

  private boolean isInPage(String homePath) {
    return homePath.compareTo(firstPath) >= 0
        && (nextPath == null || homePath.compareTo(nextPath) < 0);
  }

  private void addPendingDots(String homePath, DotSet dots) {
    if (!dots.isEmpty()) {
      pendingByPath.merge(homePath, dots, DotSet::computeUnion);
    }
  }

  private void addOmittedChange(PathChange change, LogRecord record) {
    omittedDotsByPath
        .computeIfAbsent(change.getHomePath(), _ -> new ArrayList<>(1))
        .add(change.getDot());
    if (undoneBurst != null && record.change() instanceof Change.Collect) {
      collectedByPath.merge(change.getHomePath(), record.extraContext(), DotSet::computeUnion);
    }
  }

  private boolean isInScope(FileId node) {
    return scope.containsPath(node.homePath())
        || scope.containsMovedFile(node)
        || scope.isContextHome(node.homePath());
  }

  private boolean hasReadRecords(FileId node) {
    return isRead(node.homePath()) && isInScope(node);
  }

  private void addCandidate(PathChange change) {
    if (!isInScope(change.getNode())) {
      return;
    }
    mergedDotsByPath
        .computeIfAbsent(change.getHomePath(), _ -> new ArrayList<>(1))
        .add(change.getDot());
    partialTree.addAncestors(change.record().chain());
    scope.addImplyingChain(change.record().chain());
    candidatesByPath.computeIfAbsent(change.getHomePath(), _ -> new ArrayList<>(1)).add(change);
    if (isInPage(change.getHomePath())
        && pagePaths.add(change.getHomePath())
        && pagePaths.size() > maxPathCount) {
      nextPath = pagePaths.removeLast();
      if (!isRead(nextPath)) {
        candidatesByPath.remove(nextPath);
        mergedDotsByPath.remove(nextPath);
      }
    }
  }

  private CompletableFuture<Page> computePage() {

    return history
        .readBaseEntries(this::addBaseEntry)
        .thenCompose(_ ->
            undoneBurst == null
                ? CompletableFuture.completedFuture(null)
                : readUndeletedFiles(undoneBurst))
        .thenCompose(_ -> history.searchSegments(this))
        .thenCompose(_ -> runSecondPass())
        .thenCompose(_ ->
            omittedDotsByPath.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : history.readSegments(this::findDependentPaths))
        .thenCompose(_ -> recomputeDependentPaths())
        .thenApply(_ -> createPage());
  }

  /** A record is live if every base that knows it lists it. */
  private void addBaseEntry(CheckpointEntry entry) {
    if (lifetimes != null) {
      lifetimes.addBaseEntry(entry);
    }
    if (!isRead(entry.path())) {
      entry.state().live().forEach(record -> addUnreadChain(record.chain()));
      return;
    }
    addPendingDots(entry.path(), entry.state().pending());
    for (LiveRecord record : entry.state().live()) {
      long expectedCount =
          history.getBases().stream()
              .filter(base -> base.vector().containsDot(record.dot()))
              .count();
      if (listingCountByDot.merge(record.dot(), 1, Integer::sum) == expectedCount) {
        listingCountByDot.remove(record.dot());
        if (isBurstRetained() || timeMillis >= Math.min(record.timeMillis(), baseTimeMillis)) {
          addCandidate(new PathChange(record, null));
        }
      }
    }
  }

  private CompletableFuture<Void> runSecondPass() {
    mergedDotsByPath.forEach((homePath, dots) -> {
      if (candidatesByPath.getOrDefault(homePath, List.of()).size() > 1) {
        undecidedDots.addAll(dots);
      }
    });
    return undecidedDots.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : history.searchSegments(this);
  }

  /** Selects the paths at which a merged record of {@code committed} follows an omitted one. */
  private void findDependentPaths(CommittedSegment committed) {
    DotSet context = committed.segment().context();
    List<LogRecord> records = committed.segment().records();
    for (int index = 0; index < records.size(); index++) {
      LogRecord record = records.get(index);
      if (isRead(record.getHomePath())
          && isMerged(committed, index)
          && omittedDotsByPath.getOrDefault(record.getHomePath(), List.of()).stream()
              .anyMatch(
                  dot -> context.containsDot(dot) || record.extraContext().containsDot(dot))) {
        recordsByPath.computeIfAbsent(record.getHomePath(), _ -> new PathRecords());
      }
    }
  }

  private CompletableFuture<Void> recomputeDependentPaths() {
    if (recordsByPath.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    candidatesByPath.keySet().removeAll(recordsByPath.keySet());
    pendingByPath.keySet().removeAll(recordsByPath.keySet());
    listingCountByDot.clear();
    return history
        .readBaseEntries(entry -> {
          if (recordsByPath.containsKey(entry.path())) {
            addBaseEntry(entry);
          }
        })
        .thenCompose(_ -> history.readSegments(this::addDependentRecords))
        .thenRun(() -> recordsByPath.forEach(this::mergeRecords));
  }

  private void addDependentRecords(CommittedSegment committed) {
    for (int index = 0; index < committed.segment().records().size(); index++) {
      PathRecords records =
          recordsByPath.get(committed.segment().records().get(index).getHomePath());
      if (records != null) {
        records.addRecord(committed, index, isMerged(committed, index));
      }
    }
  }

  private void mergeRecords(String homePath, PathRecords records) {
    records.listMergedChanges().forEach(this::addCandidate);
    DotSet dots =
        DotSet.ofDots(
            candidatesByPath.getOrDefault(homePath, List.of()).stream()
                .map(PathChange::getDot)
                .toList());
    addPendingDots(
        homePath, records.selectReplacedDots(dots, this::isReverted, undoneBurst != null));
  }

  /** An undo leaves a delete in effect if the file has returned. */
  private boolean isReverted(PathChange omitted, PathChange merged) {
    if (undoneBurst == null) {
      return true;
    }
    // Only a later record than those of log format 2 tells whether it restores the deleted version.
    boolean isLegacy = undeletedLegacyFiles.contains(omitted.getNode());
    return omitted.getNode().equals(merged.getNode())
        ? merged.isDelete() && !isLegacy
        : !(isLegacy && omitted.getPath().equals(merged.getPath()));
  }

  /**
   * Omits the files that have taken the name of a deleted one, so that the restore reports them.
   */
  private void removeSuccessors(List<Version> versions) {
    if (versions.stream().anyMatch(this::isUndeletedFile)) {
      versions.removeIf(
          version -> !(version.item() instanceof Item.Directory) && !isUndeletedFile(version));
    }
  }

  private boolean isUndeletedFile(Version version) {
    return !(version.item() instanceof Item.Directory) && undeletedFiles.contains(version.node());
  }

  private Page createPage() {
    NavigableMap<String, List<Version>> versionsByPath = new TreeMap<>();
    Map<FileId, String> outsidePathsByFile = new HashMap<>();
    TreeProjection tree = projectTree();
    String formerRoot = findFormerRoot(tree);
    scope.addFormerRoot(formerRoot);
    for (String formerPath : tree.listPaths()) {
      for (Version version : tree.getView(formerPath, DotSet.EMPTY).listVersions()) {
        FileId node = version.node();
        if (version.dot().isProvisional() || !pagePaths.contains(node.homePath())) {
          continue;
        }
        if (PathKeys.isWithin(formerPath, formerRoot)) {
          String path = PathKeys.replacePrefix(formerPath, formerRoot, scope.getRoot());
          versionsByPath.computeIfAbsent(path, _ -> new ArrayList<>(1)).add(version);
        } else {
          outsidePathsByFile.put(node, formerPath);
        }
      }
    }
    if (undoneBurst != null) {
      versionsByPath.values().forEach(this::removeSuccessors);
    }

    List<String> problems = new ArrayList<>(history.listProblems());
    if (timeMillis < baseTimeMillis && !isBurstRetained()) {
      problems.addFirst(history.describeExpiry());
    }
    return new Page(
        versionsByPath,
        createImpliedVersions(tree, formerRoot, versionsByPath),
        outsidePathsByFile,
        getAncestorPaths(tree, formerRoot),
        nextPath,
        problems);
  }

  private static Map<FileId, String> getAncestorPaths(TreeProjection tree, String root) {
    Map<FileId, String> pathsByNode = new HashMap<>();
    for (String path : PathKeys.listAncestors(root)) {
      tree.getView(path, DotSet.EMPTY)
          .listDirectories()
          .forEach(node -> pathsByNode.put(node.getId(), path));
    }
    return pathsByNode;
  }

  /** A directory that only its descendants imply has permissions, but no version to carry them. */
  private Map<String, Version> createImpliedVersions(
      TreeProjection tree, String formerRoot, NavigableMap<String, List<Version>> versionsByPath) {
    Map<String, Version> implied = new TreeMap<>();
    for (String formerPath : tree.listPaths()) {
      if (!PathKeys.isWithin(formerPath, formerRoot)
          || tree.listNodes(formerPath).stream()
              .noneMatch(node -> node.link().modes().getPermissions().isOwnerOnly())) {
        continue;
      }
      String path = PathKeys.replacePrefix(formerPath, formerRoot, scope.getRoot());
      PathView directory = tree.getView(formerPath, DotSet.EMPTY).selectDirectories();
      Map.Entry<String, List<Version>> descendant = versionsByPath.ceilingEntry(path + "/");
      if (directory.getPermissions().isOwnerOnly()
          && directory.listVersions().stream().allMatch(version -> version.dot().isProvisional())
          && descendant != null
          && PathKeys.isWithin(descendant.getKey(), path)) {
        implied.put(
            path,
            createRestrictedDirectory(
                directory.nodes().getFirst().getId(), descendant.getValue().getFirst().author()));
      }
    }
    return implied;
  }

  /** Returns an owner-only version for {@code directory}, which no record has. */
  public static Version createRestrictedDirectory(FileId directory, String author) {
    Item item = new Item.Directory(Permissions.of(Permissions.OWNER_ONLY));
    return new Version(new Dot(1, 1), author, 0, 0, item, ServerSet.EMPTY, directory, 0);
  }

  private String findFormerRoot(TreeProjection tree) {
    String root = scope.getRoot();
    return tree.listNodes(root).stream().anyMatch(node -> node.state().hasEnabledRecord())
        ? root
        : scope.getRootFiles().stream()
            .map(id -> findFormerChain(tree, id))
            .filter(Objects::nonNull)
            .map(Chain::getPath)
            .findFirst()
            .orElse(root);
  }

  /** Until its first move, a directory of log format 2 has the ID of its path. */
  private @Nullable Chain findFormerChain(TreeProjection tree, FileId id) {
    return tree.findChain(LegacyRecords.translateNode(id, listLiveRecords(id.homePath())));
  }

  private TreeProjection projectTree() {
    List<NodeState> nodes = new ArrayList<>();
    for (String homePath : candidatesByPath.keySet()) {
      nodes.addAll(NodeState.listNodes(listLiveRecords(homePath), this::isDead));
    }
    nodes.forEach(this::addGuardHomes);
    nodes.forEach(this::addSourceHomes);
    if (nextPath != null || !firstPath.isEmpty()) {
      addHomesOfOtherPages(nodes);
    }
    return partialTree.projectNodes(nodes, this::hasReadRecords);
  }

  /** A node's path depends on its ancestors, and a KEEP is hidden by the SAVE of a peer. */
  private void addHomesOfOtherPages(List<NodeState> nodes) {
    Set<FileId> ancestors = new LinkedHashSet<>();
    Set<FileId> peers = new LinkedHashSet<>();
    for (NodeState node : nodes) {
      for (LiveRecord record : node.records()) {
        for (Chain chain = record.chain().parent(); chain != null; chain = chain.parent()) {
          ancestors.add(chain.getNode());
        }
        if (record.change() instanceof Change.Keep keep) {
          peers.addAll(keep.peers());
        }
      }
    }
    Stream.concat(ancestors.stream(), peers.stream())
        .filter(this::isInScope)
        .forEach(node -> scope.addContextHome(node.homePath()));
    nodes.stream()
        .filter(NodeState::hasEnabledRecord)
        .map(NodeState::id)
        .forEach(ancestors::remove);
    ancestors.stream().filter(this::hasReadRecords).forEach(scope::addImpliedDirectory);
  }

  private void addUnreadChain(Chain chain) {
    if (isInScope(chain.getNode())) {
      scope.addImplyingChain(chain);
    }
  }

  /** Only the guard tells whether a deleted file has survived in a renamed directory. */
  private void addGuardHomes(NodeState node) {
    if (node.records().stream().noneMatch(record -> record.change() instanceof Change.Save)) {
      node.records().stream()
          .flatMap(record -> record.getGuard().stream())
          .filter(guard -> !hasReadRecords(guard.node()))
          .forEach(guard -> scope.addContextHome(guard.node().homePath()));
    }
  }

  /** A file inherits a concurrent restriction of the files that it was made from. */
  private void addSourceHomes(NodeState node) {
    if (isInPage(node.id().homePath())) {
      node.listSources().stream()
          .filter(source -> !hasReadRecords(source))
          .forEach(source -> scope.addContextHome(source.homePath()));
    }
  }

  private boolean isDead(RecordId id) {
    String homePath = id.node().homePath();
    return hasReadRecords(id.node())
        && !omittedDotsByPath.getOrDefault(homePath, List.of()).contains(id.dot())
        && listLiveRecords(homePath).stream().noneMatch(record -> record.dot().equals(id.dot()));
  }

  /** An undo reverts the COLLECT of a deleted file's name and modes, but not that of a KEEP. */
  private List<LiveRecord> listLiveRecords(String homePath) {
    DotSet replaced = pendingByPath.getOrDefault(homePath, DotSet.EMPTY);
    DotSet collected = collectedByPath.getOrDefault(homePath, DotSet.EMPTY);
    return candidatesByPath.getOrDefault(homePath, List.of()).stream()
        .map(PathChange::record)
        .filter(record -> record.change().canBeLive() && !replaced.containsDot(record.dot()))
        .filter(record -> record.getGuard().isEmpty() || !collected.containsDot(record.dot()))
        .sorted(Comparator.comparing(LiveRecord::dot))
        .toList();
  }
}
