package no.flette.device.index;

import com.google.protobuf.ByteString;
import java.util.List;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.grid.log.CommitStore;
import no.flette.platform.store.KeyValueStore;

/** Implements {@link CommitStore}. Each checkpoint empties the table, so it is scanned whole. */
record CommitTable(KeyValueStore store, Transactions transactions) implements CommitStore {
  @Override
  public void saveCommit(Dot firstDot, ByteString signedCommit) {
    LargeValues.putValue(store, getKey(firstDot), signedCommit.toByteArray());
    transactions.markDirty();
  }

  @Override
  public List<ByteString> listCommits(DotSet dots) {
    return listKeys(dots).stream()
        .map(key -> ByteString.copyFrom(LargeValues.getValue(store, key)))
        .toList();
  }

  @Override
  public void deleteCommits(DotSet dots) {
    for (byte[] key : listKeys(dots)) {
      LargeValues.deleteValue(store, key);
      transactions.markDirty();
    }
  }

  private List<byte[]> listKeys(DotSet dots) {
    return Table.SIGNED_COMMITS.scanAll(store).stream()
        .map(row -> Table.readDot(row.key()))
        .filter(dots::containsDot)
        .distinct()
        .map(CommitTable::getKey)
        .toList();
  }

  private static byte[] getKey(Dot firstDot) {
    return Table.SIGNED_COMMITS.getKey(firstDot, "");
  }
}
