package no.flette.device.transfer;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import no.flette.device.disk.ChecksummedRecords;
import no.flette.device.proto.StoredPackProto;
import no.flette.grid.content.UploadSession;
import no.flette.grid.format.WireTypes;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/**
 * The stored packs of one file's upload, in memory and in an append-only file. Confined to the
 * event loop. docs/formats/device-state.md has the format.
 */
final class UploadJournal extends UploadSession {
  /** An upload that is shorter than this writes no file. */
  private static final Duration FIRST_WRITE_DELAY = Duration.ofMillis(50);

  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(2);

  private final Environment environment;
  private final SessionFiles files;

  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private String path;
  private long fileSize;
  private long syncNanos;
  private Scheduler.@Nullable Timer timer;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  /** Continues the file at {@code path} after the valid records of its content, {@code bytes}. */
  UploadJournal(Environment environment, SessionFiles files, String path, byte[] bytes) {
    this.environment = environment;
    this.files = files;
    this.path = path;
    this.syncNanos = environment.clock().getMonotonicNanos();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    for (StoredPack pack = decodeRecord(input); pack != null; pack = decodeRecord(input)) {
      super.addPack(pack);

      fileSize = input.position();
    }
  }

  /** Follows a rename of the file. No write may be running. */
  void setPath(String newPath) {
    path = newPath;
  }

  @Override
  public void addPack(StoredPack pack) {
    super.addPack(pack);
    unwritten.writeBytes(encodeRecord(pack));
    if (timer == null) {
      Scheduler scheduler = environment.scheduler();
      timer =
          scheduler.scheduleTask(
              fileSize == 0 ? FIRST_WRITE_DELAY : Duration.ZERO,
              () -> scheduler.observeFuture(flushPacks(), _ -> {}));
    }
  }

  @Override
  public void discardPacks() {
    super.discardPacks();
    unwritten.reset();
    fileSize = 0;
  }

  /** Completes when the packs added so far are written, or could not be. */
  CompletableFuture<Void> flushPacks() {
    lastWrite = stopWriting().thenCompose(_ -> Futures.ignoreIoFailure(appendRecords()));
    return lastWrite;
  }

  /** Completes when the file is no longer in use. */
  CompletableFuture<Void> stopWriting() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    return lastWrite;
  }

  /** A failed write leaves an invalid record, at which the next run stops reading. */
  private CompletableFuture<Void> appendRecords() {
    if (unwritten.size() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    ByteBuffer records = ByteBuffer.wrap(unwritten.toByteArray());
    unwritten.reset();
    long start = fileSize;
    fileSize += records.remaining();
    long nowNanos = environment.clock().getMonotonicNanos();
    boolean needsSync = nowNanos - syncNanos >= SYNC_INTERVAL.toNanos();
    syncNanos = needsSync ? nowNanos : syncNanos;
    return Workers.runAction(
        environment.scheduler(),
        Lane.BULK,
        () -> {
          try (FileHandle file = files.openFile(path)) {
            file.truncateFile(start);
            file.writeBytes(start, records);
          }
          if (needsSync) {
            files.syncFile(path);
          }
        });
  }

  private static byte[] encodeRecord(StoredPack pack) {
    byte[] payload =
        StoredPackProto.newBuilder()
            .setHolders(WireTypes.toProto(pack.holders()))
            .addAllChunks(WireTypes.toChunkProtos(pack.chunks()))
            .build()
            .toByteArray();
    return ChecksummedRecords.encodeRecord(payload);
  }

  /** Returns null at the end of {@code input}, and at a torn or damaged record. */
  private static @Nullable StoredPack decodeRecord(ByteBuffer input) {
    byte[] payload = ChecksummedRecords.readPayload(input);
    if (payload == null) {
      return null;
    }
    try {
      StoredPackProto proto = StoredPackProto.parseFrom(payload);
      return new StoredPack(
          WireTypes.toServerSet(proto.getHolders()),
          WireTypes.fromChunkProtos(proto.getChunksList()));
    } catch (IOException _) {
      return null;
    }
  }
}
