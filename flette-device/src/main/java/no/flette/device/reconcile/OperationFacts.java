package no.flette.device.reconcile;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the next step of the operation in {@link InstallFacts} depends on.
 *
 * @param changingOwnerPath the owner of this copy, if a local change holds the owner's file
 * @param eviction set if the operation removes a file only because it is outside the selection
 * @param creation set if the path has no local entry
 * @param children set if the operation removes a directory
 * @param isOnlyCopy whether the local file is the only copy of a queued save
 * @param download {@code STAGED} also if the operation needs no content
 * @param prerequisitePath before the download, a path that is downloading the same content or an
 *     earlier version; after it, a path whose step the swap must not overtake or overlap
 */
public record OperationFacts(
    InstallFacts.Move move,
    @Nullable String changingOwnerPath,
    @Nullable Eviction eviction,
    @Nullable Creation creation,
    InstallFacts.@Nullable Children children,
    boolean isOnlyCopy,
    InstallFacts.Download download,
    @Nullable String prerequisitePath) {
  /**
   * What can delay the removal of an unselected file.
   *
   * @param isBackupOfOpenDocument whether it is named like the backup of a document that may be
   *     open
   * @param isOwnLocklessSave whether it is this device's save, and no import, of a lockless type
   * @param timeSinceChange null unless the path has recently had a local change
   */
  public record Eviction(
      boolean isBackupOfOpenDocument,
      boolean isOwnLocklessSave,
      @Nullable Duration timeSinceChange) {}

  /**
   * What a new entry needs.
   *
   * @param nameProblem why the file system cannot have the path, if it cannot
   */
  public record Creation(
      boolean isAwaitingIgnoreRules,
      @Nullable String nameProblem,
      InstallFacts.Parent parent,
      InstallFacts.Name name) {}
}
