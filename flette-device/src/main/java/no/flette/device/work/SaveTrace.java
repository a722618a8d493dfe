package no.flette.device.work;

import no.flette.core.NodeOperation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when a file passes each stage of a save, for the paths that start with the value of the
 * system property {@code flette.trace}. It shows where latency arises, and is off by default
 * because it logs file names. See journal/save-latency.md.
 */
public enum SaveTrace {
  EVENT,
  DETECTED,
  STORED,
  CAPTURED,
  SEALED,
  PREPARED,
  COMMITTED,
  MERGED,
  PLANNED,
  STAGED,
  JOURNALED,
  INSTALLED;

  private static final @Nullable String PATH_PREFIX = System.getProperty("flette.trace");
  private static final Logger LOGGER = LoggerFactory.getLogger(SaveTrace.class);

  /** Records that {@code path} has reached this stage. */
  public void recordStage(FolderContext context, String path) {
    if (isTraced(path)) {
      LOGGER.info(
          "stage {} {} {} {}", this, context.getMonotonicNanos(), context.folderName(), path);
    }
  }

  /** Records the reconciler's decision for {@code path}, at the debug level. */
  public static void recordStep(FolderContext context, String path, Object step) {
    if (isTraced(path)) {
      LOGGER.debug("step {} {} {}: {}", context.deviceName(), context.folderName(), path, step);
    }
  }

  /** The same for a captured operation. */
  public static void recordOperation(FolderContext context, NodeOperation operation) {
    if (PATH_PREFIX != null) {
      recordStep(context, operation.chain().getPath(), operation);
    }
  }

  private static boolean isTraced(String path) {
    return PATH_PREFIX != null && path.startsWith(PATH_PREFIX);
  }
}
