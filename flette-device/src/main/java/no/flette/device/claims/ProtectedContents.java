package no.flette.device.claims;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import no.flette.core.Hash;

/**
 * The contents that claims keep read-only in any folder of a device, since a file can be copied or
 * moved to another folder. Confined to the event loop.
 */
public final class ProtectedContents {
  private final Map<String, Map<String, Hash>> hashesByPathByFolder = new HashMap<>();

  /** A claimed path that is missing from {@code hashesByPath} keeps its last content. */
  void updateFolder(String folderName, Set<String> claimedPaths, Map<String, Hash> hashesByPath) {
    Map<String, Hash> known =
        hashesByPathByFolder.computeIfAbsent(folderName, _ -> new HashMap<>());
    known.keySet().retainAll(claimedPaths);
    known.putAll(hashesByPath);
  }

  boolean containsHash(Hash hash) {
    return hashesByPathByFolder.values().stream().anyMatch(known -> known.containsValue(hash));
  }
}
