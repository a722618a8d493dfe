package no.flette.device.index.merged;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.LargeValues;
import no.flette.device.index.store.Table;
import no.flette.device.proto.PendingSetProto;
import no.flette.grid.format.WireTypes;
import no.flette.platform.store.KeyValueStore;

/**
 * Stores each distinct set of pending dots once, under its hash. All rows of a segment that arrived
 * early share its missing context, and are not touched again until all of that has arrived. Until
 * then a set keeps its arrived dots, which have no effect.
 */
public final class PendingSets {
  private static final int MAX_CACHED_COUNT = 16;

  private final KeyValueStore store;
  private final SequencedMap<Hash, DotSet> cache = new LinkedHashMap<>();

  public PendingSets(KeyValueStore store) {
    this.store = store;
  }

  Hash computeId(DotSet dots) {
    for (Map.Entry<Hash, DotSet> cached : cache.reversed().entrySet()) {
      if (cached.getValue().equals(dots)) {
        return cached.getKey();
      }
    }
    Hash id = Hash.computeHash(WireTypes.toProto(dots).toByteArray());
    addToCache(id, dots);
    return id;
  }

  public DotSet getDots(Hash id) {
    DotSet dots = cache.get(id);
    if (dots == null) {
      dots = RowCodec.parseRow(() -> WireTypes.fromProto(readSet(id).getDots()));
      addToCache(id, dots);
    }
    return dots;
  }

  /**
   * Records that the pending dots of {@code path} change.
   *
   * @param after empty, or has a dot that {@code knowledge} lacks
   */
  void movePath(String path, DotSet before, DotSet after, DotSet knowledge) {
    if (!before.isEmpty()) {
      Hash id = computeId(before);
      store.deleteKey(Table.PENDING_PATHS.getKey(id, path));
      if (addPathCount(id, -1) == 0) {
        store.deleteKey(getAwaitKey(id, readSet(id)));
        LargeValues.deleteValue(store, Table.PENDING_SETS.getKey(id, ""));
      }
    }
    if (!after.isEmpty()) {
      Hash id = computeId(after);
      if (addPathCount(id, 1) == 1) {
        writeSet(id, after, after.computeDifference(knowledge));
      }
      store.putValue(Table.PENDING_PATHS.getKey(id, path), new byte[0]);
    }
  }

  /**
   * Returns the paths all of whose pending dots are in {@code knowledge}.
   *
   * @param arrived the dots that were just added to {@code knowledge}
   */
  List<String> listReleasedPaths(DotSet arrived, DotSet knowledge) {
    List<String> paths = new ArrayList<>();
    for (DotSet.Interval interval : arrived.listIntervals()) {
      for (KeyValueStore.Row row :
          store.scanRows(
              Table.AWAITED_DOTS.getKey(new Dot(interval.replicaId(), interval.first()), ""),
              Table.AWAITED_DOTS.getKey(new Dot(interval.replicaId(), interval.last() + 1), ""),
              Integer.MAX_VALUE)) {
        Hash id = Hash.readHash(ByteBuffer.wrap(row.value()));
        DotSet dots = getDots(id);
        DotSet missing = dots.computeDifference(knowledge);
        if (missing.isEmpty()) {
          paths.addAll(listPaths(id));
        } else {
          store.deleteKey(row.key());
          writeSet(id, dots, missing);
        }
      }
    }
    return paths;
  }

  /**
   * Returns the set's new number of paths. A scan for a remaining path would pass every deleted row
   * in the store's write buffer, which makes the release of a set quadratic.
   */
  private long addPathCount(Hash id, int delta) {
    return Table.addToCount(store, Table.PENDING_PATH_COUNTS.getKey(id, ""), delta);
  }

  /**
   * Lists the set under one missing dot, whose arrival revisits it. With a pseudorandom interval,
   * the number of revisits is logarithmic for any order of arrival, and sets with the same gaps
   * await different dots.
   */
  private void writeSet(Hash id, DotSet dots, DotSet missing) {
    SplittableRandom random = new SplittableRandom(id.word0() + missing.countDots());
    DotSet.Interval awaited = missing.getInterval(random.nextInt(missing.countIntervals()));
    PendingSetProto set =
        PendingSetProto.newBuilder()
            .setDots(WireTypes.toProto(dots))
            .setAwaitedReplicaId(awaited.replicaId())
            .setAwaitedCounter(awaited.last())
            .build();
    LargeValues.putValue(store, Table.PENDING_SETS.getKey(id, ""), set.toByteArray());
    store.putValue(getAwaitKey(id, set), id.toBytes());
  }

  private PendingSetProto readSet(Hash id) {
    byte[] bytes = LargeValues.getValue(store, Table.PENDING_SETS.getKey(id, ""));
    return RowCodec.parseRow(() -> {
      if (bytes.length == 0) {
        throw new IOException("the pending set " + id + " is missing");
      }
      return PendingSetProto.parseFrom(bytes);
    });
  }

  private List<String> listPaths(Hash id) {
    byte[] prefix = Table.PENDING_PATHS.getKey(id, "");
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    // No UTF-8 text has this byte.
    end[prefix.length] = (byte) 0xff;
    return store.scanRows(prefix, end, Integer.MAX_VALUE).stream()
        .map(row -> Table.readText(row.key(), prefix.length))
        .toList();
  }

  private static byte[] getAwaitKey(Hash id, PendingSetProto set) {
    return Table.AWAITED_DOTS.getKey(
        new Dot(set.getAwaitedReplicaId(), set.getAwaitedCounter()), id.toString());
  }

  private void addToCache(Hash id, DotSet dots) {
    cache.putLast(id, dots);
    if (cache.size() > MAX_CACHED_COUNT) {
      cache.pollFirstEntry();
    }
  }
}
