package no.flette.bench.office;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run's data directory. A child process deletes it when its standard input closes, so that even a
 * killed harness leaves no gigabytes in memory.
 */
final class ScratchDirectory implements Closeable {
  /** The second attempt follows the exit of daemons that were still writing during the first. */
  private static final String SCRIPT =
      "trap '' HUP INT TERM; cat; rm -rf \"$0\" || { sleep 2; rm -rf \"$0\"; }";

  private final Path path;
  private final @Nullable Process cleaner;

  ScratchDirectory(Path parent, boolean keepsData) throws IOException {
    path =
        Files.createTempDirectory(Files.createDirectories(parent), "flette-office-")
            .toAbsolutePath();
    cleaner =
        keepsData
            ? null
            : new ProcessBuilder("setsid", "sh", "-c", SCRIPT, path.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
  }

  Path getPath() {
    return path;
  }

  /** Copies the nodes' logs to a new temporary directory, and returns it. */
  Path copyLogs() throws IOException {
    Path output = Files.createTempDirectory("flette-office-logs-");
    try (Stream<Path> logs = Files.find(path, 4, (file, _) -> file.toString().endsWith(".log"))) {
      for (Path log : logs.toList()) {
        Files.copy(log, output.resolve(path.relativize(log).toString().replace('/', '-')));
      }
    }
    return output;
  }

  @Override
  public void close() throws IOException {
    if (cleaner != null) {
      cleaner.getOutputStream().close();
      cleaner.onExit().join();
    }
  }
}
