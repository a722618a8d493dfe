package no.flette.platform.store;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library. The driver extracts it to a temporary file that it deletes only at
 * a normal exit, so this class deletes the file as soon as it is loaded.
 */
public final class SqliteLibrary {
  private static final String DIRECTORY_PREFIX = "flette-sqlite-";

  /** Younger directories may belong to a process that is still loading the library. */
  private static final Duration MIN_STALE_AGE = Duration.ofMinutes(10);

  private static boolean isLoaded;

  private SqliteLibrary() {}

  public static synchronized void loadLibrary() throws IOException {
    if (isLoaded) {
      return;
    }
    String extractedDirectory = System.getProperty("org.sqlite.lib.path");
    if (extractedDirectory != null) {
      // The build has extracted it, and a full disk may have no room even for a directory.
      initializeDriver(extractedDirectory);
      return;
    }
    Path directory = Files.createTempDirectory(DIRECTORY_PREFIX);
    System.setProperty("org.sqlite.tmpdir", directory.toString());
    try {
      initializeDriver(directory.toString());
    } finally {
      deleteDirectory(directory);
    }
    deleteStaleDirectories(directory.resolveSibling(""));
  }

  private static void initializeDriver(String directory) throws IOException {
    try {
      isLoaded = SQLiteJDBCLoader.initialize();
    } catch (Exception e) {
      throw new IOException("cannot load SQLite from " + directory + ": " + e.getMessage(), e);
    }
  }

  /** Windows cannot delete a loaded library, and any process can be killed while it loads. */
  private static void deleteStaleDirectories(Path temporaryDirectory) {
    long maxModifiedMillis = Instant.now().minus(MIN_STALE_AGE).toEpochMilli();
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(temporaryDirectory, DIRECTORY_PREFIX + "*")) {
      for (Path directory : directories) {
        if (directory.toFile().lastModified() < maxModifiedMillis) {
          deleteDirectory(directory);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SqliteLibrary.class).debug("cannot list {}", temporaryDirectory, e);
    }
  }

  private static void deleteDirectory(Path directory) {
    try {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "sqlite-*jdbc.*")) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    } catch (IOException e) {
      LoggerFactory.getLogger(SqliteLibrary.class).debug("cannot delete {}", directory, e);
    }
  }
}
