package no.flette.device.index;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.store.KeyValueStore;

/** The merged dots of a folder, and the base vector that segments encode theirs against. */
public final class KnowledgeTable {
  private final KeyValueStore store;
  private final Transactions transactions;
  private DotSet knowledge;

  KnowledgeTable(KeyValueStore store, Transactions transactions) throws IOException {
    this.store = store;
    this.transactions = transactions;
    List<DotSet.Interval> intervals = new ArrayList<>();
    for (KeyValueStore.Row row : Table.KNOWLEDGE.scanAll(store)) {
      intervals.addAll(WireTypes.fromProto(DotSetProto.parseFrom(row.value())).listIntervals());
    }
    knowledge = DotSet.ofIntervals(intervals);
  }

  public ByteString getBaseVector() {
    return ByteString.copyFrom(LargeValues.getValue(store, Table.BASE_VECTOR.getStartKey()));
  }

  public void setBaseVector(ByteString bytes) {
    LargeValues.putValue(store, Table.BASE_VECTOR.getStartKey(), bytes.toByteArray());
    transactions.markDirty();
  }

  DotSet getKnowledge() {
    return knowledge;
  }

  /**
   * Stores {@code advanced}, which differs from the knowledge only in the replicas of {@code
   * arrived}.
   */
  void advanceKnowledge(DotSet advanced, DotSet arrived) {
    knowledge = advanced;
    for (DotSet.Interval interval : arrived.listIntervals()) {
      store.putValue(
          Table.KNOWLEDGE.getKey(interval.replicaId()),
          WireTypes.toProto(knowledge.restrictTo(interval.replicaId())).toByteArray());
    }
  }

  /** Call after the rows were deleted. */
  void clearCache() {
    knowledge = DotSet.EMPTY;
  }
}
