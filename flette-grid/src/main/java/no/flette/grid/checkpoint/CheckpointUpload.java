package no.flette.grid.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CheckpointEntry;
import no.flette.core.ChunkRef;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.Pack;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.pool.GridClock;
import no.flette.grid.pool.ServerPool;
import no.flette.grid.pool.TransferOrder;
import no.flette.grid.transfer.ShareTransfer;
import no.flette.grid.trust.Checkpoints;
import no.flette.grid.trust.FolderPermissions;
import no.flette.grid.trust.Identity;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import org.slf4j.LoggerFactory;

/**
 * Writes one checkpoint, and publishes it only if the stored pages pass the {@link StateVerifier}.
 * At most one pack of pages is in memory.
 */
public final class CheckpointUpload {
  private static final int TARGET_PAGE_BYTES = 256 << 10;
  private static final int PAGE_COUNT_PER_PACK = 4;

  /** The encoding of some pages. The reference pack is empty if no version has content. */
  private record EncodedPages(
      Pack entryPack,
      Pack referencePack,
      List<List<ChunkRef>> entryPages,
      List<List<ChunkRef>> referencePages) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final GridClock gridClock;
  private final Identity identity;
  private final FolderPermissions permissions;
  private final ShareTransfer transfer;
  private final StateVerifier verifier;
  private final CheckpointSource.View view;
  private final CompletableFuture<Void> ownCommits;
  private final FolderKeys keys;
  private final String deviceName;
  private final long startNanos;
  private final List<List<ChunkRef>> entryPages = new ArrayList<>();
  private final List<List<ChunkRef>> referencePages = new ArrayList<>();
  private final CompletableFuture<ParsedCheckpoint> result = new CompletableFuture<>();
  private List<List<CheckpointEntry>> unsentPages = new ArrayList<>();
  private long lastPageBytes;
  private long entryCount;
  private ServerSet holders;

  public CheckpointUpload(
      ServerPool pool,
      Identity identity,
      FolderPermissions permissions,
      ShareTransfer transfer,
      StateVerifier verifier,
      CheckpointSource source)
      throws IOException {
    this.environment = pool.getEnvironment();
    this.gridClock = pool.getGridClock();
    this.scheduler = environment.scheduler();
    this.startNanos = environment.clock().getMonotonicNanos();
    this.identity = identity;
    this.permissions = permissions;
    this.transfer = transfer;
    this.verifier = verifier;
    this.keys = permissions.getKeys();
    this.deviceName = permissions.getDeviceName();
    this.holders = transfer.choosePlacement(ServerSet.EMPTY);
    this.view = source.openView();
    this.ownCommits = source.awaitCommits();
  }

  /** Completes when 10 servers hold the checkpoint. */
  public CompletableFuture<ParsedCheckpoint> startUpload() {
    readSlice();
    return result;
  }

  private void readSlice() {
    try {
      view.readSlice().forEach(this::addEntry);
    } catch (IOException e) {
      failUpload(e);
      return;
    }
    if (view.isExhausted()) {
      view.close();
      scheduler.observeFuture(
          uploadPages().thenCompose(_ -> ownCommits).thenCompose(_ -> publishCheckpoint()),
          this::finishUpload,
          this::failUpload);
    } else if (unsentPages.size() >= PAGE_COUNT_PER_PACK
        && lastPageBytes >= TARGET_PAGE_BYTES / 2) {
      scheduler.observeFuture(uploadPages(), _ -> readSlice(), this::failUpload);
    } else {
      scheduler.executeDeferred(this::readSlice);
    }
  }

  private void addEntry(CheckpointEntry entry) {
    if (unsentPages.isEmpty() || lastPageBytes >= TARGET_PAGE_BYTES) {
      unsentPages.add(new ArrayList<>());
      lastPageBytes = 0;
    }
    unsentPages.getLast().add(entry);
    lastPageBytes += PageCodec.estimateBytes(entry);
    entryCount++;
  }

