package no.flette.testkit.checker;

import java.util.List;
import java.util.Map;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.work.BlockedPath;

/** One line of a node's record. File names are relative to the folder root. */
sealed interface Event {
  /** Returns when the event was complete, on the {@link RunClock}. */
  long timeMillis();

  /** The recorder is running. The last one before a {@link RecorderStarted} dates a power loss. */
  record Heartbeat(long timeMillis) implements Event {}

  record RecorderStarted(long timeMillis) implements Event {}

  /** Precedes a fault. The node counts as unreachable until the next {@link NodeUp}. */
  record NodeDown(long timeMillis, Fault.Kind kind) implements Event {}

  record NodeUp(long timeMillis) implements Event {}

  /** The part of an outage in which the daemon was certainly stopped, suspended or paused. */
  record NodeOffline(long startMillis, long timeMillis) implements Event {}

  /** The machine's wall clock was set, and is now {@code skewMillis} ahead of the true time. */
  record ClockJumped(long timeMillis, long skewMillis) implements Event {}

  /** The last of a series of {@code flette grid verify}, which ends at the first success. */
  record GridVerified(long timeMillis, boolean isClean, String output) implements Event {}

  /** The daemon exited by itself. */
  record NodeCrashed(long timeMillis, String message) implements Event {}

  /**
   * Durable before the operation touches the disk. Without an {@link OperationEnded}, the operation
   * may have had any part of its effect.
   *
   * @param id also the content ID of what a save writes
   * @param path the file or directory whose versions the operation can displace
   * @param target the new name in a rename, the kept content ID in a resolution, or empty
   */
  record OperationStarted(
      long timeMillis, String id, OperationKind kind, String path, String target, int size)
      implements Event {
    boolean hasRelatedPath(OperationStarted other) {
      return listPaths().stream()
          .anyMatch(first ->
              other.listPaths().stream()
                  .anyMatch(second ->
                      FileNames.isWithin(first, second) || FileNames.isWithin(second, first)));
    }

    private List<String> listPaths() {
      return kind.isRename() ? List.of(path, target) : List.of(path);
    }
  }

  /**
   * The effect of an operation.
   *
   * @param displaced what the operation took out of the working copy, which is what it had seen
   */
  record OperationEnded(
      long timeMillis, String id, List<FileContent> written, List<FileContent> displaced)
      implements Event {}

  /** A successful wait, which covers what happened before {@code startMillis}. */
  sealed interface Barrier extends Event {
    long startMillis();
  }

  record Acknowledged(long startMillis, long timeMillis) implements Barrier {}

  /**
   * A successful {@code wait --until synced}.
   *
   * @param blocked the first of the {@code blockedCount} paths that it reported and did not await
   */
  record Synced(long startMillis, long timeMillis, List<BlockedPath> blocked, long blockedCount)
      implements Barrier {}

  /** How the working copy, without bursts, differs from the previous scan. */
  record Scanned(
      long startMillis, long timeMillis, Map<String, String> changed, List<String> removed)
      implements Event {}

  /** The conflicts that the daemon lists and did not list in the same form before. */
  record ConflictsListed(long timeMillis, List<Conflict> conflicts) implements Event {}

  /** A complete history of {@code path}, as the sizes of its file versions. */
  record HistoryListed(long startMillis, long timeMillis, String path, List<Long> sizes)
      implements Event {}

  /** A restore of a listed version. Either {@code contentId} or {@code error} is empty. */
  record VersionRestored(
      long startMillis, long timeMillis, String path, long size, String contentId, String error)
      implements Event {}

  /** A file version or a delete in the folder's history. */
  record Publication(String device, String path, boolean isDelete, long size) {}

  /** The retained history of one directory, after the run. */
  record PublicationsListed(long timeMillis, List<Publication> publications) implements Event {}

  record VolumesMeasured(long timeMillis, long volumeBytes) implements Event {}

  record BurstWritten(long timeMillis, String name) implements Event {}

  /** Every file of the burst has been read from the working copy. */
  record BurstShown(long timeMillis, String name) implements Event {}

  /** A file of a burst is wrong, unexpected or, in the final state, missing. */
  record BurstDamaged(long timeMillis, String file, String description) implements Event {}

  /** The last scan is the final state, in which the daemon lists {@code conflicts}. */
  record Finished(long timeMillis, List<Conflict> conflicts) implements Event {}
}
