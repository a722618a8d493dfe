package no.flette.device.reconcile;

import static no.flette.device.work.Generations.Kind.EXAMINATION;
import static no.flette.device.work.Generations.Kind.INSTALLATION;
import static no.flette.device.work.Generations.Kind.PUBLICATION;

import java.util.Set;
import no.flette.device.work.Generations;

/**
 * What a path waits for, and which waits of the folder it delays meanwhile. A path that waits for
 * other paths delays none itself: those paths do, or are reported in its place.
 */
@SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
public enum WaitCondition {
  /** The application or the user may not have finished. */
  SETTLING(EXAMINATION, PUBLICATION, INSTALLATION),
  /** The decision whether the path or an ancestor was renamed. */
  SUSPENSION(EXAMINATION, PUBLICATION, INSTALLATION),
  /** The scans that may find the other half of a rename. */
  DETECTION_BARRIER(EXAMINATION, PUBLICATION, INSTALLATION),
  /** The end of a restore or a fast removal that holds the change, which is reported meanwhile. */
  SERIES_END(EXAMINATION, PUBLICATION, INSTALLATION),
  /** The other name of the file that this path no longer has. */
  NEW_NAME(PUBLICATION, INSTALLATION),
  /** The segment that has renamed or deleted the file, whose name another file has taken. */
  MISSING_RENAME,
  READ_RETRY(EXAMINATION, PUBLICATION, INSTALLATION),
  UPLOAD_RETRY(PUBLICATION),
  /** Enough servers, and the permission to write. */
  WRITABLE_FOLDER(PUBLICATION),
  /** The acknowledgement of queued operations, whose number is at its limit. */
  QUEUE_CAPACITY(PUBLICATION),
  /** The merge of what others have published while this device could not write. */
  CATCH_UP(PUBLICATION),
  /** Valid and complete ignore rules. */
  IGNORE_RULES(PUBLICATION, INSTALLATION),
  /** The repair of the blocked paths to which a vanished file may have been moved. */
  MOVE_TARGET,
  /** The other half of a rename. */
  RENAME_PARTNER,
  /** The local changes of a directory's children. */
  CHILD_CHANGES(PUBLICATION),

  /** The search of the history for the versions of unmatched files. */
  HISTORY_SEARCH,
  /** The end of a short local change of the copy's owner, which makes the copy unnecessary. */
  OWNER_CHANGE(INSTALLATION),
  /** The scan for, or the capture of, a user's action that the install must not overtake. */
  CAPTURE(INSTALLATION),
  /** The same for an action that is blocked. */
  STALLED_CAPTURE,
  /** The index, while it moves the descendants of a renamed directory. */
  PROJECTION(INSTALLATION),
  /** A step of another path. */
  OTHER_PATH,
  /** The steps of the path's conflict and incoming copies. */
  COPIES,
  DOWNLOAD(INSTALLATION),
  /** The holders of a version. */
  DOWNLOAD_RETRY(INSTALLATION),
  INSTALL_RETRY(INSTALLATION),
  USER_DECISION,
  CLOSED_FILE,
  EMPTY_DIRECTORY,
  /** The acknowledgement of the file's commit. */
  ACKNOWLEDGEMENT(INSTALLATION);

  private final Set<Generations.Kind> delayedKinds;

  WaitCondition(Generations.Kind... delayedKinds) {
    this.delayedKinds = Set.of(delayedKinds);
  }

  public boolean delaysWait(Generations.Kind kind) {
    return delayedKinds.contains(kind);
  }

  /**
   * Returns whether the waits of the folder cover the path even while it is reported. P5 has no
   * exception for a version whose holders are slow to answer, or for a slow scan.
   */
  public boolean endsByItself() {
    return switch (this) {
      case DOWNLOAD_RETRY, CAPTURE, DETECTION_BARRIER, NEW_NAME -> true;
      default -> false;
    };
  }

  /** Returns whether the condition can last indefinitely, so that no other path may rely on it. */
  public boolean isIndefinite() {
    return switch (this) {
      case WRITABLE_FOLDER,
          QUEUE_CAPACITY,
          MISSING_RENAME,
          UPLOAD_RETRY,
          HISTORY_SEARCH,
          USER_DECISION,
          CLOSED_FILE,
          EMPTY_DIRECTORY ->
          true;
      default -> false;
    };
  }
}
