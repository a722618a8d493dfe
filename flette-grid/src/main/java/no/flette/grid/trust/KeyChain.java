package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.NavigableMap;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.MissingKeyException;

/** The keys of one folder by epoch. */
record KeyChain(FolderId folder, NavigableMap<Integer, ByteString> keys) implements FolderKeys {
  @Override
  public int getCurrentEpoch() {
    return keys.lastKey();
  }

  @Override
  public byte[] getKey(int epoch) throws IOException {
    ByteString key = keys.get(epoch);
    if (key == null) {
      throw new MissingKeyException(
          "this device has no key for epoch " + epoch + " of folder " + folder);
    }
    return key.toByteArray();
  }

  @Override
  public String toString() {
    return "KeyChain[folder=" + folder + ", epochs=" + keys.keySet() + "]";
  }
}
