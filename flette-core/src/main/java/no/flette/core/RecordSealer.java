package no.flette.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns local changes into the records of a segment whose context is the folder's knowledge. */
public final class RecordSealer {
  /** Why a version {@linkplain KeptSave stands in} for the one that its file showed. */
  public enum Substitution {
    NONE,
    PERMISSIONS,
    CHOICE
  }

  private final FolderState folder;
  private final DotSet knowledge;

  /** The sealer is valid until {@code folder} changes. */
  public RecordSealer(FolderState folder) {
    this.folder = folder;
    this.knowledge = folder.getKnowledge();
  }

  /**
   * Returns the records that replace the versions {@code base} of the local file at {@code path}.
   * The first has {@code item}. The others delete the part of the base that has other home paths.
   *
   * @param item null for a delete
   * @param shown the version that the local file showed; the new version continues its file
   */
  public List<LogRecord> sealEdit(
      String path, @Nullable Item item, DotSet base, @Nullable Version shown, long wallMillis) {
    return sealEdit(path, item, base, shown, Substitution.NONE, wallMillis);
  }

  /** The same for a version that may be a substitute for {@code shown}. */
  public List<LogRecord> sealEdit(
      String path,
      @Nullable Item item,
      DotSet base,
      @Nullable Version shown,
      Substitution substitution,
      long wallMillis) {
    return sealChange(path, item, base, shown, substitution, false, wallMillis);
  }

  /**
   * Like {@link #sealEdit}, for another file that was renamed over {@code shown}. The first record
   * creates a file, so a concurrent rename of the replaced one survives it, as it does a delete.
   */
  public List<LogRecord> sealReplacement(
      String path, Item item, DotSet base, @Nullable Version shown, long wallMillis) {
    FileState file = shown == null ? null : folder.findFile(shown.getFileId(path));
    // Only an edit follows a merged rename of the directory, whatever has its old name now.
    boolean isReplacement =
        file == null || file.getPath().equals(path) || isRenamedFrom(file, path);
    return sealChange(path, item, base, shown, Substitution.NONE, isReplacement, wallMillis);
  }

  private List<LogRecord> sealChange(
      String path,
      @Nullable Item item,
      DotSet base,
      @Nullable Version shown,
      Substitution substitution,
      boolean isReplacement,
      long wallMillis) {
    Set<FileId> baseIds = listBaseIds(path, base, shown);
    FileId id = baseIds.isEmpty() || changesKind(shown, item) ? null : baseIds.iterator().next();
    List<LogRecord> records = new ArrayList<>(1);
    Map<String, DotSet> replacedByHome = new LinkedHashMap<>();
    for (FileId baseId : baseIds) {
      FileState baseFile = folder.findFile(baseId);
      DotSet replaced = base;
      if (baseFile != null) {
        replaced =
            baseFile.addRepublishedDots(
                shown == null || !base.containsDot(shown.dot())
                    ? base
                    : base.computeUnion(DotSet.of(shown.getOriginalDot())));
        replaced = replaced.computeUnion(getObsoleteTimes(baseFile, replaced));
        if (item == null || isReplacement || !baseId.equals(id)) {
          replaced =
              replaced.computeUnion(endAppliedMoves(baseFile, path, replaced, wallMillis, records));
        }
      }
      replacedByHome.merge(baseId.homePath(), replaced, DotSet::computeUnion);
    }
    String homePath = id == null ? chooseHomePath(path) : id.homePath();
    FileState file = id == null ? null : folder.findFile(id);
    String writtenPath = file == null || file.findLocation() == null ? path : file.getPath();
    records.addFirst(
        createRecord(
            homePath,
            isReplacement
                ? new Lineage(null, path)
                : new Lineage(
                    id == null ? null : id.creationDot(),
                    writtenPath,
                    findOriginalDot(file, item, base, shown),
                    findKeptSave(item, base, shown, substitution)),
            item,
            Objects.requireNonNullElse(replacedByHome.remove(homePath), base),
            wallMillis));
    for (FileId other : baseIds) {
      DotSet replaced = replacedByHome.remove(other.homePath());
      if (replaced != null) {
        LogRecord delete =
            createRecord(
                other.homePath(),
                new Lineage(other.creationDot(), path),
                null,
                replaced,
                wallMillis);
        // After a merged move, the edit has another written path than this delete.
        records.add(item != null && shown != null ? delete.markChoiceOf(shown) : delete);
      }
    }
    if (file != null && records.getFirst().lineage().originalDot() != null) {
      records.addAll(republishEqualVersions(records.getFirst(), file, base));
    }
    return records;
  }

