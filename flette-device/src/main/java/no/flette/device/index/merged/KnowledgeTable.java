package no.flette.device.index.merged;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.LatestDot;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;
import no.flette.platform.store.KeyValueStore;

/** The merged dots of a folder, and the base vector that segments encode theirs against. */
public final class KnowledgeTable {
  private final KeyValueStore store;
  private final Transactions transactions;
  private DotSet knowledge;

  public KnowledgeTable(KeyValueStore store, Transactions transactions) throws IOException {
    this.store = store;
    this.transactions = transactions;
    knowledge = decodeKnowledge(Table.KNOWLEDGE.scanAll(store));
  }

  public static DotSet decodeKnowledge(List<KeyValueStore.Row> rows) throws IOException {
    List<DotSet.Interval> intervals = new ArrayList<>();
    for (KeyValueStore.Row row : rows) {
      intervals.addAll(WireTypes.fromProto(DotSetProto.parseFrom(row.value())).listIntervals());
    }
    return DotSet.ofIntervals(intervals);
  }

  public ByteString getBaseVector() {
    return ByteString.copyFrom(LargeValues.getValue(store, Table.BASE_VECTOR.getStartKey()));
  }

  public void setBaseVector(ByteString bytes) {
    LargeValues.putValue(store, Table.BASE_VECTOR.getStartKey(), bytes.toByteArray());
    transactions.markDirty();
  }

  /** Takes the latest dots of a checkpoint that is about to be merged, as far as they are new. */
  public void addLatestDots(Map<String, LatestDot> dotsByDevice) {
    dotsByDevice.forEach((device, latest) -> {
      if (!knowledge.containsDot(latest.dot())) {
        putLatestDot(device, latest);
      }
    });
  }

  /** Gives a time to the latest dots that no checkpoint has had yet. */
  public void timestampLatestDots(long wallMillis) {
    getLatestDots()
        .forEach((device, latest) -> {
          if (latest.checkpointMillis() == 0) {
            putLatestDot(device, new LatestDot(latest.dot(), wallMillis));
          }
        });
  }

  void putLatestDot(String device, LatestDot latest) {
    store.putValue(
        Table.LATEST_DOTS.getKey(device),
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(latest.dot().replicaId())
            .putLong(latest.dot().counter())
            .putLong(latest.checkpointMillis())
            .array());
    transactions.markDirty();
  }

  /** Omits the dots of a checkpoint whose merge has failed. */
  public Map<String, LatestDot> getLatestDots() {
    return getLatestDots(knowledge);
  }

  /** Returns the latest dots that are in {@code vector}. */
  public Map<String, LatestDot> getLatestDots(DotSet vector) {
    Map<String, LatestDot> dotsByDevice = new TreeMap<>();
    for (KeyValueStore.Row row : Table.LATEST_DOTS.scanAll(store)) {
      ByteBuffer value = ByteBuffer.wrap(row.value());
      Dot dot = new Dot(value.getLong(), value.getLong());
      if (vector.containsDot(dot)) {
        dotsByDevice.put(Table.readText(row.key(), 1), new LatestDot(dot, value.getLong()));
      }
    }
    return dotsByDevice;
  }

  public DotSet getKnowledge() {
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
  public void clearCache() {
    knowledge = DotSet.EMPTY;
  }
}
