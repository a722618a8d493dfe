package no.flette.device.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import no.flette.core.DotSet;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the versions that {@linkplain KeptSave stand in} for a main file. If two authors
 * each removed only the other's version, none would remain, so the change of a conflict copy
 * publishes the main file again. That is no edit, and must neither revive nor conflict.
 */
public record SubstituteRules(FolderIndex index) {
  /**
   * Returns whether a live file or link differs from the main {@code file}. Its author may have
   * edited a rejected version, and may still delete the copy of the chosen one.
   */
  public boolean hasConflictingVersion(String path, LocalFile file) {
    return listLiveVersions(path, file).stream()
        .map(Version::item)
        .anyMatch(item -> !(item instanceof Item.Directory) && !file.snapshot().hasContentOf(item));
  }

  /** Returns whether {@code file}, which {@link LocalFile#replacesCopies}, needs a substitute. */
  boolean needsSubstitute(String path, LocalFile file) {
    List<Version> live = listLiveVersions(path, file);
    if (index.getEntry(path).hasGap()) {
      return true;
    } else if (isLive(live, file.getOwnBase())) {
      return isLive(live, file.base().computeDifference(file.getOwnBase()))
          || hasConflictingVersion(path, file);
    }
    // Unless a removed version is still live beside another, a colleague may have chosen otherwise.
    long removedCount = getLiveCopyDots(path, file).countDots();
    return live.isEmpty()
        ? hasLiveSibling(path, file)
        : removedCount == 0 || removedCount == live.size();
  }

  /**
   * Returns whether a copy that {@code file} replaces shows another file, which is live at any
   * path.
   */
  private boolean hasLiveSibling(String path, LocalFile file) {
    Stream<FileState> copyFiles =
        index.getEntry(path).copyPaths().stream()
            .flatMap(copy ->
                Stream.ofNullable(Objects.requireNonNull(index.getEntry(copy).local()).version()))
            .filter(version -> file.base().containsDot(version.dot()))
            .flatMap(version -> Stream.ofNullable(index.findFile(version.getFileId(path))));
    // An edited or renamed copy may have lost its row.
    Stream<FileState> createdFiles =
        index.listHomeFiles(path).stream()
            .filter(other -> file.base().containsDot(other.id().creationDot()));
    return Stream.concat(copyFiles, createdFiles).anyMatch(other -> !other.isOrphan());
  }

  /** Returns whether a live version has, or may have, the content of {@code file}. */
  boolean hasLiveContent(String path, LocalFile file) {
    return index.getEntry(path).hasGap()
        || listLiveVersions(path, file).stream()
            .anyMatch(version -> file.snapshot().hasContentOf(version.item()));
  }

  /** Returns the live versions of the copies that {@code file} replaces. */
  DotSet getLiveCopyDots(String path, LocalFile file) {
    return DotSet.ofDots(listLiveVersions(path, file).stream().map(Version::dot).toList())
        .intersect(file.base().computeDifference(file.getOwnBase()));
  }

  /**
   * Returns the base of an edit of the main {@code file}, with the substitutes that it replaces.
   */
  DotSet getEditBase(String path, LocalFile file) {
    Version shown = file.version();
    if (shown == null || !file.base().containsDot(shown.dot())) {
      return file.base();
    }
    List<Version> live = listLiveVersions(path, file);
    DotSet ownDots = DotSet.of(shown.dot());
    DotSet base = addIndirectSubstitutes(file.base(), live, shown);
    // A colleague's choice of a rejected version stays, because it may have rejected this one.
    return addSubstitutes(
        addSubstitutes(base, live, ownDots),
        removeChoices(live),
        isLive(live, ownDots) ? file.base() : ownDots);
  }