  /**
   * Returns the records that repeat {@code republication} of {@code file} for the other moved and
   * deleted versions in {@code base}. If they followed later, they would undo a delete of the file.
   */
  private List<LogRecord> republishEqualVersions(
      LogRecord republication, FileState file, DotSet base) {
    List<LogRecord> records = new ArrayList<>();
    Lineage lineage = republication.lineage();
    DotSet dots = base.computeDifference(DotSet.of(Objects.requireNonNull(lineage.originalDot())));
    for (Dot dot : listDots(dots)) {
      // A move can also name the deleted versions of the other files at its path.
      FileState owner =
          folder.listFiles(file.getPath()).stream()
              .filter(other -> other.id().creationDot().equals(dot))
              .findAny()
              .orElse(file);
      if (MoveRules.getDotsToRepublish(folder, owner).containsDot(dot)) {
        records.add(
            createRecord(
                owner.id().homePath(),
                new Lineage(owner.id().creationDot(), file.getPath(), dot, lineage.keptSave()),
                republication.item(),
                DotSet.of(dot),
                republication.timeMillis()));
      }
    }
    return records;
  }

  /**
   * Returns the records that set the modification time of the live versions in {@code base}. The
   * local file keeps its base. The result is empty if those versions are already replaced.
   */
  public List<LogRecord> sealTouch(
      String path, long modifiedNanos, DotSet base, Version shown, long wallMillis) {
    List<LogRecord> records = new ArrayList<>(1);
    for (FileId id : listBaseIds(path, base, shown)) {
      FileState file = folder.findFile(id);
      if (file == null) {
        continue;
      }
      for (Version content : file.listContentVersions()) {
        if (base.containsDot(content.dot())) {
          DotSet replaced =
              selectDots(
                  file,
                  version ->
                      version.item() instanceof Item.ModifiedTime time
                          && time.versionDot().equals(content.dot()));
          Item time = new Item.ModifiedTime(content.dot(), modifiedNanos);
          records.add(
              createRecord(
                  id.homePath(),
                  new Lineage(id.creationDot(), file.getPath()),
                  time,
                  replaced,
                  wallMillis));
        }
      }
    }
    return records;
  }

  /**
   * Returns the record that moves {@code id}. Returns nothing if the file only moved with a
   * directory, and a merged move of a part of that directory has taken it away.
   */
  public Optional<LogRecord> sealMove(FileId id, FileMove move, long wallMillis) {
    int depth = move.depth();
    FileState file =
        Optional.ofNullable(folder.findFile(id)).map(FileState::findPublishedState).orElse(null);
    if (file != null
        && file.listUnappliedLocations(move.sourcePath()).stream()
            .filter(other ->
                !FileState.getMove(other).shownDots().isEmpty()
                    || !file.getWrittenPath(other).equals(move.targetPath()))
            .anyMatch(other -> FileState.getMove(other).depth() < depth)) {
      return Optional.empty();
    }
    Version location = file == null ? null : file.findLocation();
    int renameCount = location == null ? 0 : FileState.getMove(location).renameCount();
    if (depth == 0 && renameCount < Integer.MAX_VALUE) {
      renameCount++;
    }
    // A location of a smaller depth stays, because it protects the file from more deletes.
    DotSet replaced =
        selectDots(
            file,
            version -> version.item() instanceof Item.Location other && other.depth() >= depth);

    return Optional.of(
        createRecord(
            id.homePath(),
            new Lineage(id.creationDot(), move.targetPath()),
            new Item.Location(
                move.sourcePath(), renameCount, depth, getOwnShownDots(id, file, move)),
            replaced,
            wallMillis));
  }

  /**
   * Returns the record of the unpublished location of {@code file}, unless it is unnecessary.
   *
   * @param droppedDots the versions that the move must not protect from a delete
   */
  public Optional<LogRecord> sealUnpublishedMove(FileState file, DotSet droppedDots) {
    Version location = Objects.requireNonNull(file.findUnpublishedLocation());
    FileMove move = FileMove.ofLocation(file, location);
    FileState published = file.findPublishedState();
    Version merged = published == null ? null : published.findLocation();
    DotSet shownDots = move.shownDots().computeDifference(droppedDots);
    // A rename and its reversal change no path, but protect the file from a concurrent delete.
    boolean isInPlace =
        published != null
            && published.getPath().equals(file.getPath())
            && (move.sourcePath().equals(file.getPath())
                ? shownDots.isEmpty()
                : merged != null
                    && !merged.author().equals(location.author())
                    // A follow-up protects nothing.
                    && (shownDots.isEmpty() || !FileState.getMove(merged).shownDots().isEmpty()));
    return isInPlace
        ? Optional.empty()
        : sealMove(
            file.id(),
            new FileMove(move.sourcePath(), move.targetPath(), move.depth(), shownDots),
            location.timeMillis());
  }

