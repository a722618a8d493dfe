package no.flette.device.index.merged;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.WireTypes;
import no.flette.grid.log.CommitStore;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.store.KeyValueStore;

/** Implements {@link CommitStore}. Each checkpoint empties the table, so it is scanned whole. */
public record CommitTable(KeyValueStore store, Transactions transactions) implements CommitStore {
  private static final int PAGE_ROW_COUNT = 1024;
  private static final byte[] CHECKPOINT_DOTS_KEY = Table.VERIFICATION.getKey("dots");
  private static final byte[] LOST_DOTS_KEY = Table.VERIFICATION.getKey("lost");
  private static final byte[] CHECKED_KEY = Table.VERIFICATION.getKey("checked");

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
    DotSet recorded = getCheckpointDots();
    if (!recorded.containsAll(dots)) {
      LargeValues.putValue(
          store, CHECKPOINT_DOTS_KEY, WireTypes.toProto(recorded.computeUnion(dots)).toByteArray());
      listKeys(dots).forEach(key -> LargeValues.deleteValue(store, key));
      transactions.markDirty();
    }
  }

  @Override
  public DotSet getCheckpointDots() {
    return readDots(CHECKPOINT_DOTS_KEY);
  }

  @Override
  public DotSet getLostSegmentDots() {
    return readDots(LOST_DOTS_KEY);
  }

  @Override
  public void setLostSegmentDots(DotSet dots) {
    if (!dots.equals(getLostSegmentDots())) {
      LargeValues.putValue(store, LOST_DOTS_KEY, WireTypes.toProto(dots).toByteArray());
      transactions.markDirty();
    }
  }

  private DotSet readDots(byte[] key) {
    byte[] bytes = LargeValues.getValue(store, key);
    return RowCodec.parseRow(() -> WireTypes.fromProto(DotSetProto.parseFrom(bytes)));
  }

  @Override
  public boolean isIndexChecked() {
    return store.getValue(CHECKED_KEY) != null;
  }

  @Override
  public void markIndexChecked() {
    store.putValue(CHECKED_KEY, new byte[0]);
    transactions.markDirty();
  }

  private List<byte[]> listKeys(DotSet dots) {
    Set<Dot> firstDots = new LinkedHashSet<>();
    byte[] startKey = Table.SIGNED_COMMITS.getStartKey();
    while (true) {
      List<KeyValueStore.Row> rows =
          store.scanRows(startKey, Table.SIGNED_COMMITS.getEndKey(), PAGE_ROW_COUNT);
      rows.stream()
          .map(row -> Table.readDot(row.key()))
          .filter(dots::containsDot)
          .forEach(firstDots::add);
      if (rows.size() < PAGE_ROW_COUNT) {
        return firstDots.stream().map(CommitTable::getKey).toList();
      }
      startKey = rows.getLast().key();
    }
  }

  private static byte[] getKey(Dot firstDot) {
    return Table.SIGNED_COMMITS.getKey(firstDot, "");
  }
}
