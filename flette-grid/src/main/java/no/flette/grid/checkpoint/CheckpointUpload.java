package no.flette.grid.checkpoint;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Hash;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.pool.GridClock;
import no.flette.grid.pool.ServerPool;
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
 */
public final class CheckpointUpload {

  private final Environment environment;
  private final Scheduler scheduler;
  private final GridClock gridClock;
  private final Identity identity;
  private final FolderPermissions permissions;
  private final PageUpload pages;
  private final StateVerifier verifier;
  private final CheckpointSource.View view;
  private final CompletableFuture<Void> ownCommits;
  private final String deviceName;
  private final long startNanos;
  private final CompletableFuture<ParsedCheckpoint> result = new CompletableFuture<>();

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
    this.verifier = verifier;
    this.deviceName = permissions.getDeviceName();
    this.pages = new PageUpload(environment, transfer, PackBuilder::createForReclamation);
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
      view.readSlice().forEach(pages::addEntry);
    } catch (IOException e) {
      failUpload(e);
      return;
    }
    if (view.isExhausted()) {
      view.close();
      scheduler.observeFuture(
          pages.uploadPages().thenCompose(_ -> ownCommits).thenCompose(_ -> publishCheckpoint()),
          this::finishUpload,
          this::failUpload);
    } else if (pages.isPackFull()) {
      scheduler.observeFuture(pages.uploadPages(), _ -> readSlice(), this::failUpload);
    } else {
      scheduler.executeDeferred(this::readSlice);
    }
  }

  private CompletableFuture<ParsedCheckpoint> publishCheckpoint() {
    ByteString header = pages.encodeHeader(view.getKnowledge(), view.getLatestDots());
    return signCheckpoint(header, 0, /* isVerified= */ false)
        .thenCompose(verifier::verifyCheckpoint)
        .thenCompose(_ -> gridClock.getOffsetMillis())
        .thenCompose(offset -> signCheckpoint(header, offset, /* isVerified= */ true))
        .thenCompose(checkpoint ->
            pages.putCheckpoint(checkpoint.checkpoint(), header).thenApply(_ -> checkpoint));
  }

  private CompletableFuture<ParsedCheckpoint> signCheckpoint(
      ByteString header, long clockOffsetMillis, boolean isVerified) {
    Checkpoints.Draft draft =
        new Checkpoints.Draft(
            permissions.getFolderId(),
            deviceName,
            environment.clock().getWallMillis() + clockOffsetMillis,
            Hash.computeHash(header.toByteArray()),
            pages.getEntryCount(),
            pages.getHolders(),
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
            pages.getEntryCount(),
            PackRanges.sumLengths(checkpoint.listPageRanges()),
            Duration.ofNanos(environment.clock().getMonotonicNanos() - startNanos).toMillis());
    result.complete(checkpoint);
  }

  private void failUpload(IOException error) {
    view.close();
    result.completeExceptionally(error);
  }
}
