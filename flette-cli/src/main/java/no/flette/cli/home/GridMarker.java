package no.flette.cli.home;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.grid.trust.Membership;
import org.slf4j.LoggerFactory;

/** An empty file whose name ties a server's data directory to its grid. */
public final class GridMarker {
  private static final String PREFIX = "grid-";

  private GridMarker() {}

  /** Fails if {@code dataDirectory} is of another grid than {@code membership}, or marks it. */
  public static void claimDirectory(Path dataDirectory, Membership membership) throws IOException {
    Path marker = dataDirectory.resolve(PREFIX + membership.computeGridId());
    if (Files.exists(marker)) {
      return;
    }
    try (DirectoryStream<Path> others = Files.newDirectoryStream(dataDirectory, PREFIX + "*")) {
      if (others.iterator().hasNext()) {
        throw new IOException(
            dataDirectory + " has the shares of another grid; empty it, or mount another disk");
      }
    }
    try {
      Files.createFile(marker);
    } catch (IOException error) {
      // A server with a full disk must still serve its shares.
      LoggerFactory.getLogger(GridMarker.class)
          .warn("cannot create {}: {}", marker, error.toString());
    }
  }
}
