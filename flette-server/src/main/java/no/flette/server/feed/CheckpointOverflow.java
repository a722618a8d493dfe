package no.flette.server.feed;

import java.util.List;
import java.util.function.Predicate;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.server.store.StoredCheckpoint;

/**
 * Keeps a folder below its limit of checkpoints while thinning waits for a server. The oldest
 * remain as candidates for a base on every server, and the newest for the devices that are reading
 * them. No log is truncated to one in between, so dropping it loses nothing.
 */
public final class CheckpointOverflow {
  private static final int OLDEST_COUNT = 48;
  private static final int NEWEST_COUNT = 8;

  private CheckpointOverflow() {}

  /** Returns those of {@code oldestFirst} to drop. */
  static List<StoredCheckpoint> listSurplus(
      List<StoredCheckpoint> oldestFirst, Predicate<StoredCheckpoint> hasPages) {
    List<StoredCheckpoint> trusted = listTrusted(oldestFirst);
    int newestIndex = trusted.size() - NEWEST_COUNT;
    if (newestIndex <= OLDEST_COUNT) {
      return List.of();
    }
    List<StoredCheckpoint> successors =
        trusted.subList(newestIndex, trusted.size()).stream().filter(hasPages).toList();
    return trusted.subList(OLDEST_COUNT, newestIndex).stream()
        .filter(stored ->
            !stored.isBase()
                && successors.stream().anyMatch(newer -> newer.supersedesCheckpoint(stored)))
        .toList();
  }

  /** Returns whether a peer's {@code checkpoint} may have been dropped here as a surplus. */
  public static boolean isSurplus(List<StoredCheckpoint> stored, ParsedCheckpoint checkpoint) {
    List<StoredCheckpoint> trusted = listTrusted(stored);
    return trusted.size() >= OLDEST_COUNT
        && trusted.stream().anyMatch(other -> other.parsed().supersedesCheckpoint(checkpoint));
  }

  private static List<StoredCheckpoint> listTrusted(List<StoredCheckpoint> checkpoints) {
    return checkpoints.stream().filter(StoredCheckpoint::isTrusted).toList();
  }
}
