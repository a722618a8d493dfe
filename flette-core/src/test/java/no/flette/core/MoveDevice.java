package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A device whose working copy is a map. Every record is a segment of its own. */
final class MoveDevice implements FolderState {
  /** A deliberate error that the oracle or a scenario must detect. */
  enum Mutation {
    NONE,
    DELETE_AND_CREATE,
    MOVE_REWRITES_CONTENT,
    EDIT_CREATES_FILE,
    MOVE_MAIN_ONLY,
    NO_DEPTH,
    NO_FOLLOW_UP,
    NO_GAP_CHECK,
    NO_DEPARTED_DOTS,
    NO_REPUBLISHING,
    NO_COLLECTION,
    TOUCH_IS_EDIT
  }

  private final long replicaId;
  private final String name;
  private final List<CommittedSegment> log;
  private final List<CommittedSegment> history;
  private final Mutation mutation;
  private final Map<String, PathState> states = new TreeMap<>();
  private final Map<String, DotSet> departedByPath = new HashMap<>();
  private final Map<String, FileId> vacatingDirectories = new HashMap<>();
  private final NavigableMap<String, List<Version>> workingCopy = new TreeMap<>();
  private @Nullable Map<String, List<FileState>> filesByPath;
  private DotSet knowledge = DotSet.EMPTY;
  private long counter;

  MoveDevice(
      long replicaId,
      List<CommittedSegment> log,
      List<CommittedSegment> history,
      Mutation mutation) {
    this.replicaId = replicaId;
    this.name = "d" + replicaId;
    this.log = log;
    this.history = history;
    this.mutation = mutation;
  }

  @Override
  public DotSet getKnowledge() {
    return knowledge;
  }

  @Override
  public PathState getHomeState(String homePath) {
    return states.getOrDefault(homePath, PathState.EMPTY);
  }

  @Override
  public List<FileState> listFiles(String path) {
    return getFilesByPath().getOrDefault(path, List.of()).stream()
        .filter(file -> !file.hasDeparted(departedByPath.getOrDefault(path, DotSet.EMPTY)))
        .toList();
  }

  /** Returns the shown versions of each path, the main file's first. */
  NavigableMap<String, List<Version>> getWorkingCopy() {
    return workingCopy;
  }

  List<FileState> listOrphans() {
    return getFilesByPath().values().stream()
        .flatMap(List::stream)
        .filter(FileState::isOrphan)
        .toList();
  }

  List<String> listSubtree(String root) {
    return workingCopy.keySet().stream().filter(path -> PathKeys.isWithin(path, root)).toList();
  }

  void mergeSegment(CommittedSegment committed) {
    if (knowledge.containsDot(committed.segment().firstDot())) {
      return;
    }
    SegmentMerge merge = new SegmentMerge(committed, knowledge);
    LogRecord record = committed.segment().records().getFirst();
    states.put(record.path(), merge.applyRecord(0, getHomeState(record.path())));
    departedByPath.merge(record.getWrittenPath(), merge.getDepartedDots(0), DotSet::computeUnion);
    setKnowledge(merge.getKnowledge());
  }

  void mergeCheckpoint(MoveDevice checkpoint) {
    checkpoint.states.keySet().forEach(path -> states.putIfAbsent(path, PathState.EMPTY));
    states.replaceAll((path, state) ->
        Causality.mergeStates(
            state, knowledge, checkpoint.getHomeState(path), checkpoint.knowledge));
    checkpoint.departedByPath.forEach(
        (path, dots) -> departedByPath.merge(path, dots, DotSet::computeUnion));
    setKnowledge(knowledge.computeUnion(checkpoint.knowledge));
  }

  MoveDevice writeCheckpoint() {
    MoveDevice checkpoint = new MoveDevice(-1, log, history, mutation);
    checkpoint.mergeCheckpoint(this);
    log.removeIf(committed -> knowledge.containsDot(committed.segment().firstDot()));
    return checkpoint;
  }

