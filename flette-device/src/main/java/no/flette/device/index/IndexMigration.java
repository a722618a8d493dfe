package no.flette.device.index;

import java.io.IOException;
import no.flette.grid.format.FormatException;
import no.flette.platform.store.KeyValueStore;

/** The format version of the folder index, and the migration from earlier ones. */
final class IndexMigration {
  static final int FORMAT_VERSION = 9;

  private static final int FIRST_RELEASED_VERSION = 7;

  private IndexMigration() {}

  /**
   * Accepts an index of {@code storedVersion}. Versions 8 and 9 only add tables and optional
   * fields, so every earlier row is valid. The first transaction stores the new version with its
   * rows.
   */
  static void migrateIndex(int storedVersion, KeyValueStore store, Transactions transactions)
      throws IOException {
    if (storedVersion < FIRST_RELEASED_VERSION || storedVersion > FORMAT_VERSION) {
      FormatException.checkVersion("the folder index", storedVersion, FORMAT_VERSION);
    } else if (storedVersion == FIRST_RELEASED_VERSION) {
      // Version 7 kept no deletes.
      DeleteTable.writeUnreadDots(store, new KnowledgeTable(store, transactions).getKnowledge());
    }
  }
}