  /**
   * Returns {@code item}, an edit of {@code file}, as owner-only if its {@code base} includes such
   * a chmod that the working copy has not installed, or has kept through a restore.
   */
  Item keepRestriction(String path, LocalFile file, DotSet base, Item item) {
    Version shown = file.version();
    if (!(item instanceof Item.File edited)
        || shown == null
        || shown.item().permissions().isOwnerOnly()) {
      return item;
    }
    boolean isRestricted =
        listLiveVersions(path, file).stream()
            .anyMatch(version ->
                version.item().permissions().isOwnerOnly()
                    && base.containsDot(version.dot())
                    && (version.hasContentOf(shown)
                        || (version.findRepeatedDot() != null && !base.containsDot(shown.dot()))));
    return isRestricted
        ? new Item.File(
            edited.content(),
            edited.modifiedNanos(),
            Permissions.of(edited.permissions().bits() | Permissions.OWNER_ONLY))
        : item;
  }

  /**
   * Returns the base of the delete of {@code file}, which shows a version of {@code ownerPath}. A
   * user who leaves one version of a conflict has chosen it, and does not delete another user's
   * choice.
   */
  DotSet getDeleteBase(String ownerPath, LocalFile file, DotSet shownDots) {
    List<Version> live = listLiveVersions(ownerPath, file);
    DotSet base = addSubstitutes(shownDots, removeChoices(live), shownDots);
    Entry owner = index.getEntry(ownerPath);
    LocalFile main = owner.getMain();
    if (main == null || (owner.copyPaths().isEmpty() && !main.isUnpublished())) {
      // In a conflict, a change of permissions may continue a colleague's choice.
      return file.copy() == null && owner.copyPaths().isEmpty()
          ? addIndirectSubstitutes(base, removeChoices(live), file.version())
          : base;
    }
    List<LocalFile> files = new ArrayList<>(List.of(main));
    owner.copyPaths().stream()
        .map(path -> Objects.requireNonNull(index.getEntry(path).local()))
        .filter(LocalFile::isConflictCopy)
        .forEach(files::add);
    DotSet deletedDots =
        files.stream().map(LocalFile::base).reduce(DotSet.EMPTY, DotSet::computeUnion);
    boolean isWholeConflict =
        (files.size() > 1 || main.isUnpublished()) && files.stream().allMatch(LocalFile::isRemoved);
    return isWholeConflict
        ? addIndirectSubstitutes(addSubstitutes(base, live, deletedDots), live, file.version())
        : base;
  }

  /**
   * Returns the version of the main file that stays beside {@code copy}, at its old or its new
   * path.
   */
  @Nullable Version findKeptVersion(String ownerPath, LocalFile copy) {
    if (copy.isDeleteSettled()) {
      return null; // It went with its directory, so a main file there is a later one.
    }
    LocalFile main = index.getEntry(ownerPath).getMain();
    // If the copy's user left no main file, a colleague's rename has installed the present one.
    if (main == null && !(copy.isRemoved() && copy.chosenBase().isEmpty())) {
      main = index.getEntry(findCurrentPath(ownerPath, copy)).getMain();
    }
    return main == null || main.isRemoved() ? null : main.version();
  }

  private static DotSet addSubstitutes(DotSet base, List<Version> live, DotSet dots) {
    return base.computeUnion(
        DotSet.ofDots(
            live.stream()
                .filter(version -> version.isSubstituteFor(dots))
                .map(Version::dot)
                .toList()));
  }

  /** A substitute names only its predecessor, which may be another substitute. */
  private static DotSet addIndirectSubstitutes(
      DotSet base, List<Version> live, @Nullable Version shown) {
    return base.computeUnion(
        DotSet.ofDots(
            live.stream()
                .filter(version ->
                    shown != null
                        && version.findRepeatedDot() != null
                        && version.keepsSaveOf(shown))
                .map(Version::dot)
                .toList()));
  }

  private static List<Version> removeChoices(List<Version> versions) {
    return versions.stream().filter(version -> !version.isChoice()).toList();
  }

  private static boolean isLive(List<Version> live, DotSet dots) {
    return live.stream()
        .anyMatch(version -> dots.containsDot(version.dot()) || version.isSubstituteFor(dots));
  }

  private List<Version> listLiveVersions(String path, LocalFile file) {
    return index.getEntry(findCurrentPath(path, file)).getLive();
  }

  /** Follows a merged move that the working copy has not applied. */
  private String findCurrentPath(String path, LocalFile file) {
    FileState shown =
        file.version() == null ? null : index.findFile(file.version().getFileId(path));
    return shown == null ? path : shown.getPath();
  }
}
