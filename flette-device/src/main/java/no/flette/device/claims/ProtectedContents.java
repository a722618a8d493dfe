package no.flette.device.claims;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    /**
     * Returns whether {@code copy}, which has equal bytes, has got its mode from this file. A tool
     * that copies attributes also copies the time. Any other sets the mode before it writes.
     * Blocking.
     */
    boolean isOriginalOf(FileStat copy) throws IOException {
      return copy.modifiedNanos() == snapshot.stat().modifiedNanos()
          || (copy.changeNanos() <= copy.modifiedNanos()
              && fileSystem.mayBeReadSinceChange(diskPath));
    }
  }

  private final Map<String, Map<String, ProtectedFile>> filesByPathByFolder = new HashMap<>();

  /** A claimed path that is missing from {@code filesByPath} keeps its last content. */
  void updateFolder(
      String folderName, Set<String> claimedPaths, Map<String, ProtectedFile> filesByPath) {
    Map<String, ProtectedFile> known =
        filesByPathByFolder.computeIfAbsent(folderName, _ -> new HashMap<>());
    known.keySet().retainAll(claimedPaths);
    known.putAll(filesByPath);
  }

  List<ProtectedFile> listWithHash(Hash hash) {
    return filesByPathByFolder.values().stream()
        .flatMap(known -> known.values().stream())
        .filter(file -> file.snapshot().hash().equals(hash))
        .toList();
  }
}
