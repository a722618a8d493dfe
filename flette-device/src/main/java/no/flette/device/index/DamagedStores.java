package no.flette.device.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.platform.store.KeyValueStore;
import no.flette.platform.store.RowChecksums;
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

  /**
   * Keeps the spooled files and unacknowledged commits, which a rebuild could not derive. A spooled
   * file whose row is lost becomes a reported orphan.
   */
  public static KeyValueStore openIndexStore(KeyValueStore.Factory stores, String name)
      throws IOException {
    return openStore(
        stores,
        name,
        () -> {
          List<KeyValueStore.Row> rows = new ArrayList<>();
          for (Table table : List.of(Table.SPOOL, Table.OUTBOX)) {
            rows.addAll(stores.salvageRows(name, table.getStartKey(), table.getEndKey()));
          }
          rows.removeIf(row -> RowChecksums.findPayloadLength(row.key(), row.value()) < 0);
          return rows;
        });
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
