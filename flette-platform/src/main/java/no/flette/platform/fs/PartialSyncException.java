package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import no.flette.core.PathKeys;
import no.flette.platform.Errors;
import org.jspecify.annotations.Nullable;

/** Some paths of a {@link FileSystem#syncPaths} call are not durable. All the others are. */
public final class PartialSyncException extends FileSystemException {
  private static final long serialVersionUID = 1;

  /** Syncs one path. */
  public interface PathSync {
    void syncPath(String path) throws IOException;
  }

  private final transient Map<String, IOException> failures;

  private PartialSyncException(Map<String, IOException> failures, IOException firstFailure) {
    super(null, null, Errors.describeError(firstFailure));
    initCause(firstFailure);
    this.failures = failures;
  }

  /** Returns the cause for each path that is not durable. */
  public Map<String, IOException> getFailures() {
    return failures;
  }

  /**
   * Returns why the content or the directory entry of {@code path} is not durable, if it is not.
   */
  public @Nullable IOException findFailure(String path) {
    return failures.get(failures.containsKey(path) ? path : PathKeys.getParent(path));
  }

  /** Syncs every path, whatever happens to the others, and returns the failures by path. */
  public static Map<String, IOException> collectFailures(Collection<String> paths, PathSync sync) {
    Map<String, IOException> failures = new LinkedHashMap<>();
    for (String path : paths) {
      try {
        sync.syncPath(path);
      } catch (IOException e) {
        failures.put(path, e);
      }
    }
    return failures;
  }

  public static void throwIfAny(Map<String, IOException> failures) throws PartialSyncException {
    if (!failures.isEmpty()) {
      throw new PartialSyncException(failures, failures.values().iterator().next());
    }
  }
}