  private CompletableFuture<Void> uploadPages() {
    List<List<CheckpointEntry>> pages = unsentPages;
    unsentPages = new ArrayList<>();
    return scheduler
        .offloadWork(Lane.BULK, () -> encodePages(pages))
        .thenCompose(encoded -> {
          entryPages.addAll(encoded.entryPages());
          referencePages.addAll(encoded.referencePages());
          return storePack(encoded.entryPack())
              .thenCompose(_ -> storePack(encoded.referencePack()));
        });
  }

  private EncodedPages encodePages(List<List<CheckpointEntry>> pages) throws IOException {
    PackBuilder entryPack = PackBuilder.createForReclamation(environment.random(), keys);
    PackBuilder referencePack =
        PackBuilder.createForReclamation(environment.random(), PageCodec.PUBLIC_KEYS);
    List<List<ChunkRef>> entryChunks = new ArrayList<>();
    List<List<ChunkRef>> referenceChunks = new ArrayList<>();
    for (List<CheckpointEntry> page : pages) {
      byte[] salted = ChunkSalts.insertSalts(PageCodec.encodeEntries(page), environment.random());
      entryChunks.add(entryPack.appendSplit(salted));
      List<PageCodec.ReferenceGroup> groups = PageCodec.listReferences(page);
      if (!groups.isEmpty()) {
        referenceChunks.add(referencePack.appendSplit(PageCodec.encodeReferences(groups)));
      }
    }
    return new EncodedPages(
        entryPack.buildPack(), referencePack.buildPack(), entryChunks, referenceChunks);
  }

  private CompletableFuture<Void> storePack(Pack pack) {
    return pack.getRange().length() == 0
        ? CompletableFuture.completedFuture(null)
        : transfer
            .storePack(TransferOrder.ofMetadata(Lane.BULK), pack, holders)
            .thenAccept(stored -> holders = stored);
  }

  private CompletableFuture<ParsedCheckpoint> publishCheckpoint() {
    ByteString header =
        ParsedCheckpoint.encodeHeader(
            view.getKnowledge(), referencePages, entryPages, view.getLatestDots());
    return signCheckpoint(header, 0, /* isVerified= */ false)
        .thenCompose(verifier::verifyCheckpoint)
        .thenCompose(_ -> gridClock.getOffsetMillis())
        .thenCompose(offset -> signCheckpoint(header, offset, /* isVerified= */ true))
        .thenCompose(checkpoint ->
            transfer
                .writeQuorum(
                    Lane.BULK,
                    holders,
                    attempt ->
                        transfer
                            .createSteps(attempt, Lane.BULK, holders)
                            .putCheckpoint(checkpoint.checkpoint().signed(), header))
                .thenApply(_ -> checkpoint));
  }

  private CompletableFuture<ParsedCheckpoint> signCheckpoint(
      ByteString header, long clockOffsetMillis, boolean isVerified) {
    Checkpoints.Draft draft =
        new Checkpoints.Draft(
            permissions.getFolderId(),
            deviceName,
            environment.clock().getWallMillis() + clockOffsetMillis,
            Hash.computeHash(header.toByteArray()),
            entryCount,
            holders,
            isVerified);
    return scheduler.offloadWork(
        Lane.BULK,
        () ->
            ParsedCheckpoint.parseCheckpoint(Checkpoints.signCheckpoint(identity, draft), header));
  }

  private void finishUpload(ParsedCheckpoint checkpoint) {
    LoggerFactory.getLogger(CheckpointUpload.class)
        .info(
            "folder {}: wrote a checkpoint of {} entries and {} bytes per share in {} ms",
            permissions.getFolderId(),
            entryCount,
            PackRanges.sumLengths(checkpoint.listPageRanges()),
            Duration.ofNanos(environment.clock().getMonotonicNanos() - startNanos).toMillis());
    result.complete(checkpoint);
  }

  private void failUpload(IOException error) {
    view.close();
    result.completeExceptionally(error);
  }
}
