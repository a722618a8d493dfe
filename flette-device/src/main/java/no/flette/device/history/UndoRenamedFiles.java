package no.flette.device.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Version;

/**
 * Relates the files that an undo removes to those that it restores, by their content. A rename that
 * changes the extension or replaces a file is published as a new node and an unrelated delete.
 */
final class UndoRenamedFiles {
  private final Map<Hash, String> reasonsByBlockedHash = new HashMap<>();

  private final Set<Hash> restrictedHashes = new HashSet<>();

  /** Records that {@code version} does not return to {@code path}, which has {@code problem}. */
  void addBlockedVersion(Version version, String path, String problem) {
    // Empty files are alike without being related.
    if (version.item() instanceof Item.File file && file.getFileSize() > 0) {
      reasonsByBlockedHash.put(
          file.content().hash(), "its former path '%s' %s".formatted(path, problem));
    }
  }

  /** Returns why a file with {@code versions} must stay, if it has the content of such a one. */
  Optional<String> findBlockage(List<Version> versions) {
    return versions.stream()
        .flatMap(version ->
            version.item() instanceof Item.File file
                ? Stream.ofNullable(reasonsByBlockedHash.get(file.content().hash()))
                : Stream.empty())
        .findFirst();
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
