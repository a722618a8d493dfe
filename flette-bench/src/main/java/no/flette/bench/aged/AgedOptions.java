package no.flette.bench.aged;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bin/bench aged}. */
final class AgedOptions {
  @Option(names = "--commits", description = "The grid's age. Default: ${DEFAULT-VALUE}.")
  int commitCount = 1_000_000;

  @Option(names = "--servers", description = "Default: ${DEFAULT-VALUE}.")
  int serverCount = 30;

  @Option(names = "--folders", description = "Default: ${DEFAULT-VALUE}.")
  int folderCount = 15;

  @Option(
      names = "--grid",
      description = "Keeps the aged grid here, or reuses it with its own size and ports.")
  @Nullable Path gridDirectory;

  @Option(names = "--checkout", description = "The checkout to measure. Default: this one.")
  @Nullable Path checkoutDirectory;

  @Option(names = "--slow-disks", description = "Throttles each server's disk. Requires root.")
  boolean hasSlowDisks;

  @Option(names = "--rate", description = "Saves a second. Default: ${DEFAULT-VALUE}.")
  int savesPerSecond = 70;

  @Option(names = "--seconds", description = "Of each load. Default: ${DEFAULT-VALUE}.")
  int loadSeconds = 60;

  @Option(names = "--readers", description = "In G2; at most 26. Default: ${DEFAULT-VALUE}.")
  int readerCount = Grid.MAX_READER_COUNT;

  @Option(names = "--added-servers", description = "In G7. Default: ${DEFAULT-VALUE}.")
  int addedServerCount = 10;

  @Option(names = "--disk-mib", description = "G7's smallest disk. Default: ${DEFAULT-VALUE}.")
  int smallestDiskMebibytes = 256;

  @Option(names = "--base-port", description = "Server 0's. Default: ${DEFAULT-VALUE}.")
  int basePort = 26_000;

  @Option(names = "--directory", description = "The parent of the data. Default: ${DEFAULT-VALUE}.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--timeout", description = "Of each wait, in seconds. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 3600;
}
