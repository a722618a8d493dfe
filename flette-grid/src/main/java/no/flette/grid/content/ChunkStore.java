package no.flette.grid.content;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.ChunkRef;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.TransferOrder;
import no.flette.platform.Lane;

/**
 * The operations on one folder's packs that file transfers consist of. Confined to the event loop.
 * The caller bounds the bytes in flight.
 */
public interface ChunkStore {
  /** A chunk and the servers that probably hold it. */
  record ChunkRead(ChunkRef chunk, ServerSet holders) {}

  /** Returns the folder's keys, or throws if this device has no access. */
  FolderKeys getKeys() throws IOException;

  /** Returns 10 usable servers, as many as possible from {@code preferred}, or throws. */
  ServerSet choosePlacement(ServerSet preferred) throws IOException;

  /** Returns the servers that now hold what was stored on {@code listed}. Never fails. */
  CompletableFuture<ServerSet> resolveHolders(ServerSet listed);

  /** Completes when {@code servers} are reachable, or are no longer expected to connect. */
  CompletableFuture<Void> awaitServers(ServerSet servers);

  /** Returns the plaintext size of a pack or a write, which a slow link makes less than a block. */
  int getUnitBytes(Direction direction);

  /** Returns whether requests wait for a link that one block fills. */
  boolean isSaturated(Direction direction);

  /** Returns the largest share that may be sent to {@code placement} inside a Prepare request. */
  int getMaxDeferredShareBytes(ServerSet placement);

  /**
   * Stores {@code pack} on {@code placement} or substitutes, and returns the 10 holders. May call
   * {@link Pack#releaseBuffers}.
   */
  CompletableFuture<ServerSet> storePack(TransferOrder order, Pack pack, ServerSet placement);

  /**
   * Makes {@code placement} or substitutes hold {@code ranges} without sending content, and returns
   * the 10 holders.
   */
  CompletableFuture<ServerSet> ensureRanges(Lane lane, List<PackRange> ranges, ServerSet placement);

  /** Returns the verified plaintext of each chunk, one future per read. */
  List<CompletableFuture<byte[]>> readChunks(TransferOrder order, List<ChunkRead> reads);
}
