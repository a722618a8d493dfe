package no.flette.device.index;

import java.io.IOException;
import no.flette.grid.format.FormatException;
import no.flette.platform.store.KeyValueStore;

/** The format version of the folder index, and the migration from that of release 0.1.0. */
final class IndexMigration {
  static final int FORMAT_VERSION = 8;

  private static final int RELEASED_VERSION = 7;

  private IndexMigration() {}

  /**
   * Accepts an index of {@code storedVersion}. Version 8 only adds tables and optional fields, so
   * every row of version 7 is valid. The first transaction stores the new version with its rows.
   */
  static void migrateIndex(int storedVersion, KeyValueStore store, Transactions transactions)
      throws IOException {
    if (storedVersion != RELEASED_VERSION) {
      FormatException.checkVersion("the folder index", storedVersion, FORMAT_VERSION);
    } else {
      // Version 7 kept no deletes.
      DeleteTable.writeUnreadDots(store, new KnowledgeTable(store, transactions).getKnowledge());
    }
  }
}
