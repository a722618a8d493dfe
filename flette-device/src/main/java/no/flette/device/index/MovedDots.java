package no.flette.device.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import no.flette.core.Dot;
import no.flette.core.Version;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The paths of the moved versions, while the index is rebuilt. Without them, a file that another
 * device has moved would look deleted at its old path.
 */
public final class MovedDots {
  private final KeyValueStore store;

  MovedDots(KeyValueStore store) {
    this.store = store;
  }

  /** Returns the last path at which {@code dot} was live, if its file has ever moved. */
  public @Nullable String findPath(Dot dot) {
    byte[] path = store.getValue(Table.MOVED_DOTS.getKey(dot, ""));
    return path == null ? null : new String(path, UTF_8);
  }

  public void clearDots() {
    Table.MOVED_DOTS.clearRows(store);
  }

  void addEntry(Entry entry) {
    if (!entry.placement().files().isEmpty()) {
      for (Version version : entry.getLive()) {
        store.putValue(Table.MOVED_DOTS.getKey(version.dot(), ""), entry.path().getBytes(UTF_8));
      }
    }
  }
}
