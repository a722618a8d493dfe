package no.flette.grid.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.BackupBlock;
import no.flette.grid.proto.BackupCheckpoint;
import no.flette.grid.proto.BackupMilestone;
import no.flette.grid.proto.BackupRun;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.grid.proto.VolumeContents;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileOperations;

/**
 * Appends volumes to a backup. Each is durable before the next one is written, so an entry never
 * outlives the chunks that were added before it. The catalog learns of the additions, but cannot
 * read them until it is loaded again.
 */
final class VolumeWriter {
  private static final int MAX_VOLUME_CHUNK_COUNT = 1 << 16;

  /** The index of this many chunks takes about 2.5 GB of heap. */
  private static final int MAX_CHUNK_COUNT = 50_000_000;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final BackupCatalog catalog;
  private final int volumeBytes;
  private final VolumeContents.Builder contents = VolumeContents.newBuilder();
  private ByteString frames = ByteString.EMPTY;
  private CompletableFuture<Void> lastWrite = completedFuture(null);
  private CompletableFuture<Void> previousWrite = lastWrite;
  private long addedByteCount;

  VolumeWriter(Environment environment, BackupCatalog catalog, int volumeBytes) {
    this.scheduler = environment.scheduler();
    this.random = environment.random();
    this.catalog = catalog;
    this.volumeBytes = volumeBytes;
    contents.setNumber(catalog.getNextVolumeNumber());
  }

  /** Registers the folder, and writes the summaries that its volumes lack. */
  CompletableFuture<Void> startRun() {
    return Workers.runAction(
        scheduler,
        Lane.BULK,
        () -> {
          BackupCatalog.registerFolder(catalog.directory, catalog.folderId);
          for (VolumeContents summary : catalog.missingSummaries) {
            writeSummary(summary);
          }
        });
  }

  long getAddedByteCount() {
    return addedByteCount;
  }

  /** Returns whether a write has failed. All later ones then fail too. */
  boolean hasFailed() {
    return lastWrite.isCompletedExceptionally();
  }

  /** Returns a future that has the failure of a write, if there was one. */
  CompletableFuture<Void> checkWrites() {
    return hasFailed() ? lastWrite : completedFuture(null);
  }

  /** Returns the references of the new copies. Waits while two volumes are not written yet. */
  CompletableFuture<List<ChunkRef>> addChunks(Map<Hash, byte[]> plaintexts) {
    if (plaintexts.isEmpty()) {
      return completedFuture(List.of());
    }
    return scheduler
        .offloadWork(Lane.BULK, () -> VolumeCodec.encryptChunks(plaintexts, catalog.keys, random))
        .thenCompose(added -> appendFrames(added).thenApply(_ -> added.chunks()));
  }

  /** Stores {@code bytes} of any length, and returns their chunks in order. */
  CompletableFuture<List<ChunkRef>> addBytes(ByteString bytes) {
    List<CompletableFuture<ChunkRef>> chunks = new ArrayList<>();
    for (int start = 0; start < bytes.size(); start += Content.MAX_CHUNK_BYTES) {
      int end = Math.min(bytes.size(), start + Content.MAX_CHUNK_BYTES);
      byte[] part = bytes.substring(start, end).toByteArray();
      chunks.add(addChunks(Map.of(Hash.computeHash(part), part)).thenApply(List::getFirst));
    }
    return Futures.collectResults(chunks);
  }

  void addBlock(BackupCatalog.Block block) {
    catalog.blocks.add(block);
    contents.addBlocks(
        BackupBlock.newBuilder()
            .addAllCommits(WireTypes.toChunkProtos(block.chunks()))
            .setDots(WireTypes.toProto(block.dots()))
            .setIncompleteDots(WireTypes.toProto(block.incompleteDots())));
  }

  void addBase(BackupCatalog.Base base) {
    catalog.bases.add(base);
    contents.addBases(encodeBase(base));
  }

  void addMilestone(BackupCatalog.Base pages, MilestoneLabel label) {
    contents.addMilestones(
        BackupMilestone.newBuilder().setPages(encodeBase(pages)).setLabel(label));
  }

  private static BackupCheckpoint.Builder encodeBase(BackupCatalog.Base base) {
    return BackupCheckpoint.newBuilder()
        .setCheckpoint(base.checkpoint().signed())
        .addAllHeader(WireTypes.toChunkProtos(base.header()))
        .setVector(WireTypes.toProto(base.vector()))
        .setIsComplete(base.isComplete());
  }

  /** Completes when {@code run} and everything before it are durable. */
  CompletableFuture<Void> finishRun(BackupRun run) {
    contents.setRun(run);
    writeVolume();
    return lastWrite;
  }

  private CompletableFuture<Void> appendFrames(VolumeCodec.Frames added) {
    catalog.addChunks(contents.getNumber(), 0, added.chunks());
    contents.addAllChunks(WireTypes.toChunkProtos(added.chunks()));
    frames = frames.concat(added.bytes());
    addedByteCount += added.bytes().size();
    if (frames.size() >= volumeBytes || contents.getChunksCount() >= MAX_VOLUME_CHUNK_COUNT) {
      writeVolume();
    }
    return previousWrite;
  }

  private void writeVolume() {
    VolumeContents table = contents.build();
    ByteString data = frames;
    long chunkCount = catalog.getChunkCount();
    contents.clear().setNumber(table.getNumber() + 1);
    frames = ByteString.EMPTY;
    previousWrite = lastWrite;
    lastWrite =
        lastWrite.thenCompose(
            _ -> Workers.runAction(scheduler, Lane.BULK, () -> writeFile(table, data, chunkCount)));
  }

  private void writeFile(VolumeContents table, ByteString data, long chunkCount)
      throws IOException {
    if (chunkCount > MAX_CHUNK_COUNT) {
      throw new IOException(
          "the folder's backup exceeds %d chunks; continue in a new directory"
              .formatted(MAX_CHUNK_COUNT));
    }
    String path = catalog.getVolumePath(table.getNumber());
    FileOperations.ensureDirectory(catalog.directory, PathKeys.getParent(path));
    if (catalog.directory.statPath(path) != null) {
      throw new IOException("another run has written " + path);
    }
    // A run that was killed may have left its last rename, or the directory, unsynced.
    catalog.directory.syncPaths(catalog.listDirectories());
    FileOperations.writeAtomically(
        catalog.directory, path, VolumeCodec.encodeVolume(table, data, catalog.keys, random));
    writeSummary(VolumeCodec.createSummary(table));
  }

  private void writeSummary(VolumeContents summary) throws IOException {
    FileOperations.writeAtomically(
        catalog.directory,
        catalog.getSummaryPath(summary.getNumber()),
        VolumeCodec.encodeVolume(summary, ByteString.EMPTY, catalog.keys, random));
  }
}
