package no.flette.device.queue;

import java.util.concurrent.CompletableFuture;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.QueuedOperation;
import no.flette.device.index.rows.SpooledFile;
import org.jspecify.annotations.Nullable;

/**
 * Where the queue finds the bytes of a SAVE. If all of these fail, it reads the node's file.
 *
 * @param upload the attempt to store them, which may be finished or running
 * @param holders the servers that stored the chunks of the SAVE's item; empty if none has
 * @param previousRow as in {@link QueuedOperation}
 */
public record SavedContent(
    @Nullable SpooledFile spooled,
    @Nullable CompletableFuture<UploadBatch.Stored> upload,
    ServerSet holders,
    @Nullable LocalFile previousRow) {

  public static final SavedContent NONE = new SavedContent(null, null, ServerSet.EMPTY, null);

  /** Returns the content of a SAVE whose item has the chunks of {@code version}. */
  public static SavedContent ofStored(Version version) {
    return new SavedContent(null, null, version.holders(), null);
  }

  public static SavedContent ofSpooled(SpooledFile file) {
    return new SavedContent(file, null, ServerSet.EMPTY, null);
  }

  public static SavedContent ofUpload(UploadBatch.Stored stored) {
    return new SavedContent(
        null, CompletableFuture.completedFuture(stored), stored.upload().getHolders(), null);
  }

  public SavedContent withUpload(@Nullable CompletableFuture<UploadBatch.Stored> running) {
    return new SavedContent(spooled, running, holders, previousRow);
  }

  public SavedContent withPreviousRow(@Nullable LocalFile row) {
    return new SavedContent(spooled, upload, holders, row);
  }
}
