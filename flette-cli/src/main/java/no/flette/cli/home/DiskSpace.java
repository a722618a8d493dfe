package no.flette.cli.home;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import no.flette.platform.Errors;
import no.flette.platform.fs.FileSystems;
import no.flette.platform.fs.NoSpaceException;

/** The free space that a device needs in its home. The daemon and its clients measure it alike. */
public final class DiskSpace {
  private static final long MIN_USABLE_MEBIBYTES = 16;

  private DiskSpace() {}

  public static boolean isDiskFull(Home home) throws IOException {
    return FileSystems.openRoot(getMeasuredDirectory(home)).getUsableBytes()
        < MIN_USABLE_MEBIBYTES << 20;
  }

  /**
   * The JDK and SQLite report some writes to a full disk only as general I/O errors. The JDK's
   * message identifies the cause also if space was freed since the failure.
   */
  public static boolean isCausedByFullDisk(Home home, Throwable failure) throws IOException {
    return Errors.findCause(failure, NoSpaceException.class).isPresent()
        || Errors.findCause(failure, IOException.class)
            .filter(error -> NoSpaceException.REASON.equals(error.getMessage()))
            .isPresent()
        || ((failure instanceof IOException || failure instanceof UncheckedIOException)
            && isDiskFull(home));
  }

  public static String describeFullDisk(Home home) {
    return "the disk of %s is full; syncing resumes when %d MiB are free"
        .formatted(getMeasuredDirectory(home), MIN_USABLE_MEBIBYTES);
  }

  /** The state directory can be a link to another file system. */
  private static Path getMeasuredDirectory(Home home) {
    return Files.exists(home.getStateDirectory()) ? home.getStateDirectory() : home.directory();
  }
}
