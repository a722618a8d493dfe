package no.flette.platform;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Closes groups of resources. */
public final class Resources {
  private Resources() {}

  /** Closes each of {@code resources} in order, even if some fail, and throws the first failure. */
  public static void closeAll(List<? extends Closeable> resources) throws IOException {
    if (!resources.isEmpty()) {
      try (var _ = resources.getLast()) {
        closeAll(resources.subList(0, resources.size() - 1));
      }
    }
  }
}
