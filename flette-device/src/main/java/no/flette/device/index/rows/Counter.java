package no.flette.device.index.rows;

/** A count of entries that the index maintains with every write, so that no query scans it. */
public enum Counter {
  ENTRIES,
  FILES,
  CONFLICTS,
  UNSETTLED,
  PUBLISHED,
  UNPUBLISHED,
  NON_NFC_NAMES,
  PENDING;

  public boolean includesEntry(Entry entry) {
    LocalFile local = entry.local();
    return switch (this) {
      case ENTRIES -> !entry.isEmpty();
      case FILES -> entry.hasLiveFile();
      case CONFLICTS -> entry.isConflict();
      case UNSETTLED -> !entry.isSettled() && !entry.isConflict() && !entry.isLocalOnly();
      case PUBLISHED -> local != null && local.isPublished();
      case UNPUBLISHED -> local != null && local.isUnpublished();
      case NON_NFC_NAMES -> local != null && local.diskName() != null;
      case PENDING -> entry.hasGap();
    };
  }
}
