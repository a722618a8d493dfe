package no.flette.grid.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import no.flette.core.ChunkRef;
import no.flette.core.PackRange;
import no.flette.core.ServerSet;
import no.flette.core.SharedBudget;
import no.flette.grid.FolderId;
import no.flette.grid.coding.ContentChunker;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.content.ChunkStore;
import no.flette.grid.content.MissingRangesException;
import no.flette.grid.content.PackUpload;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.placement.Placement;
import no.flette.grid.pool.AttemptGroup.Attempt;
import no.flette.grid.pool.Direction;
import no.flette.grid.pool.GridServer;
import no.flette.grid.pool.QuorumWrite;
import no.flette.grid.pool.ServerHealth;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.pool.TransferScheduler;
import no.flette.grid.proto.Share;
import no.flette.grid.trust.FolderPermissions;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** Places, stores and reads the shares of one folder. Confined to the event loop. */
public final class ShareTransfer implements ChunkStore {
  // Batches of one placement group can be sealed together, so groups change rarely.
  private static final Duration GROUP_DURATION = Duration.ofMinutes(1);
  private static final long MAX_GROUP_SHARE_BYTES = 256L << 20;
  private static final long MIN_GROUP_SHARE_BYTES = 1 << 20;

  /** A group also ends at this fraction of a disk, so that small disks fill and level evenly. */
  private static final int GROUP_COUNT_PER_DISK = 256;

  private static final int MIN_FAST_WINDOW_BYTES = 4 * PackUpload.MAX_DEFERRED_SHARE_BYTES;
  private static final int SLOW_LINK_DEFERRED_SHARE_BYTES = 32 << 10;

  private static final Duration CONNECTION_POLL_INTERVAL = Duration.ofMillis(50);

  private final ServerPool pool;
  private final Environment environment;
  private final FolderPermissions permissions;
  private final FolderId folderId;
  private final BaseVectors baseVectors;
  private final SharedBudget backlogBudget;
  private final AnnouncedShares announcedShares = new AnnouncedShares();
  private int group;
  private long groupEndNanos = Long.MIN_VALUE;
  private long groupShareBytes;

  public ShareTransfer(ServerPool pool, FolderPermissions permissions, SharedBudget backlogBudget) {
    this.pool = pool;
    this.backlogBudget = backlogBudget;
    this.environment = pool.getEnvironment();
    this.permissions = permissions;
    this.folderId = permissions.getFolderId();
    this.baseVectors = new BaseVectors(environment.scheduler(), this);
  }

  @Override
  public FolderKeys getKeys() throws IOException {
    return permissions.getKeys();
  }

  public SharedBudget getBacklogBudget() {
    return backlogBudget;
  }

  /** Returns why nothing can be written now, if there is a reason. */
  public Optional<String> findWriteProblem() {
    return permissions.findWriteProblem().or(pool::findQuorumProblem);
  }

  @Override
  public ServerSet choosePlacement(ServerSet preferred) throws IOException {
    Optional<String> problem = findWriteProblem();
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }

