package no.flette.grid.content;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.ServerSet;
import no.flette.grid.content.UploadSession.StoredPack;

/**
 * Chooses the servers for the packs of one upload. A substitute that stays must rebuild all earlier
 * packs, so the upload returns to the holders of the most chunks, with an exponential backoff.
 */
final class UploadHolders {
  private static final int BACKOFF_FACTOR = 4;

  /** The servers to request for the pack with {@code packIndex}. */
  record Choice(ServerSet servers, long packIndex) {}

  private final ChunkStore store;
  private final Map<ServerSet, Integer> chunkCounts = new LinkedHashMap<>();
  private ServerSet placement;
  private long nextPackIndex;
  private long returnPackIndex;
  private long backoffPackCount;

  UploadHolders(ChunkStore store, List<StoredPack> reusable) {
    this.store = store;
    reusable.forEach(this::countChunks);
    this.placement = findMainHolders();
  }

  /** Returns the holders of the most chunks, or the empty set. */
  ServerSet findMainHolders() {
    return chunkCounts.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(ServerSet.EMPTY);
  }

  Choice chooseServers() throws IOException {
    ServerSet main = findMainHolders();
    boolean canReturn =
        nextPackIndex >= returnPackIndex && store.choosePlacement(main).equals(main);
    placement = canReturn ? main : store.choosePlacement(placement);
    return new Choice(placement, nextPackIndex++);
  }

  void addPack(Choice choice, StoredPack pack) {
    countChunks(pack);
    if (pack.holders().equals(choice.servers())) {
      return;
    }
    placement = pack.holders();
    // Packs that were in flight together met the same delay.
    if (choice.packIndex() >= returnPackIndex) {
      returnPackIndex = nextPackIndex + backoffPackCount;
      backoffPackCount = BACKOFF_FACTOR * Math.max(1, backoffPackCount);
    }
  }

  private void countChunks(StoredPack pack) {
    chunkCounts.merge(pack.holders(), pack.chunks().size(), Integer::sum);
  }
}