  void writeItem(String path, Item item) {
    List<Version> versions = new ArrayList<>(workingCopy.getOrDefault(path, List.of()));
    Version main = versions.isEmpty() ? null : versions.getFirst();
    List<Version> replaced =
        versions.stream().filter(version -> hasSameContent(version, versions.getFirst())).toList();
    versions.removeAll(replaced);
    if (main != null && mutation == Mutation.EDIT_CREATES_FILE) {
      publishRecords(new RecordSealer(this).sealEdit(path, null, getDots(replaced), main, 0));
      main = null;
    }
    Version written =
        publishRecords(new RecordSealer(this).sealEdit(path, item, getDots(replaced), main, 0));
    versions.addFirst(Objects.requireNonNull(written).changePath("", path));
    workingCopy.put(path, versions);
  }

  void touchFile(String path, long modifiedNanos) {
    Version main = Objects.requireNonNull(workingCopy.get(path)).getFirst();
    if (mutation == Mutation.TOUCH_IS_EDIT) {
      writeItem(path, main.withModifiedNanos(modifiedNanos).item());
    } else {
      publishRecords(
          new RecordSealer(this).sealTouch(path, modifiedNanos, DotSet.of(main.dot()), main, 0));
    }
  }

  void deleteTree(String root) {
    for (String path : listSubtree(root)) {
      for (Version version : Objects.requireNonNull(workingCopy.remove(path))) {
        FileState file = findFile(version.getFileId(path));
        if (file == null
            || !MoveRules.survivesLocalDelete(
                file.listUnappliedLocations(path),
                path,
                DotSet.of(version.dot()),
                ancestor -> PathKeys.isWithin(ancestor, root))) {
          publishRecords(
              new RecordSealer(this).sealEdit(path, null, DotSet.of(version.dot()), version, 0));
        }
      }
    }
  }

  void deleteVersion(String path, int index) {
    Version version = Objects.requireNonNull(workingCopy.get(path)).get(index);
    publishRecords(
        new RecordSealer(this).sealEdit(path, null, DotSet.of(version.dot()), version, 0));
  }

  void moveTree(String source, String target) {
    for (String path : listSubtree(source)) {
      String targetPath = PathKeys.replacePrefix(path, source, target);
      int depth =
          mutation == Mutation.NO_DEPTH
              ? 0
              : PathKeys.countLevels(path) - PathKeys.countLevels(source);
      List<Version> versions = Objects.requireNonNull(workingCopy.remove(path));
      if (mutation == Mutation.DELETE_AND_CREATE) {
        publishRecords(
            new RecordSealer(this).sealEdit(path, null, getDots(versions), versions.getFirst(), 0));
        writeItem(targetPath, versions.getFirst().item());
        continue;
      }
      versions.stream()
          .limit(mutation == Mutation.MOVE_MAIN_ONLY ? 1 : versions.size())
          .map(version -> version.getFileId(path))
          .distinct()
          .forEach(id -> publishMove(id, new FileMove(path, targetPath, depth, getDots(versions))));
      workingCopy.put(
          targetPath,
          versions.stream().map(version -> version.changePath(path, targetPath)).toList());
      if (mutation == Mutation.MOVE_REWRITES_CONTENT) {
        writeItem(targetPath, versions.getFirst().item());
      }
    }
    recordDirectories();
  }

  /** Publishes what the rules require, and then makes the working copy show the merged state. */
  void installVersions() {
    for (FileState file : getFilesByPath().values().stream().flatMap(List::stream).toList()) {
      DotSet dots =
          mutation == Mutation.NO_REPUBLISHING || hasPendingDots(file)
              ? DotSet.EMPTY
              : MoveRules.getDotsToRepublish(this, file);
      String path = file.getPath();
      for (Version version : findInHistory(file.id(), dots)) {
        publishRecords(
            new RecordSealer(this)
                .sealEdit(
                    path,
                    version.item(),
                    DotSet.of(version.dot()),
                    version.changePath(file.id().homePath(), path),
                    0));
      }
    }
    for (int moveCount = 0; publishFollowUp(); moveCount++) {
      assertThat(moveCount).as("follow-up count").isLessThan(1000);
    }
    showVersions();
  }