    ServerSet placement = selectHolders(preferred);
    if (!preferred.numbers().isEmpty()) {
      return placement;
    }
    // The servers would move new shares of a moved holder set too.
    ServerSet holders =
        resolveHolders(placement)
            .getNow(pool.getLayout().getHolders(new HolderSet(folderId, placement)));
    return holders.equals(placement) ? placement : selectHolders(holders);
  }

  @Override
  public CompletableFuture<ServerSet> resolveHolders(ServerSet listed) {
    return pool.getLayout().resolveHolders(new HolderSet(folderId, listed));
  }

  @Override
  public CompletableFuture<ServerSet> storePack(
      TransferOrder order, Pack pack, ServerSet placement) {
    Lane lane = order.getLane();

    // An unanswered attempt outlives the write and its permit, so it must not retain the pack.
    AtomicReference<@Nullable Function<Integer, CompletableFuture<List<Share>>>> shares =
        new AtomicReference<>(encodeShares(lane, List.of(pack), placement));
    List<Integer> triedNumbers = new ArrayList<>();
    CompletableFuture<ServerSet> write =
        writeIfPossible(
            lane,
            placement,
            attempt -> {
              triedNumbers.add(attempt.getServer().getNumber());
              return Objects.requireNonNull(shares.get())
                  .apply(attempt.getServer().getNumber())
                  .thenCompose(packShares ->
                      createSteps(attempt, lane, placement).putShare(packShares.getFirst(), order));
            });
    return write
        .whenComplete((_, _) -> shares.set(null))
        .thenApply(holders -> {
          // Otherwise a worker or a connection may still be reading the pack or one of its shares.
          if (holders.equals(placement) && holders.numbers().containsAll(triedNumbers)) {
            pack.releaseBuffers();
          }
          return holders;
        });
  }

  /** On a slow link, a large Prepare would delay every later save in the folder. */
  @Override
  public int getMaxDeferredShareBytes(ServerSet placement) {
    TransferScheduler uploads = pool.getScheduler(Direction.UPLOAD);
    boolean isRemote =
        placement.numbers().stream().map(pool::getServer).allMatch(GridServer::isRemote);
    boolean isSlow =
        (isRemote || uploads.isMeasured()) && uploads.getWindowBytes() < MIN_FAST_WINDOW_BYTES;
    return isSlow ? SLOW_LINK_DEFERRED_SHARE_BYTES : PackUpload.MAX_DEFERRED_SHARE_BYTES;
  }

  @Override
  public int getUnitBytes(Direction direction) {
    return pool.getScheduler(direction).getUnitBytes();
  }

  @Override
  public boolean isSaturated(Direction direction) {
    TransferScheduler scheduler = pool.getScheduler(direction);
    return scheduler.isSaturated() && 2 * scheduler.getWindowBytes() < ContentChunker.BLOCK_BYTES;
  }

  @Override
  public CompletableFuture<Void> awaitServers(ServerSet servers) {
    if (!pool.isConnecting() || pool.listWritableNumbers().containsAll(servers.numbers())) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    environment.scheduler().scheduleTask(CONNECTION_POLL_INTERVAL, () -> delay.complete(null));
    return delay.thenCompose(_ -> awaitServers(servers));
  }

  @Override
  public CompletableFuture<ServerSet> ensureRanges(
      Lane lane, List<PackRange> ranges, ServerSet placement) {
    List<PackRange> coalesced = PackRanges.coalesceRanges(ranges);
    // A server that fails later for another reason must not hide that ranges are lost.
    List<MissingRangesException> losses = new ArrayList<>();
    return writeIfPossible(
            lane,
            placement,
            attempt ->
                createSteps(attempt, lane, placement)
                    .ensureRanges(coalesced)
                    .whenComplete((_, error) ->
                        Errors.findCause(error, MissingRangesException.class)
                            .ifPresent(losses::add)))
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(losses.isEmpty() ? error : losses.getFirst()));
  }

  @Override
  public List<CompletableFuture<byte[]>> readChunks(TransferOrder order, List<ChunkRead> reads) {
    FolderKeys keys;
    try {
      keys = getKeys();
    } catch (IOException e) {
      return reads.stream().map(_ -> CompletableFuture.<byte[]>failedFuture(e)).toList();
    }
    return fetchChunks(order, keys, reads);
  }

  /** Returns the concatenated plaintext of {@code chunks} of a checkpoint's reference page. */
  public CompletableFuture<ByteString> readPublicChunks(List<ChunkRef> chunks, ServerSet holders) {
    List<ChunkRead> reads = chunks.stream().map(chunk -> new ChunkRead(chunk, holders)).toList();
    return concatenateChunks(
        fetchChunks(TransferOrder.ofMetadata(Lane.BULK), PageCodec.PUBLIC_KEYS, reads).iterator(),
        chunks.size());
  }

  private List<CompletableFuture<byte[]>> fetchChunks(
      TransferOrder order, FolderKeys keys, List<ChunkRead> reads) {
    return new FetchPlanner(pool, folderId, keys, order).fetchChunks(reads, announcedShares);
  }

  /** Returns the concatenated plaintext of {@code chunks}. */
  public CompletableFuture<ByteString> readConcatenation(
      Lane lane, List<ChunkRef> chunks, ServerSet holders) {
    List<ChunkRead> reads = chunks.stream().map(chunk -> new ChunkRead(chunk, holders)).toList();
    return concatenateChunks(
        readChunks(TransferOrder.ofMetadata(lane), reads).iterator(), chunks.size());
  }

  /** Returns the concatenation of the next {@code count} of {@code reads}. */
  public static CompletableFuture<ByteString> concatenateChunks(
      Iterator<CompletableFuture<byte[]>> reads, int count) {
    CompletableFuture<ByteString> result = CompletableFuture.completedFuture(ByteString.EMPTY);
    for (int index = 0; index < count; index++) {
      result =
          result.thenCombine(
              reads.next(),
              (prefix, chunk) -> prefix.concat(UnsafeByteOperations.unsafeWrap(chunk)));
    }
    return result;
  }

  public AnnouncedShares getAnnouncedShares() {
    return announcedShares;
  }

  public BaseVectors getBaseVectors() {
    return baseVectors;
  }

  /** Runs {@code action} until it has succeeded on 10 servers, preferring {@code placement}. */
  public CompletableFuture<ServerSet> writeQuorum(
      Lane lane, ServerSet placement, QuorumWrite.Action action) {
    return QuorumWrite.startWrite(pool, lane, () -> rankForWriting(placement), action);
  }

  public HolderSteps createSteps(Attempt attempt, Lane lane, ServerSet sources) {
    return new HolderSteps(attempt, folderId, lane, sources, baseVectors::removeLostVectors);
  }

  /**
   * Returns a function from a server number to that server's shares of {@code packs}. The shares of
   * {@code placement} are computed in one pass now, and those of a substitute on demand.
   */
  public Function<Integer, CompletableFuture<List<Share>>> encodeShares(
      Lane lane, List<Pack> packs, ServerSet placement) {
    long byteCount =
        ReedSolomon.FRAGMENT_COUNT
            * packs.stream().mapToLong(pack -> pack.getRange().length()).sum();
    groupShareBytes += byteCount / ReedSolomon.FRAGMENT_COUNT;
    CompletableFuture<List<List<Share>>> planned =
        environment
            .scheduler()
            .runComputation(lane, byteCount, () -> createShares(packs, placement.numbers()));
    return number -> {
      int index = placement.numbers().indexOf(number);
      return index >= 0
          ? planned.thenApply(shares -> shares.get(index))
          : environment
              .scheduler()
              .offloadWork(lane, () -> createShares(packs, List.of(number)).getFirst());
    };
  }

  /** Returns, for each of {@code serverNumbers} in order, that server's share of each pack. */
  private static List<List<Share>> createShares(List<Pack> packs, List<Integer> serverNumbers) {
    List<List<Share>> sharesByServer = new ArrayList<>();
    serverNumbers.forEach(_ -> sharesByServer.add(new ArrayList<>(packs.size())));
    for (Pack pack : packs) {
      List<byte[]> encoded = pack.encodeShares(serverNumbers);
      for (int index = 0; index < encoded.size(); index++) {
        ByteString data =
            UnsafeByteOperations.unsafeWrap(encoded.get(index), 0, pack.getRange().length());
        sharesByServer.get(index).add(ShareMessages.createShare(pack.getRange(), data));
      }
    }
    return sharesByServer;
  }

  private CompletableFuture<ServerSet> writeIfPossible(
      Lane lane, ServerSet placement, QuorumWrite.Action action) {
    return findWriteProblem()
        .map(problem -> CompletableFuture.<ServerSet>failedFuture(new IOException(problem)))
        .orElseGet(() -> writeQuorum(lane, placement, action));
  }

  private ServerSet selectHolders(ServerSet preferred) {
    return new ServerSet(
        pool.selectHolders(rankForWriting(preferred).stream().map(GridServer::getNumber).toList()));
  }

  private List<GridServer> rankForWriting(ServerSet preferred) {
    long maxShareBytes =
        Math.clamp(
            pool.getLayout().getMedianCapacityBytes() / GROUP_COUNT_PER_DISK,
            MIN_GROUP_SHARE_BYTES,
            MAX_GROUP_SHARE_BYTES);
    long nowNanos = environment.clock().getMonotonicNanos();
    if (nowNanos >= groupEndNanos || groupShareBytes >= maxShareBytes) {
      group = environment.random().nextInt(Placement.GROUP_COUNT);
      groupEndNanos = nowNanos + GROUP_DURATION.toNanos();
      groupShareBytes = 0;
    }
    return pool.getLayout().orderWritableServers(folderId, group).stream()
        .map(pool::getServer)
        .sorted(Comparator.comparingInt(server -> computeWriteRank(server, preferred, nowNanos)))
        .toList();
  }

  /** A slow preferred server is still tried first, because a substitute must replicate its data. */
  private static int computeWriteRank(GridServer server, ServerSet preferred, long nowNanos) {
    ServerHealth health = server.getHealth();
    if (health.isUnresponsive(nowNanos) || health.isDiskFull(nowNanos)) {
      return 3;
    }
    if (preferred.numbers().contains(server.getNumber())) {
      return 0;
    }
    return health.isSlow(nowNanos) ? 2 : 1;
  }
}
