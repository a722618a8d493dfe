package no.flette.device.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Relates the files that an undo removes to those that it restores, by their content. A rename that
 * changes the extension or replaces a file is published as a new node and an unrelated delete.
 */
final class UndoRenamedFiles {
  private final Map<Hash, String> occupiedPathsByHash = new HashMap<>();
  private final Set<Hash> restrictedHashes = new HashSet<>();

  /** Records that the deleted {@code version} cannot return, because another file has its path. */
  void addOccupiedPath(Version version, String path) {
    if (version.item() instanceof Item.File file) {
      occupiedPathsByHash.put(file.content().hash(), path);
    }
  }

  /** Returns the occupied path that had the content of {@code version}, if any. */
  @Nullable String findOccupiedPath(Version version) {
    return version.item() instanceof Item.File file
        ? occupiedPathsByHash.get(file.content().hash())
        : null;
  }

  /** Records that the undo removes an owner-only file with {@code version}. */
  void addRestriction(Version version) {
    if (version.item() instanceof Item.File file) {
      restrictedHashes.add(file.content().hash());
    }
  }

  boolean isRestricted(Version version) {
    return version.item() instanceof Item.File file
        && restrictedHashes.contains(file.content().hash());
  }
}