  /** Returns the record that deletes the attributes of {@code orphan}. */
  public LogRecord sealCollection(FileState orphan, long wallMillis) {
    return new LogRecord(
        orphan.id().homePath(),
        null,
        wallMillis,
        wallMillis,
        DotSet.EMPTY,
        selectDots(orphan, Version::isAttribute),
        new Lineage(orphan.id().creationDot(), null),
        DotSet.EMPTY,
        true);
  }

  /**
   * Returns the files of the versions {@code base} of the local file at {@code path}, starting with
   * that of {@code shown}. There are several if concurrent creations were identical or resolved.
   */
  public Set<FileId> listBaseIds(String path, DotSet base, @Nullable Version shown) {
    Set<FileId> ids = new LinkedHashSet<>();
    if (shown != null && base.containsDot(shown.dot())) {
      ids.add(shown.getFileId(path));
    }
    if (base.countDots() == ids.size()) {
      return ids;
    }
    List<FileState> candidates = new ArrayList<>(folder.listFiles(path));
    candidates.addAll(folder.listHomeFiles(path));
    FileState shownFile = shown == null ? null : folder.findFile(shown.getFileId(path));
    if (shownFile != null) {
      candidates.addAll(folder.listFiles(shownFile.getPath()));
    }
    for (FileState file : candidates) {
      if (!file.getDots().intersect(base).isEmpty()) {
        ids.add(file.id());
      }
    }
    return ids;
  }

  /**
   * Returns whether {@code file} itself, and not only an ancestor, has moved away from {@code
   * path}.
   */
  private static boolean isRenamedFrom(FileState file, String path) {
    return file.listUnappliedLocations(path).stream()
        .anyMatch(location -> FileState.getMove(location).depth() == 0);
  }

  private static boolean changesKind(@Nullable Version shown, @Nullable Item item) {
    return shown != null
        && item != null
        && (shown.item() instanceof Item.Directory) != (item instanceof Item.Directory);
  }

  /** Returns the dot of {@code shown} if {@code item} only publishes that deleted version again. */
  private static @Nullable Dot findOriginalDot(
      @Nullable FileState file, @Nullable Item item, DotSet base, @Nullable Version shown) {
    return file != null
            && shown != null
            && isUnchanged(item, shown)
            && file.listLocations().stream()
                .anyMatch(location ->
                    file.getDeletedDots(location).containsDot(shown.dot())
                        || (file.isOrphan()
                            && base.equals(DotSet.of(shown.dot()))
                            && MoveRules.continuesUserMove(location, "")))
        ? shown.dot()
        : null;
  }

  private static @Nullable KeptSave findKeptSave(
      @Nullable Item item, DotSet base, @Nullable Version shown, Substitution substitution) {
    boolean isSubstitute = substitution != Substitution.NONE;
    return shown != null
            && base.containsDot(shown.dot())
            && !(item instanceof Item.Directory)
            && (isUnchanged(item, shown) || (isSubstitute && hasSameContent(item, shown)))
        ? new KeptSave(
            shown.getSaveAuthor(),
            shown.getSaveMillis(),
            isSubstitute ? shown.dot() : null,
            substitution == Substitution.CHOICE)
        : null;
  }

  private static boolean isUnchanged(@Nullable Item item, Version shown) {
    return item != null
        && item.permissions().equals(shown.item().permissions())
        && hasSameContent(item, shown);
  }

  private static boolean hasSameContent(@Nullable Item item, Version shown) {
    return item != null
        && Projection.getContentKey(item).equals(Projection.getContentKey(shown.item()));
  }

  /** Returns the modification times of the versions that are dead once {@code replaced} are. */
  private DotSet getObsoleteTimes(FileState file, DotSet replaced) {
    return selectDots(
        file,
        version ->
            version.item() instanceof Item.ModifiedTime time
                && knowledge.containsDot(time.versionDot())
                && !file.getDots().computeDifference(replaced).containsDot(time.versionDot()));
  }

