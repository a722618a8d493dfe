package no.flette.device.claims;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import no.flette.core.Hash;
import no.flette.device.index.rows.Snapshot;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;

/**
 * The contents that claims keep read-only in any folder of a device, since a file can be copied or
 * moved to another folder. Confined to the event loop.
 */
public final class ProtectedContents {
  record ProtectedFile(FileSystem fileSystem, String diskPath, Snapshot snapshot) {
    /** A tool that copies the modification time may truncate it, at worst to 2 s. */
    private static final long TIME_TRUNCATION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * Returns whether {@code copy}, which has equal bytes, may have got its mode from this file.
     * Unless it has this file's time, two facts exclude that: no process has read this file, or
     * {@code copy} had a {@code chmod} after its last write. A rename also sets the change time,
     * but together with the modification time of {@code copyDirectory}. If that has changed again,
     * only {@code events} exclude a {@code chmod}. Blocking.
     */
    boolean mayBeOriginalOf(FileStat copy, FileStat copyDirectory, AttributeEvents.Evidence events)
        throws IOException {
      long truncatedNanos = snapshot.stat().modifiedNanos() - copy.modifiedNanos();
      boolean hasLaterChmod =
          switch (events) {
            case LATER_CHANGE -> true;
            case NO_LATER_CHANGE ->
                copy.changeNanos() > Math.max(copy.modifiedNanos(), copyDirectory.modifiedNanos());
            case NONE ->
                copy.changeNanos() > copy.modifiedNanos()
                    && copy.changeNanos() != copyDirectory.modifiedNanos();
          };
      return (truncatedNanos >= 0 && truncatedNanos < TIME_TRUNCATION_NANOS)
          || (!hasLaterChmod && fileSystem.mayBeReadSinceChange(diskPath));
    }

    private boolean isSameFile(ProtectedFile other) {
      return snapshot.hasContentOf(other.snapshot)
          && snapshot.hasSizeAndTimeOf(other.snapshot.stat());
    }

    private long getInode() {
      return snapshot.stat().inode();
    }
  }

  private final Map<String, Map<String, ProtectedFile>> filesByPathByFolder = new HashMap<>();

  /**
   * A claimed path that is missing from {@code filesByPath} keeps its last content. A renamed file
   * keeps its former disk path, since at the new one it would look unread since its last change.
   */
  void updateFolder(
      String folderName, Set<String> claimedPaths, Map<String, ProtectedFile> filesByPath) {
    Map<String, ProtectedFile> known =
        filesByPathByFolder.computeIfAbsent(folderName, _ -> new HashMap<>());
    Map<Long, ProtectedFile> previousByInode = new HashMap<>();
    known.values().forEach(file -> previousByInode.put(file.getInode(), file));
    known.keySet().retainAll(claimedPaths);
    filesByPath.forEach((path, file) -> {
      ProtectedFile previous = previousByInode.getOrDefault(file.getInode(), file);
      known.put(path, previous.isSameFile(file) ? previous : file);
    });
  }

  boolean isEmpty() {
    return filesByPathByFolder.values().stream().allMatch(Map::isEmpty);
  }

  List<ProtectedFile> listWithHash(Hash hash) {
    return filesByPathByFolder.values().stream()
        .flatMap(known -> known.values().stream())
        .filter(file -> file.snapshot().hash().equals(hash))
        .toList();
  }
}
