package no.flette.device.work;

/** A path that cannot be synced now. */
public record BlockedPath(String path, String reason, Kind kind) {
  public static final String WITHHELD_REASON =
      "the file is older than the folder's history, and may have been deleted or replaced; publish or discard it with 'flette folder withheld'";

  /** What the blockage means for the user. */
  public enum Kind {
    /** The path is held or can never be synced. It is only listed. */
    NOTICE,
    /** Local work may stay unsaved until the user fixes an error. */
    UNSAVED,
    /** The file exists only on this device until the user decides otherwise. */
    WITHHELD,
    /** A version is missing because the disk is full. */
    NO_SPACE;

    public boolean isError() {
      return this != NOTICE;
    }
  }
}
