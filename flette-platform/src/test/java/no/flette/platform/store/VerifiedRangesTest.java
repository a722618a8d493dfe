package no.flette.platform.store;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract on a device's store, whose reads go through {@link VerifiedRanges}. */
class VerifiedRangesTest extends KeyValueStoreContract {
  @TempDir Path directory;

  @Override
  protected KeyValueStore.Factory getFactory() {
    return SqliteStore.createCompactingFactory(directory);
  }
}
