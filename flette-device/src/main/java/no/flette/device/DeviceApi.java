package no.flette.device;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import no.flette.device.claims.FileClaim;
import no.flette.device.claims.FolderClaims;
import no.flette.device.engine.ChangeDiscarder;
import no.flette.device.filter.PathWarning;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.MilestoneAccess;
import no.flette.device.ondemand.OnDemandFiles;
import no.flette.device.transfer.TransferProgress;
import no.flette.device.work.BlockedPath;
import no.flette.grid.milestone.Milestone;
import org.jspecify.annotations.Nullable;

/** The operations of a running device. Call on its event loop; futures complete there. */
public interface DeviceApi {
  /** The state of a device. Folders and their running large transfers are keyed by name. */
  record Status(
      int reachableServerCount,
      int serverCount,
      boolean isPaused,
      Map<String, FolderStatus> folders,
      Map<String, List<TransferProgress>> transfers,
      List<HistoryApi.MassDelete> massDeletes) {
    /** A daemon of release 0.1.0 sends neither {@code transfers} nor {@code massDeletes}. */
    public Status {
      transfers = Objects.requireNonNullElse(transfers, Map.of());
      massDeletes = Objects.requireNonNullElse(massDeletes, List.of());
    }

    public Status(
        int reachableServerCount,
        int serverCount,
        boolean isPaused,
        Map<String, FolderStatus> folders) {
      this(reachableServerCount, serverCount, isPaused, folders, Map.of(), List.of());
    }
  }

  /**
   * The state of one folder.
   *
   * @param queuedCount local changes that are not acknowledged
   * @param downloadCount remote changes that are not in the working copy
   * @param fileCount paths with a live file or symbolic link
   * @param problems why the folder as a whole cannot make progress, and warnings
   * @param blocked the first of the {@code blockedCount} paths that cannot be synced, errors first
   * @param warnings the first of the {@code warningCount} paths whose treatment may be unintended
   */
  record FolderStatus(
      long queuedCount,
      long downloadCount,
      long conflictCount,
      long blockedCount,
      long fileCount,
      List<String> problems,
      List<BlockedPath> blocked,
      long warningCount,
      List<PathWarning> warnings,
      List<OpenDocument> openElsewhere,
      List<FileClaim> claims) {
    static final FolderStatus EMPTY =
        new FolderStatus(0, 0, 0, 0, 0, List.of(), List.of(), 0, List.of(), List.of(), List.of());

    /** A daemon of release 0.1.0 sends neither {@code warnings} nor {@code claims}. */
    public FolderStatus {
      warnings = Objects.requireNonNullElse(warnings, List.of());
      claims = Objects.requireNonNullElse(claims, List.of());
    }

    FolderStatus withProblem(String problem) {
      return withProblems(Stream.concat(Stream.of(problem), problems.stream()).distinct().toList());
    }

    FolderStatus withoutProblem(String problem) {
      return withProblems(problems.stream().filter(other -> !other.equals(problem)).toList());
    }

    private FolderStatus withProblems(List<String> newProblems) {
      return new FolderStatus(
          queuedCount,
          downloadCount,
          conflictCount,
          blockedCount,
          fileCount,
          newProblems,
          blocked,
          warningCount,
          warnings,
          openElsewhere,
          claims);
    }
  }

  /** A document that an application on another device has open. Advisory. */
  record OpenDocument(String path, String device) {}

  /** A path with concurrent versions. */
  record Conflict(String folder, String path, List<ConflictVersion> versions) {}

  /**
   * One side of a conflict.
   *
   * @param file where the working copy shows it, relative to the folder root
   */
  record ConflictVersion(String version, String device, long timeMillis, long size, String file) {}

  Status getStatus();

  /**
   * Completes when every change made before the call is acknowledged, except at paths that can
   * never be synced. If a read error blocks a path, fails with {@link BlockedPathsException} once
   * the other changes are acknowledged. The caller may cancel it.
   */
  CompletableFuture<Void> awaitAcknowledged();

  /** Like {@link #awaitAcknowledged()}, for one folder. Throws if that is not open. */
  CompletableFuture<Void> awaitAcknowledged(String folder) throws IOException;

  /**
   * Completes when, in addition, everything acknowledged anywhere before the call is in the working
   * copy, unless only written-off servers hold it. Open files and blocked downloads are reported,
   * not awaited. The caller may cancel it.
   */
  CompletableFuture<Void> awaitSynced();

  /** Like {@link #awaitSynced}, but then fails if written-off servers may hold further saves. */
  CompletableFuture<Void> awaitSyncedWithWholeGrid();

  /** Cuts or restores network traffic. Completes when the setting is durable. */
  CompletableFuture<Void> setPaused(boolean isPaused);

  /** Returns the history of a running folder, or throws with the reason why there is none. */
  HistoryApi getHistory(String folder) throws IOException;

  /** Returns the commands of a running folder with files on demand, or throws with the reason. */
  OnDemandFiles getOnDemandFiles(String folder) throws IOException;

  /** Returns the claims of a running folder, or throws with the reason. */
  FolderClaims getClaims(String folder) throws IOException;

  /** Returns the milestones of a shared folder, also if it is archived or not joined. */
  MilestoneAccess getMilestones(String folder) throws IOException;

  /** Returns the names that {@link #getMilestones} accepts. */
  List<String> listMilestoneFolders();

  /**
   * Saves the state of {@code path} in a running folder, with every change made or acknowledged
   * before the call. Completes when 10 servers pin each part.
   */
  CompletableFuture<Milestone> createMilestone(
      String folder, String path, String name, Duration keepDuration) throws IOException;

  /** Returns the recent mass deletes of all folders, each with the time to restore to. */
  List<HistoryApi.MassDelete> listMassDeletes();

  /** Returns the paged listings of a folder, or throws if the device has no such folder. */
  FolderView getView(String folder) throws IOException;

  /**
   * Queues a version with the content of {@code keepFile} that replaces all versions of {@code
   * path} shown in the working copy. Both paths are relative to the folder root. Completes when the
   * change is durably queued; fails with an {@link IOException} that names the cause of a refusal.
   */
  default CompletableFuture<Void> resolveConflict(String folder, String path, String keepFile) {
    return resolveConflict(folder, path, keepFile, null, /* isDryRun= */ false);
  }

  /**
   * The same, but refuses unless {@code keepFile} still has the version {@code versionId}, if that
   * is set.
   *
   * @param isDryRun whether to end after the checks, and change nothing
   */
  CompletableFuture<Void> resolveConflict(
      String folder, String path, String keepFile, @Nullable String versionId, boolean isDryRun);

  /** Discards the changes at and below {@code path}. Throws unless the folder is read-only here. */
  CompletableFuture<ChangeDiscarder.Result> discardChanges(String folder, String path)
      throws IOException;

  /** Returns the files that were there at the join, and are older than the folder's history. */
  List<String> listWithheldPaths(String folder) throws IOException;

  /** Queues all withheld files for publication or, if not {@code isPublished}, deletes them. */
  CompletableFuture<Void> releaseWithheldFiles(String folder, boolean isPublished)
      throws IOException;

  /** Returns the enrolled or revoked device that a user means by {@code name}. */
  String resolveDeviceName(String name) throws IOException;
}