  /**
   * Returns the locations that a delete at {@code path} replaces: those that the working copy has
   * applied. A location that outlives a version that it names therefore proves a concurrent delete.
   * If content remains, adds a location that names none to {@code records}.
   */
  private DotSet endAppliedMoves(
      FileState file, String path, DotSet replaced, long wallMillis, List<LogRecord> records) {
    Version winner = file.findLocation();
    if (winner == null) {
      return DotSet.EMPTY;
    }
    List<Version> unapplied = file.listUnappliedLocations(path);
    DotSet applied =
        selectDots(
            file,
            version ->
                version.item() instanceof Item.Location move
                    && !unapplied.contains(version)
                    && !protectsOtherVersions(file, move, replaced));
    if (applied.containsDot(winner.dot())
        && !replaced.containsAll(selectDots(file, version -> !version.isAttribute()))) {
      if (file.listLocations().stream()
          .allMatch(location -> FileState.getMove(location).shownDots().isEmpty())) {
        return DotSet.EMPTY;
      }
      Item.Location move = FileState.getMove(winner);
      records.add(
          createRecord(
              file.id().homePath(),
              new Lineage(file.id().creationDot(), file.getPath()),
              new Item.Location(file.getPath(), move.renameCount(), move.depth(), DotSet.EMPTY),
              applied,
              wallMillis));
    }
    return applied;
  }

  /** Returns whether {@code move} names only deleted versions, and none of {@code replaced}. */
  private static boolean protectsOtherVersions(
      FileState file, Item.Location move, DotSet replaced) {
    return file.isOrphan()
        && !move.shownDots().isEmpty()
        && move.shownDots().intersect(replaced).isEmpty();
  }

  /** A user's move names the versions of all files that its path showed. */
  private DotSet getOwnShownDots(FileId id, @Nullable FileState file, FileMove move) {
    return file != null && file.getDots().containsAll(move.shownDots())
        ? move.shownDots()
        : Stream.of(move.sourcePath(), move.targetPath())
            .flatMap(path -> folder.listFiles(path).stream())
            .filter(other -> !other.id().equals(id))
            .map(FileState::getDots)
            .reduce(move.shownDots(), DotSet::computeDifference);
  }

  /**
   * Returns {@code path}, unless it is the home of a file that has moved away. Otherwise the state
   * of a name like "Untitled", and the survivors of its records, would grow with every reuse (I9).
   */
  private String chooseHomePath(String path) {
    String homePath = path;
    while (folder.listHomeFiles(homePath).stream().anyMatch(file -> !file.getPath().equals(path))) {
      Hash hash =
          Hash.computeHash(
              (homePath + '/' + knowledge.countDots()).getBytes(StandardCharsets.UTF_8));
      String name = HexFormat.of().toHexDigits(hash.word0());
      homePath = PathKeys.joinPath(PathKeys.getParent(path), name);
      if (PathKeys.findProblem(homePath).isPresent()) {
        // The path would exceed the length limit.
        homePath = name;
      }
    }
    return homePath;
  }

  private LogRecord createRecord(
      String homePath, Lineage lineage, @Nullable Item item, DotSet replaced, long wallMillis) {
    String writtenPath = lineage.getWrittenPath(homePath);
    LogRecord causal =
        Causality.sealRecord(
            homePath, item, replaced, folder.getHomeState(homePath), knowledge, wallMillis);
    long rank = causal.rank();
    DotSet colocated = DotSet.EMPTY;
    for (FileState file : folder.listFiles(writtenPath)) {
      rank = Causality.raiseRank(rank, file.versions());

      colocated =
          colocated.computeUnion(selectDots(file, version -> !replaced.containsDot(version.dot())));
    }
    boolean isAttribute = item instanceof Item.Attribute;
    return new LogRecord(
        homePath,
        item,
        wallMillis,
        rank,
        isAttribute ? DotSet.EMPTY : causal.survivors(),
        isAttribute ? replaced : causal.extraContext(),
        Lineage.of(
            lineage.creationDot(),
            writtenPath.equals(homePath) ? null : writtenPath,
            lineage.originalDot(),
            lineage.keptSave()),
        colocated,
        false);
  }

  private static List<Dot> listDots(DotSet dots) {
    return dots.listIntervals().stream()
        .flatMap(interval ->
            LongStream.rangeClosed(interval.first(), interval.last())
                .mapToObj(counter -> new Dot(interval.replicaId(), counter)))
        .toList();
  }

  private static DotSet selectDots(@Nullable FileState file, Predicate<Version> isSelected) {
    return file == null
        ? DotSet.EMPTY
        : DotSet.ofDots(
            file.versions().stream()
                .filter(isSelected)
                .map(Version::dot)
                .filter(dot -> !dot.equals(FileState.UNPUBLISHED_DOT))
                .toList());
  }
}
