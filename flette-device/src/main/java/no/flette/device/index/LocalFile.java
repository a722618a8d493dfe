package no.flette.device.index;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * What the index knows to be in the working copy at one path.
 *
 * @param copy set if the file is a copy that shows a version of another path
 * @param base the dots that an edit or delete of this file replaces
 * @param version the version whose content the file has; null if the grid has none
 * @param diskName the name on disk, if it is not in NFC
 * @param isUnpublished whether the file must be published even if it does not change
 * @param removedMillis when the file was found absent, if its delete is pending; otherwise 0
 * @param chosenBase for a removed copy, the {@linkplain #getOwnBase own base} of its owner's main
 *     file at that time. Likewise for a copy whose change an install of that file has overtaken;
 *     its own base if there was no such file. For a file that {@link #replacesCopies}, its base
 *     before that.
 * @param deletedLevels 0 until a queued delete has settled, after which an entry at the path is a
 *     new file. Then 1, plus the number of ancestors that were deleted with it and have been
 *     created again.
 */
public record LocalFile(
    @Nullable Copy copy,
    DotSet base,
    @Nullable Version version,
    Snapshot snapshot,
    @Nullable String diskName,
    boolean isUnpublished,
    long removedMillis,
    DotSet chosenBase,
    Presence presence,
    int deletedLevels) {
  public LocalFile(
      @Nullable Copy copy,
      DotSet base,
      @Nullable Version version,
      Snapshot snapshot,
      @Nullable String diskName,
      boolean isUnpublished) {
    this(
        copy,
        base,
        version,
        snapshot,
        diskName,
        isUnpublished,
        0,
        DotSet.EMPTY,
        Presence.IN_SCOPE,
        0);
  }

  /** How the file was last known to be present, which decides what its absence means (I10). */
  public enum Presence {
    /** At a path that this device synced. */
    IN_SCOPE,
    /** At an ignored or unselected path, where a removal concerns only this device. */
    OUT_OF_SCOPE,
    /** Before any version of it was published. Its versions have all come from the spool. */
    UNSHARED
  }

  /** A conflict copy or an incoming copy of {@code ownerPath}. */
  public record Copy(String ownerPath, boolean isIncoming) {
    /** A copy whose name was taken has one of its alternative names. */
    private static final int NAME_COUNT = 4;

    /** Returns the copies that could show {@code version} of {@code ownerPath}, by their path. */
    public static Map<String, Copy> listCopies(String ownerPath, Version version) {
      Map<String, Copy> copies = new LinkedHashMap<>();
      for (Copy copy : List.of(new Copy(ownerPath, false), new Copy(ownerPath, true))) {
        for (int attempt = 0; attempt < NAME_COUNT; attempt++) {
          copies.put(copy.getPath(version, attempt), copy);
        }
      }
      return copies;
    }

    /**
     * Returns the copy of {@code version} that has {@code path}, if any.
     *
     * @param likelyName the owner's name, in case the copy's name is a shortened one
     */
    public static @Nullable Copy findCopy(String path, Version version, String likelyName) {
      String name = PathKeys.getName(path);
      return Stream.of(CopyNames.removeMarker(name), likelyName)
          .filter(_ -> CopyNames.hasMarker(name))
          .map(owner ->
              listCopies(PathKeys.joinPath(PathKeys.getParent(path), owner), version).get(path))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }

    /** Returns where this copy shows {@code version}. Each {@code attempt} has another hash. */
    public String getPath(Version version, int attempt) {
      Version named =
          new Version(
              new Dot(version.dot().replicaId() + attempt, version.dot().counter()),
              version.getSaveAuthor(),
              version.getSaveMillis(),
              version.rank(),
              version.item(),
              version.holders());
      return isIncoming
          ? CopyNames.getIncomingPath(ownerPath, named)
          : CopyNames.getConflictPath(ownerPath, named);
    }
  }

  /** Returns a file that has no known relation to any version. */
  public static LocalFile ofUnpublished(Snapshot snapshot, @Nullable String diskName) {
    return new LocalFile(null, DotSet.EMPTY, null, snapshot, diskName, true);
  }

  /** Returns a file that is withheld, or a directory that exists only for its children. */
  public LocalFile withoutVersion() {
    return new LocalFile(null, DotSet.EMPTY, null, snapshot, diskName, false);
  }

  /**
   * Returns whether the file may be a version that the grid has collected, so that its user must
   * decide whether to publish it.
   */
  public boolean isWithheld() {
    return !isUnpublished && base.isEmpty() && !isDirectory();
  }

  /** Only new content is an edit of a copy, a withheld file or a version that is long replaced. */
  public boolean ignoresAttributes() {
    return copy != null || isWithheld() || (version == null && isPublished() && !isDirectory());
  }

  /** Returns whether the file shows a version of the grid, live or not. */
  public boolean isPublished() {
    return !isUnpublished && !base.isEmpty();
  }

  /** Returns whether the file has no known relation to any version. */
  public boolean hasUnknownBase() {
    return isUnpublished && base.isEmpty();
  }

  public boolean isDirectory() {
    return snapshot.isDirectory();
  }

  /** Returns the path whose version this file, which is at {@code path}, shows. */
  public String getOwnerPath(String path) {
    return copy == null ? path : copy.ownerPath();
  }

  public boolean isConflictCopy() {
    return copy != null && !copy.isIncoming();
  }

  /**
   * Returns whether this is a conflict copy that shows some of {@code dots}, or the content that
   * {@code kept} publishes again.
   */
  public boolean isConflictCopyOf(DotSet dots, @Nullable Version kept) {
    return isConflictCopy()
        && (!base.computeDifference(dots).equals(base)
            || (kept != null && snapshot.hasContentOf(kept.item())));
  }

  public LocalFile withSnapshot(Snapshot newSnapshot) {
    return new LocalFile(
        copy,
        base,
        version,
        newSnapshot,
        diskName,
        isUnpublished,
        removedMillis,
        chosenBase,
        presence,
        deletedLevels);
  }

  public LocalFile withDiskName(@Nullable String newDiskName) {
    return new LocalFile(
        copy,
        base,
        version,
        snapshot,
        newDiskName,
        isUnpublished,
        removedMillis,
        chosenBase,
        presence,
        deletedLevels);
  }

  /** Returns this file as the pending replacement of all of {@code newBase}. */
  public LocalFile markUnpublished(DotSet newBase) {
    return new LocalFile(
        null,
        newBase,
        version,
        snapshot,
        diskName,
        true,
        removedMillis,
        DotSet.EMPTY,
        presence,
        deletedLevels);
  }

  /**
   * Returns this main file as the pending replacement of a conflict copy that its user has changed.
   */
  public LocalFile addCopyBase(DotSet copyBase) {
    return new LocalFile(
        null,
        base.computeUnion(copyBase),
        version,
        snapshot,
        diskName,
        true,
        removedMillis,
        isUnpublished ? chosenBase : base,
        presence,
        deletedLevels);
  }

  /** Returns this unchanged main file without its pending substitute or republication. */
  public LocalFile markPublished() {
    return new LocalFile(null, getOwnBase(), version, snapshot, diskName, false)
        .withPresence(presence);
  }

  /** Returns whether only changes of conflict copies have made this file unpublished. */
  public boolean replacesCopies() {
    return copy == null && isUnpublished && !isRemoved() && !chosenBase.isEmpty();
  }

  /** Returns whether {@link #chosenBase} is recorded, even if it is empty. */
  public boolean hasChosenBase() {
    return isRemoved() || replacesCopies() || (copy != null && !chosenBase.isEmpty());
  }

  /** Returns whether {@link #chosenBase} has the dots that a main file had at its removal. */
  public boolean hasKnownDots() {
    return copy == null && !isUnpublished && isRemoved() && !chosenBase.isEmpty();
  }

  public LocalFile withChosenBase(DotSet ownerBase) {
    return withAbsence(removedMillis, ownerBase, presence);
  }

  /** Returns the base without the versions of the copies that this file replaces. */
  public DotSet getOwnBase() {
    return replacesCopies() ? chosenBase : base;
  }

  /** Returns this file after its move. A copy moves only together with its owner's directory. */
  public LocalFile changePath(String sourcePath, String targetPath) {
    String oldOwner = copy == null ? sourcePath : copy.ownerPath();
    String newOwner =
        copy == null
            ? targetPath
            : PathKeys.joinPath(PathKeys.getParent(targetPath), PathKeys.getName(oldOwner));
    return new LocalFile(
        copy == null ? null : new Copy(newOwner, copy.isIncoming()),
        base,
        version == null ? null : version.changePath(oldOwner, newOwner),
        snapshot,
        diskName,
        isUnpublished,
        removedMillis,
        // The move is the user's own, and must not look concurrent with the removal.
        hasKnownDots() ? DotSet.EMPTY : chosenBase,
        presence,
        deletedLevels);
  }

  public boolean isRemoved() {
    return removedMillis != 0;
  }

  public LocalFile markRemoved(long wallMillis) {
    return markRemoved(wallMillis, DotSet.EMPTY);
  }

  public LocalFile markRemoved(long wallMillis, DotSet ownerBase) {
    return withAbsence(Math.max(1, wallMillis), ownerBase, presence);
  }

  public boolean isDeleteSettled() {
    return deletedLevels > 0;
  }

  /**
   * Returns whether an entry at the path is a new one. What was never published needs no delete.
   */
  public boolean isFinallyRemoved() {
    return isDeleteSettled() || (isRemoved() && base.isEmpty());
  }

  public LocalFile withDeletedLevels(int levels) {
    return new LocalFile(
        copy,
        base,
        version,
        snapshot,
        diskName,
        isUnpublished,
        removedMillis,
        chosenBase,
        presence,
        levels);
  }

  public LocalFile withPresence(Presence newPresence) {
    return withAbsence(removedMillis, chosenBase, newPresence);
  }

  private LocalFile withAbsence(long wallMillis, DotSet ownerBase, Presence newPresence) {
    return new LocalFile(
        copy,
        base,
        version,
        snapshot,
        diskName,
        isUnpublished,
        wallMillis,
        ownerBase,
        newPresence,
        deletedLevels);
  }

  public LocalFile markPresent() {
    return new LocalFile(copy, base, version, snapshot, diskName, isUnpublished);
  }

  /** Returns whether the file is {@code item}, except perhaps for its modification time. */
  public boolean showsContentAndMode(Item item) {
    return snapshot.hasContentOf(item)
        && (!(item instanceof Item.File file)
            || (version != null
                && version.item() instanceof Item.File shown
                && shown.permissions().equals(file.permissions())));
  }
}