  void showVersions() {
    workingCopy.clear();
    for (String path : getFilesByPath().keySet()) {
      workingCopy.put(path, FileState.listShownVersions(listFiles(path), DotSet.EMPTY));
    }
    workingCopy.values().removeIf(List::isEmpty);
  }

  void collectOrphans() {
    if (mutation != Mutation.NO_COLLECTION) {
      listOrphans()
          .forEach(
              orphan -> publishRecords(List.of(new RecordSealer(this).sealCollection(orphan, 0))));
    }
  }

  /**
   * Like a device, searches only after a barrier, and skips the versions that an edit has replaced.
   */
  private List<Version> findInHistory(FileId id, DotSet dots) {
    if (dots.isEmpty()
        || !history.stream()
            .allMatch(committed -> knowledge.containsDot(committed.segment().firstDot()))) {
      return List.of();
    }
    List<Version> versions = new ArrayList<>();
    for (CommittedSegment committed : history) {
      SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
      LogRecord record = committed.segment().records().getFirst();
      Version version = merge.getVersion(0);
      if (version != null
          && !version.isAttribute()
          && version.getFileId(record.path()).equals(id)) {
        versions.removeIf(older ->
            version.lineage().originalDot() == null && merge.isReplacedBy(older.dot(), record));
        if (dots.containsDot(version.dot())) {
          versions.add(version);
        }
      }
    }
    return versions;
  }

  private boolean publishFollowUp() {
    recordDirectories();
    for (String path : getFilesByPath().keySet()) {
      FileMove move = MoveRules.planFollowUp(this, path, vacatingDirectories::get);
      if (move == null || mutation == Mutation.NO_FOLLOW_UP) {
        continue;
      }
      for (FileState file : listFiles(path)) {
        boolean hasGap = hasPendingDots(file) || departedByPath.containsKey(path);
        if (!file.isOrphan() && (!hasGap || mutation == Mutation.NO_GAP_CHECK)) {
          publishMove(file.id(), move);
          return true;
        }
      }
    }
    return false;
  }

  private void recordDirectories() {
    for (List<FileState> files : getFilesByPath().values()) {
      for (FileState file : files) {
        if (file.isDirectory()) {
          file.listLocations()
              .forEach(location ->
                  vacatingDirectories.putIfAbsent(file.getWrittenPath(location), file.id()));
          vacatingDirectories.put(file.getPath(), file.id());
        }
      }
    }
  }

  private void publishMove(FileId id, FileMove move) {
    publishRecords(new RecordSealer(this).sealMove(id, move, 0).stream().toList());
  }

  /** Returns the version of the first record, as the empty path would show it. */
  private @Nullable Version publishRecords(List<LogRecord> records) {
    DotSet context = knowledge;
    Version first = null;
    for (LogRecord record : records) {
      Segment segment = new Segment(new Dot(replicaId, ++counter), context, List.of(record));
      CommittedSegment committed = new CommittedSegment(segment, name, ServerSet.EMPTY);
      Version version = new SegmentMerge(committed, context).getVersion(0);
      first = first == null && version != null ? version.changePath(record.path(), "") : first;
      log.add(committed);
      history.add(committed);
      mergeSegment(committed);
    }
    return first;
  }

  private void setKnowledge(DotSet advanced) {
    knowledge = advanced;
    departedByPath
        .values()
        .removeIf(dots -> knowledge.containsAll(dots) || mutation == Mutation.NO_DEPARTED_DOTS);
    filesByPath = null;
  }

  private Map<String, List<FileState>> getFilesByPath() {
    if (filesByPath == null) {
      filesByPath =
          states.entrySet().stream()
              .flatMap(
                  entry -> FileState.listFiles(entry.getKey(), entry.getValue().live()).stream())
              .collect(
                  Collectors.groupingBy(FileState::getPath, TreeMap::new, Collectors.toList()));
    }
    return filesByPath;
  }

  private static boolean hasSameContent(Version version, Version other) {
    return version.withModifiedNanos(0).item().equals(other.withModifiedNanos(0).item());
  }

  private static DotSet getDots(List<Version> versions) {
    return DotSet.ofDots(versions.stream().map(Version::dot).toList());
  }
}
