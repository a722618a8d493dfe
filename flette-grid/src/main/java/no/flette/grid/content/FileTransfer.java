package no.flette.grid.content;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import no.flette.grid.Priority;
import no.flette.platform.fs.FileHandle;
import org.jspecify.annotations.Nullable;

/**
 * The local side of one attempt to upload or download a file.
 *
 * @param isCancelled ends the transfer after its running blocks, whose bytes are kept
 * @param onProgress is called on the event loop
 */
public record FileTransfer(
    FileHandle file,
    Priority priority,
    Guard guard,
    BooleanSupplier isCancelled,
    ProgressListener onProgress) {
  /** Receives the size of each finished part. */
  public interface ProgressListener {
    /**
     * Reports {@code transferredBytes} that used the link, and {@code reusedBytes} that did not.
     */
    void addProgress(int transferredBytes, int reusedBytes);
  }

  /** Runs on a worker after each read of an upload and before each write of a download. */
  public interface Guard {
    /**
     * Throws to end the transfer without using the {@code byteCount} bytes from {@code position}.
     */
    void checkAccess(long position, int byteCount) throws IOException;
  }

  /** Returns a transfer that nothing observes. */
  public static FileTransfer of(FileHandle file, Priority priority) {
    return new FileTransfer(file, priority, (_, _) -> {}, () -> false, (_, _) -> {});
  }

  /** Runs {@code step}, or fails if the transfer is cancelled. */
  public <T extends @Nullable Object> CompletableFuture<T> startStep(
      Supplier<CompletableFuture<T>> step) {
    return isCancelled.getAsBoolean()
        ? CompletableFuture.failedFuture(new IOException("the transfer is no longer needed"))
        : step.get();
  }
}
