package no.flette.cli.monitor;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Appends to a log file, and keeps its older content in {@code FILE.1} to {@code FILE.4}.
 *
 * <p>A full file is copied and truncated, not renamed, because the process's own standard streams
 * may append to it too, and a crash report of the JVM must end up in the current file. It uses a
 * stream, since an interrupted thread would close a channel for all threads.
 */
public final class RotatingLog extends OutputStream {
  public static final long MAX_FILE_BYTES = 16 << 20;
  private static final int ARCHIVE_COUNT = 4;

  private final Path file;
  private final long maxFileBytes;
  private final OutputStream output;

  public RotatingLog(Path file, long maxFileBytes) throws IOException {
    this.file = file;
    this.maxFileBytes = maxFileBytes;
    this.output = new FileOutputStream(file.toFile(), true);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    if (file.toFile().length() + length > maxFileBytes) {
      rotateFiles();
    }
    output.write(bytes, offset, length);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Truncates even if the copy fails, so that the log continues on a full disk. */
  private void rotateFiles() throws IOException {
    try {
      for (int number = ARCHIVE_COUNT - 1; number > 0; number--) {
        if (Files.exists(getArchive(number))) {
          Files.move(
              getArchive(number), getArchive(number + 1), StandardCopyOption.REPLACE_EXISTING);
        }
      }
      Files.copy(file, getArchive(1));
    } finally {
      new FileOutputStream(file.toFile()).close();
    }
  }

  private Path getArchive(int number) {
    return file.resolveSibling(file.getFileName() + "." + number);
  }
}
