package no.flette.device.index;

import no.flette.platform.store.KeyValueStore;

/**
 * The paths whose last directory was owner-only, and is gone. A concurrent save or a restored file
 * brings such a directory back without a version that could have its permissions. The path stays
 * listed until the directory has a version again.
 */
public final class RestrictedDirectories {
  private final KeyValueStore store;

  RestrictedDirectories(KeyValueStore store) {
    this.store = store;
  }

  public boolean containsPath(String path) {
    return store.getValue(Table.RESTRICTED_DIRECTORIES.getKey(path)) != null;
  }

  void updatePath(Entry before, Entry after) {
    boolean isRemoved = before.isLocalDirectory() && !after.isLocalDirectory();
    if (!isRemoved && (hasVersion(before) || !hasVersion(after))) {
      return;
    }
    byte[] key = Table.RESTRICTED_DIRECTORIES.getKey(before.path());
    if (isRemoved && isRestricted(before)) {
      store.putValue(key, new byte[0]);
    } else if (store.getValue(key) != null) {
      store.deleteKey(key);
    }
  }

  private static boolean hasVersion(Entry entry) {
    LocalFile local = entry.local();
    return local != null && local.isDirectory() && local.version() != null;
  }

  private static boolean isRestricted(Entry entry) {
    LocalFile local = entry.local();
    return local != null
        && local.isDirectory()
        && local.snapshot().stat().permissions().isOwnerOnly();
  }
}
