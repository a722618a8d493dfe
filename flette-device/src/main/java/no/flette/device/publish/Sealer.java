package no.flette.device.publish;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.Lineage;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.RecordSealer;
import no.flette.core.RecordSealer.Substitution;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.disk.DisplacedName;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.MergedMoves;
import no.flette.device.index.Snapshot;
import no.flette.device.index.SpooledFile;
import no.flette.grid.content.Upload;
import org.jspecify.annotations.Nullable;

/** Turns drafts into the records of one segment, and the committed segment into their rows. */
public final class Sealer {
  /** A change that is sealed sooner than this gets the segment's time. */
  private static final long MAX_PROMPT_DELAY_MILLIS = 2000;

  /** One path's change. A null item is a delete. */
  private record Edit(@Nullable Item item, DotSet base, @Nullable Version shown, long saveMillis) {
    Edit combineEdits(Edit other) {
      Edit main = item != null ? this : other;
      return new Edit(main.item, base.computeUnion(other.base), main.shown, main.saveMillis);
    }
  }

  private final FolderIndex index;
  private final Spool spool;
  private final RecordSealer sealer;
  private final long wallMillis;
  private final Map<String, Edit> edits = new LinkedHashMap<>();
  private final Map<String, Integer> positionsByPath = new HashMap<>();
  private final Map<String, Integer> endIndexesByPath = new HashMap<>();
  private final List<LogRecord> records = new ArrayList<>();
  private final Set<String> deletedAncestors = new LinkedHashSet<>();
  private final Set<String> redundantPaths = new HashSet<>();
  private final Set<String> replacedPaths = new HashSet<>();
  private final Set<String> overwrittenPaths = new HashSet<>();

  /** The paths whose overwritten file stays live, because a merged rename has taken it away. */
  private final Set<String> separatedPaths = new HashSet<>();

  private final Set<String> skippedPaths = new HashSet<>();
  private final Map<String, Substitution> substitutionsByPath = new HashMap<>();

  /** The bases of the files that replace copies, and that need no substitute. */
  private final Map<String, DotSet> unchangedBasesByPath = new HashMap<>();

  /** The versions that stay at the paths whose conflict copies are deleted. */
  private final Map<String, Version> keptVersionsByPath = new HashMap<>();

  private final List<Upload> uploads = new ArrayList<>();

