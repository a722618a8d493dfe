package no.flette.grid.content;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.Priority;
import no.flette.platform.Lane;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/**
 * Moves one folder's file content to and from the grid. Confined to the event loop; CPU work and
 * calls to a {@link FileHandle} run on workers.
 *
 * <p>Slow and failed servers are substituted or hedged internally. An operation that cannot finish
 * with the servers now reachable fails with an {@link IOException} that names the cause; the caller
 * retries later. Memory use is bounded however many operations are started.
 */
public interface FolderContent {
  /** The limit on the total plaintext size of one batch. */
  int MAX_BATCH_BYTES = 4 << 20;

  /**
   * The bytes of a file of at most {@link Content#MAX_CHUNK_BYTES}, not empty, and their digest.
   */
  @SuppressWarnings("ArrayRecordComponent") // Compared by hash.
  record SmallFile(byte[] bytes, Hash hash) {}

  /**
   * A local file that probably has chunks of a download. Each is verified before use.
   *
   * @param version what the file is expected to hold; if null, the whole file is read to find out
   */
  record LocalCopy(FileHandle file, @Nullable Version version) {}

  /**
   * Packs and stores a batch. A small interactive batch is not sent yet: it is sent with the
   * Prepare request of its segment.
   */
  CompletableFuture<Upload> uploadBatch(Priority priority, List<SmallFile> files);

  /**
   * Streams the first {@code size} bytes of {@code source} to the grid. Chunks that {@code
   * predecessor} or {@code session} has are reused if 10 servers can be made to hold them, and are
   * sent again otherwise.
   */
  CompletableFuture<Upload> uploadFile(
      FileTransfer source, long size, @Nullable Version predecessor, UploadSession session);

  /**
   * Makes 10 reachable servers hold already stored {@code contents}, preferring {@code holders},
   * without sending any content. Fails if the grid no longer has all of it.
   */
  CompletableFuture<Upload> reuseContents(Lane lane, List<Content> contents, ServerSet holders);

  /**
   * Reads and verifies file versions of at most {@link Content#MAX_CHUNK_BYTES} each, coalescing
   * adjacent ranges. Returns one future per version, so one unreadable version fails no other.
   */
  List<CompletableFuture<byte[]>> downloadBatch(Priority priority, List<Version> versions);

  /**
   * Streams and verifies a file version into {@code target}. It downloads only the chunks that are
   * neither in place already nor in one of {@code localCopies}.
   */
  CompletableFuture<Void> downloadFile(
      Version version, FileTransfer target, List<LocalCopy> localCopies);
}
