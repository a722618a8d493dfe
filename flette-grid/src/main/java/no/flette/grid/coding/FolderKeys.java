package no.flette.grid.coding;

import java.io.IOException;

/** The 256-bit keys of one folder, one per epoch from 0. Thread-safe. */
public interface FolderKeys {
  /** Returns the epoch whose key encrypts new data. */
  int getCurrentEpoch();

  /**
   * Returns the key of {@code epoch}.
   *
   * @throws IOException if this device has not received that key
   */
  byte[] getKey(int epoch) throws IOException;
}
