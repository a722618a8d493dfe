package no.flette.device.index.store;

import java.io.IOException;
import java.util.List;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.StoreDamagedException;
import org.slf4j.LoggerFactory;

/**
 * Opens a device's stores, and replaces a damaged one by an empty one with the rows worth keeping.
 */
public final class DamagedStores {
  /** Reads rows of a damaged store. */
  public interface Salvage {
    List<KeyValueStore.Row> readRows() throws IOException;
  }

  private DamagedStores() {}

  /** Keeps no row of a damaged index, because the recovery journal has them all. */
  public static KeyValueStore openIndexStore(KeyValueStore.Factory stores, String name)
      throws IOException {
    return openStore(stores, name, List::of);
  }

  public static KeyValueStore openStore(KeyValueStore.Factory stores, String name, Salvage salvage)
      throws IOException {
    try {
      return stores.openStore(name);
    } catch (StoreDamagedException damage) {
      LoggerFactory.getLogger(DamagedStores.class).warn("{}; rebuilding it", damage.getMessage());
    }
    List<KeyValueStore.Row> rows = salvage.readRows();
    stores.deleteStore(name);
    KeyValueStore store = stores.openStore(name);
    rows.forEach(row -> store.putValue(row.key(), row.value()));
    store.commitWrites();
    store.syncCommits();
    return store;
  }
}
