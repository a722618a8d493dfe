package no.flette.grid.transfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.ChunkRef;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.format.BaseVector;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.BaseVectorProto;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.slf4j.LoggerFactory;

/**
 * The base vectors of one folder that this device has read or written. Writers prefer the largest,
 * so all devices converge on one, whoever wrote it. That one is kept across restarts.
 */
public final class BaseVectors {
  private static final int MAX_CACHED_COUNT = 8;

  private final Scheduler scheduler;
  private final ShareTransfer transfer;
  private final SequencedMap<List<ChunkRef>, BaseVector> cache = new LinkedHashMap<>();
  private final Map<List<ChunkRef>, CompletableFuture<BaseVector>> reads = new LinkedHashMap<>();
  private BaseVector preferred = BaseVector.NONE;
  private Consumer<ByteString> onPreferred = _ -> {};

  BaseVectors(Scheduler scheduler, ShareTransfer transfer) {
    this.scheduler = scheduler;
    this.transfer = transfer;
  }

  /**
   * Restores the preferred vector from {@code savedBytes}, and passes later ones to {@code saver}.
   */
  public void attachStorage(ByteString savedBytes, Consumer<ByteString> saver) {
    try {
      BaseVectorProto proto = BaseVectorProto.parseFrom(savedBytes);
      addVector(
          new BaseVector(
              WireTypes.fromChunkProtos(proto.getChunksList()),
              WireTypes.fromProto(proto.getDots())));
    } catch (IOException e) {
      LoggerFactory.getLogger(BaseVectors.class)
          .warn("ignoring the saved base vector: {}", e.getMessage());
    }
    onPreferred = saver;
  }

  /** Returns the vectors that a new segment may refer to, best first. */
  public List<BaseVector> listCandidates() {
    return Stream.concat(
            Stream.of(BaseVector.NONE, preferred), cache.sequencedValues().reversed().stream())
        .toList();
  }

  public CompletableFuture<BaseVector> loadVector(
      Lane lane, List<ChunkRef> chunks, ServerSet holders) {
    BaseVector cached = chunks.equals(preferred.chunks()) ? preferred : cache.get(chunks);
    if (chunks.isEmpty() || cached != null) {
      return CompletableFuture.completedFuture(Objects.requireNonNullElse(cached, BaseVector.NONE));
    }
    CompletableFuture<BaseVector> read = reads.get(chunks);
    if (read == null) {
      read =
          transfer
              .readConcatenation(lane, chunks, holders)
              .thenCompose(bytes ->
                  scheduler.offloadWork(
                      lane,
                      () -> new BaseVector(chunks, BaseVector.decodeDots(bytes.toByteArray()))));
      reads.put(chunks, read);
      scheduler.observeFuture(
          read,
          vector -> {
            reads.remove(chunks);
            addVector(vector);
          },
          _ -> reads.remove(chunks));
    }
    return read;
  }

  /** Adds a vector that 10 servers have held. */
  public void addVector(BaseVector vector) {
    if (vector.chunks().isEmpty() || vector.chunks().equals(preferred.chunks())) {
      return;
    }
    cache.putLast(vector.chunks(), vector);
    if (cache.size() > MAX_CACHED_COUNT) {
      cache.pollFirstEntry();
    }
    if (vector.dots().countDots() > preferred.dots().countDots()) {
      setPreferred(vector);
    }
  }

  /** Stops offering the vectors in the packs of {@code lost}, which a server could not rebuild. */
  void removeLostVectors(List<PackRange> lost) {
    Predicate<BaseVector> isLost =
        vector ->
            !PackRanges.subtractRanges(vector.listRanges(), lost)
                .equals(PackRanges.coalesceRanges(vector.listRanges()));
    cache.values().removeIf(isLost);
    if (isLost.test(preferred)) {
      setPreferred(BaseVector.NONE);
    }
  }

  private void setPreferred(BaseVector vector) {
    preferred = vector;
    onPreferred.accept(
        BaseVectorProto.newBuilder()
            .addAllChunks(WireTypes.toChunkProtos(vector.chunks()))
            .setDots(WireTypes.toProto(vector.dots()))
            .build()
            .toByteString());
  }
}
