package no.flette.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import no.flette.cli.home.Sizes;
import no.flette.platform.fs.FileSystems;

/** What syncing a whole selection would download into a directory. */
record DownloadSize(long fileCount, long bytes) {
  /** Fails if it exceeds the free space of {@code root}. */
  void requireSpace(String folderName, Path root) throws IOException {
    long usableBytes = FileSystems.openRoot(root).getUsableBytes();
    if (bytes > usableBytes) {
      throw new IOException(
          "folder '%s' needs %s, but the disk has %s free; use --on-demand to fetch files when they are opened, or select directories with --include"
              .formatted(folderName, Sizes.formatBytes(bytes), Sizes.formatBytes(usableBytes)));
    }
  }
}