  /** Seals {@code drafts} against the current knowledge of {@code index}. */
  public Sealer(FolderIndex index, Spool spool, List<Draft> drafts, long wallMillis) {
    this.spool = spool;
    this.index = index;
    this.sealer = new RecordSealer(index);
    this.wallMillis = wallMillis;
    // By identity: an upload's hash code covers all of its files.
    Set<Upload> seenUploads = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Draft draft : drafts) {
      addDraft(draft);
      if (draft.upload() != null && seenUploads.add(draft.upload())) {
        uploads.add(draft.upload());
      }
    }
    restrictNewNames(drafts);
    edits.forEach((path, edit) -> {
      positionsByPath.put(path, records.size());
      Version kept = keptVersionsByPath.get(path);
      sealEdit(path, edit)
          .forEach(record ->
              records.add(kept != null && record.isDelete() ? record.markChoiceOf(kept) : record));
      endIndexesByPath.put(path, records.size());
    });
    edits.forEach((path, edit) -> {
      if (edit.item() == null) {
        deleteAncestors(path, edit);
      }
    });
  }

  private List<LogRecord> sealEdit(String path, Edit edit) {
    long timeMillis = chooseTime(edit.saveMillis(), edit.shown());
    return overwrittenPaths.contains(path)
        ? sealer.sealReplacement(
            path, Objects.requireNonNull(edit.item()), edit.base(), edit.shown(), timeMillis)
        : sealer.sealEdit(
            path,
            edit.item(),
            edit.base(),
            edit.shown(),
            substitutionsByPath.getOrDefault(path, Substitution.NONE),
            timeMillis);
  }

  /** Returns the directories whose deletes are sealed ahead of their own drafts. */
  public Set<String> listDeletedAncestors() {
    return deletedAncestors;
  }

  public List<LogRecord> getRecords() {
    return records;
  }

  public List<Upload> listUploads() {
    return uploads;
  }

  /**
   * Returns the row of the draft's path after the commit.
   *
   * @param merge that of the committed segment; null if there were no records
   */
  public @Nullable LocalFile createRow(Draft draft, @Nullable SegmentMerge merge) {
    LocalFile previous = findBase(draft);
    if (draft.findDisplacedBase() != null) {
      return previous;
    } else if (draft.snapshot() == null) {
      return null;
    } else if (previous != null && unchangedBasesByPath.containsKey(draft.path())) {
      return previous.replacesCopies()
              && previous.base().equals(unchangedBasesByPath.get(draft.path()))
          ? new LocalFile(
              null,
              previous.getOwnBase(),
              previous.version(),
              draft.snapshot(),
              draft.diskName(),
              false)
          : previous;
    } else if (previous != null && replacedPaths.contains(draft.path())) {
      return previous.withSnapshot(draft.snapshot()).withDiskName(draft.diskName()).markPresent();
    } else if (skippedPaths.contains(draft.path())) {
      return previous;
    } else if (previous != null && redundantPaths.contains(draft.path())) {
      return new LocalFile(
          null,
          previous.base(),
          previous.version(),
          draft.snapshot(),
          draft.diskName(),
          previous.base().countDots() > 1);
    } else if (draft.isTouch() && previous != null) {
      Version touched =
          Objects.requireNonNull(previous.version())
              .withModifiedNanos(draft.snapshot().stat().modifiedNanos());
      return new LocalFile(
          null,
          previous.base(),
          touched,
          draft.snapshot(),
          draft.diskName(),
          previous.isUnpublished());
    }
    int position = Objects.requireNonNull(positionsByPath.get(draft.path()));
    // The row lacks a restriction that the seal has added, so that an install applies it.
    Version version =
        Objects.requireNonNull(Objects.requireNonNull(merge).getVersion(position))
            .changePath(records.get(position).path(), draft.path())
            .withPermissions(Objects.requireNonNull(draft.item()).permissions());
    // A conflict that was resolved after sealing has added dots that still need replacing.
    DotSet unsealedBase =
        previous == null || previous.copy() != null || separatedPaths.contains(draft.path())
            ? DotSet.EMPTY
            : previous
                .base()
                .computeDifference(Objects.requireNonNull(edits.get(draft.path())).base());
    return new LocalFile(
        null,
        unsealedBase.computeUnion(getSealedDots(draft.path(), merge)),
        version,
        draft.snapshot(),
        draft.diskName(),
        !unsealedBase.isEmpty());
  }

  /** Returns the dot of the new version at {@code path}, and those of its equal republications. */
  private DotSet getSealedDots(String path, SegmentMerge merge) {
    int position = Objects.requireNonNull(positionsByPath.get(path));
    return DotSet.ofDots(
        IntStream.range(position, Objects.requireNonNull(endIndexesByPath.get(path)))
            .filter(
                other -> other == position || records.get(other).lineage().originalDot() != null)
            .mapToObj(other -> Objects.requireNonNull(merge.getVersion(other)).dot())
            .toList());
  }

  /** The base is what the working copy showed at the path, never what the index merely knows. */
  private void addDraft(Draft draft) {
    LocalFile file = findBase(draft);
    DotSet displacedBase = draft.findDisplacedBase();
    if (displacedBase != null || file == null) {
      addEdit(
          draft.path(),
          new Edit(
              draft.item(),
              Objects.requireNonNullElse(displacedBase, DotSet.EMPTY),
              findMovedVersion(draft),
              draft.saveMillis()));
    } else if (draft.spooled() != null && isUnchangedResolution(draft, file)) {
      // The file in the working copy is the resolution, and follows this save.
      skippedPaths.add(draft.path());
    } else if (file.replacesCopies() && isUnchangedResolution(draft, file)) {
      addCopyReplacement(draft, file);
    } else if (isRepublished(draft, file)) {
      redundantPaths.add(draft.path());
    } else if (draft.isTouch() && draft.item() instanceof Item.File item) {
      Version shown = Objects.requireNonNull(file.version());
      records.addAll(
          sealer.sealTouch(
              draft.path(),
              item.modifiedNanos(),
              file.base(),
              shown,
              chooseTime(draft.saveMillis(), shown)));
    } else if (changesOnlyPermissions(draft, file)) {
      addPermissionChange(draft, file);
    } else if (file.copy() == null) {
      if (draft.isReplacement()) {
        addReplacement(draft, file);
      } else if (draft.item() != null) {
        addMainEdit(draft, file);
      } else if (needsDelete(draft.path(), file) || precedesUnmovedFile(draft, file)) {
        DotSet base = new SubstituteRules(index).getDeleteBase(draft.path(), file, file.base());
        addEdit(draft.path(), new Edit(null, base, file.version(), draft.saveMillis()));
      }
    } else {
      if (file.isConflictCopy() && needsCopyDelete(draft, file)) {
        // Changing a conflict copy deletes its sibling, unless the main file shows that sibling
        // too.
        LocalFile main = index.getEntry(file.copy().ownerPath()).getMain();
        DotSet base = main == null ? file.base() : file.base().computeDifference(main.base());
        addEdit(
            file.copy().ownerPath(),
            new Edit(
                null,
                new SubstituteRules(index).getDeleteBase(file.copy().ownerPath(), file, base),
                file.version(),
                draft.saveMillis()));
      }
      addEdit(draft.path(), new Edit(draft.item(), DotSet.EMPTY, null, draft.saveMillis()));
    }
  }

  /**
   * Returns whether {@code draft} has the content that {@code file} keeps in place of other
   * versions.
   */
  private static boolean isUnchangedResolution(Draft draft, LocalFile file) {
    Version shown = file.version();
    return file.isUnpublished()
        && !file.isDirectory()
        && shown != null
        && draft.item() != null
        && file.base().containsDot(shown.dot())
        && file.base().countDots() > 1
        && file.showsContentAndMode(draft.item());
  }

  /**
   * A concurrent rename wins against the delete of a file, but not against a choice among its
   * versions.
   */
  private boolean needsCopyDelete(Draft draft, LocalFile copy) {
    String ownerPath = copy.getOwnerPath(draft.path());
    MergedMoves moves = new MergedMoves(index);
    // An edit replaces its version even if a move has shown that at another path too.
    if (draft.item() == null && moves.isDuplicate(ownerPath, copy)) {
      return false;
    }
    Version kept = new SubstituteRules(index).findKeptVersion(ownerPath, copy);
    if (kept != null) {
      keptVersionsByPath.put(ownerPath, kept);
    }
    return kept != null || !moves.survivesDelete(ownerPath, copy);
  }

  private static boolean changesOnlyPermissions(Draft draft, LocalFile file) {
    return file.isPublished()
        && file.copy() == null
        && file.version() != null
        && draft.item() instanceof Item.File item
        && file.snapshot().hasContentOf(item);
  }

  /** New permissions are no edit, so they lose to a concurrent edit or delete. */
  private void addPermissionChange(Draft draft, LocalFile file) {
    SubstituteRules substitutes = new SubstituteRules(index);
    if (substitutes.hasLiveContent(draft.path(), file)) {
      substitutionsByPath.put(draft.path(), Substitution.PERMISSIONS);
      addMainEdit(draft, file);
    } else {
      replacedPaths.add(draft.path());
    }
  }

  /** A rename over {@code file} deletes it, and so loses to a concurrent rename of it (P4). */
  private void addReplacement(Draft draft, LocalFile file) {
    if (file.replacesCopies() || needsDelete(draft.path(), file)) {
      overwrittenPaths.add(draft.path());
      addMainEdit(draft, file);
    } else {
      separatedPaths.add(draft.path());
      addEdit(draft.path(), new Edit(draft.item(), DotSet.EMPTY, null, draft.saveMillis()));
    }
  }

  private void addMainEdit(Draft draft, LocalFile file) {
    SubstituteRules substitutes = new SubstituteRules(index);
    DotSet base = substitutes.getEditBase(draft.path(), file);
    Item item =
        substitutes.keepRestriction(draft.path(), file, base, Objects.requireNonNull(draft.item()));
    addEdit(draft.path(), new Edit(item, base, file.version(), draft.saveMillis()));
  }

  /**
   * A rename that is no move keeps a merged restriction that its delete replaces, as an edit does.
   */
  private void restrictNewNames(List<Draft> drafts) {
    for (Draft draft : drafts) {
      Edit delete = draft.item() == null ? edits.get(draft.path()) : null;
      LocalFile file = delete == null ? null : findBase(draft);
      if (delete != null
          && file != null
          && file.version() != null
          && file.version().item() instanceof Item.File shown) {
        UnaryOperator<Item> restrict =
            item ->
                new SubstituteRules(index).keepRestriction(draft.path(), file, delete.base(), item);
        if (!restrict.apply(shown).equals(shown)) {
          edits.replaceAll((_, edit) ->
              edit.item() != null && shown.hasContentAndTimeOf(edit.item())
                  ? new Edit(
                      restrict.apply(edit.item()), edit.base(), edit.shown(), edit.saveMillis())
                  : edit);
        }
      }
    }
  }

  private void addCopyReplacement(Draft draft, LocalFile file) {
    SubstituteRules substitutes = new SubstituteRules(index);
    String path = draft.path();
    if (substitutes.needsSubstitute(path, file)) {
      substitutionsByPath.put(path, Substitution.CHOICE);
      addMainEdit(draft, file);
    } else {
      unchangedBasesByPath.put(path, file.base());
      keptVersionsByPath.put(path, Objects.requireNonNull(file.version()));
      addEdit(
          path, new Edit(null, substitutes.getLiveCopyDots(path, file), null, draft.saveMillis()));
    }
  }

  /**
   * Returns the deleted version that {@code draft} publishes again, if it is an unchanged displaced
   * file. Its row is gone, so only its dot, item and file are the original ones.
   */
  private @Nullable Version findMovedVersion(Draft draft) {
    DotSet base = draft.findDisplacedBase();
    Item item = draft.item();
    DisplacedName name =
        draft.spooled() == null ? null : DisplacedName.parseSuffix(draft.spooled().spoolPath());
    if (base == null
        || base.countDots() != 1
        || item == null
        || name == null
        || !name.isExpected(Snapshot.getHash(item))) {
      return null;
    }
    for (FileState file : index.listFiles(draft.path())) {
      Version move =
          file.listLocations().stream()
              .filter(location -> FileState.getMove(location).shownDots().containsAll(base))
              .findFirst()
              .orElse(null);
      if (move != null) {
        DotSet.Interval only = base.getInterval(0);
        long saveMillis =
            item instanceof Item.File saved
                ? Math.min(TimeUnit.NANOSECONDS.toMillis(saved.modifiedNanos()), move.timeMillis())
                : move.timeMillis();
        return new Version(
            new Dot(only.replicaId(), only.first()),
            move.author(),
            saveMillis,
            0,
            item,
            ServerSet.EMPTY,
            new Lineage(file.id().creationDot(), null),
            file.id().homePath());
      }
    }
    return null;
  }

  /**
   * A directory's delete arrives no later than those of its children, so that a device that has
   * renamed it concurrently can tell it from the delete of one file.
   */
  private void deleteAncestors(String path, Edit delete) {
    MergedMoves moves = new MergedMoves(index);
    for (String ancestor = PathKeys.getParent(path);
        !ancestor.isEmpty();
        ancestor = PathKeys.getParent(ancestor)) {
      LocalFile directory = index.getEntry(ancestor).getMain();
      if (directory == null || !directory.isRemoved() || edits.containsKey(ancestor)) {
        return;
      } else if (deletedAncestors.contains(ancestor)) {
        continue;
      }
      List<LogRecord> deletes =
          needsDelete(ancestor, directory)
                  || moves.isMoveIncomplete(ancestor, directory, path, delete.shown())
              ? sealer.sealEdit(
                  ancestor,
                  null,
                  directory.base().computeDifference(getFileDots(ancestor)),
                  directory.version(),
                  chooseTime(delete.saveMillis(), directory.version()))
              : List.of();
      if (!deletes.isEmpty() && records.size() + deletes.size() <= Segment.MAX_RECORD_COUNT) {
        records.addAll(deletes);
        deletedAncestors.add(ancestor);
      }
    }
  }

  /**
   * Returns whether {@code draft} is the spooled delete of a renamed {@code directory}, and the
   * delete of a file that has no move yet will follow. {@link #deleteAncestors} finds no row then.
   */
  private boolean precedesUnmovedFile(Draft draft, LocalFile directory) {
    if (draft.findRemovedFile() == null || !directory.isDirectory()) {
      return false;
    }
    MergedMoves moves = new MergedMoves(index);
    String root = draft.path();
    return index.listDescendants(root, "", Integer.MAX_VALUE).stream()
        .anyMatch(entry ->
            Stream.concat(
                    Stream.ofNullable(entry.getMain()),
                    spool.listRemovals(entry.path()).stream().map(SpooledFile::getRemovedFile))
                .filter(LocalFile::isRemoved)
                .anyMatch(
                    file -> moves.isMoveIncomplete(root, directory, entry.path(), file.version())));
  }

  /** A resolved conflict's files are replaced by the path's own record, not deleted ahead of it. */
  private DotSet getFileDots(String path) {
    return DotSet.ofDots(
        index.getEntry(path).getLive().stream()
            .filter(version -> !(version.item() instanceof Item.Directory))
            .map(Version::dot)
            .toList());
  }

  /**
   * Returns whether {@code draft} only repeats a version that another device has published again.
   */
  private boolean isRepublished(Draft draft, LocalFile file) {
    Version shown = file.version();
    Item item = draft.item();
    if (!file.isUnpublished()
        || shown == null
        || item == null
        || !file.base().equals(DotSet.of(shown.dot()))
        || !file.showsContentAndMode(item)) {
      return false;
    }
    FileState state = index.findFile(shown.getFileId(draft.path()));
    return state != null && !state.addRepublishedDots(file.base()).equals(file.base());
  }

  private boolean needsDelete(String path, LocalFile file) {
    boolean isDeleted =
        file.isDirectory()
            && sealer.listBaseIds(path, file.base(), file.version()).stream()
                .map(index::findFile)
                .allMatch(state ->
                    state == null
                        || (state
                                .getDots()
                                .intersect(state.addRepublishedDots(file.base()))
                                .isEmpty()
                            && state.listLocations().equals(state.listUnappliedLocations(path))));
    MergedMoves moves = new MergedMoves(index);
    return !isDeleted && !moves.isDuplicate(path, file) && !moves.survivesDelete(path, file);
  }

  private void addEdit(String path, Edit edit) {
    if (edit.item() != null || !edit.base().isEmpty()) {
      edits.merge(path, edit, Edit::combineEdits);
    }
  }

  /** A clock that was wrong at the save must not date a version before its predecessor. */
  private long chooseTime(long saveMillis, @Nullable Version shown) {
    long timeMillis = shown == null ? saveMillis : Math.max(saveMillis, shown.timeMillis());
    return wallMillis - timeMillis < MAX_PROMPT_DELAY_MILLIS ? wallMillis : timeMillis;
  }

  private @Nullable LocalFile findBase(Draft draft) {
    LocalFile removed = draft.findRemovedFile();
    return removed != null ? removed : index.getEntry(draft.path()).local();
  }
}
