package no.flette.device.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.platform.Environment;
import no.flette.platform.Errors;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import no.flette.platform.fs.WriterState;
import org.slf4j.LoggerFactory;

/** The backups of discarded changes, in one directory per discard that is named by its time. */
public final class DiscardedFiles {
  public static final Duration RETENTION = Duration.ofDays(30);

  public static final String ROOT = PathKeys.METADATA_DIRECTORY + "/discarded";

  private static final String AUTOMATIC_SUFFIX = "-automatic";
  private static final Pattern EXPIRING_NAME = Pattern.compile("[0-9]{13}");
  private static final String AGES_PATH = ROOT + "-ages-v1";
  private static final Pattern AGE_LINE = Pattern.compile("(?m)^(\\S+) ([0-9]{1,9})$");
  private static final Duration AGE_INTERVAL = Duration.ofHours(1);

  private DiscardedFiles() {}

  public static String formatDirectory(long wallMillis) {
    return ROOT + "/" + wallMillis;
  }

  /** Returns the directory for files that the device discards without a command. */
  public static String formatAutomaticDirectory(long wallMillis) {
    return formatDirectory(wallMillis) + AUTOMATIC_SUFFIX;
  }

  /** Returns the names of those directories, oldest first. Blocking. */
  public static List<String> listAutomaticDirectories(FileSystem fileSystem) throws IOException {
    return fileSystem.statPath(ROOT) == null
        ? List.of()
        : fileSystem.listNames(ROOT).stream()
            .filter(name -> name.endsWith(AUTOMATIC_SUFFIX))
            .sorted()
            .toList();
  }

  /**
   * Durably moves the private file {@code privatePath} to {@code path} in {@code directory}, unless
   * an earlier attempt has. Copies a file that may be open for writing. Blocking.
   */
  public static void keepPrivateFile(
      WorkingCopy workingCopy, String privatePath, String directory, String path)
      throws IOException {
    FileSystem fileSystem = workingCopy.fileSystem();
    FileStat stat = fileSystem.statPath(privatePath);
    if (stat == null) {
      return;
    }
    String backupPath = prepareBackupPath(fileSystem, privatePath, directory, path);
    if (stat.type() == FileStat.Type.FILE
        && fileSystem.probeWriters(privatePath) != WriterState.CLOSED) {
      try {
        workingCopy.copyFile(privatePath, backupPath);
        fileSystem.syncPaths(List.of(backupPath));
      } catch (IOException e) {
        workingCopy.discardFiles(List.of(backupPath));
        throw e;
      }
    } else {
      fileSystem.renamePath(privatePath, backupPath);
    }
    fileSystem.syncPaths(List.of(PathKeys.getParent(backupPath)));
  }

  /** Falls back to the private file's unique name if {@code path} is taken or too long. */
  private static String prepareBackupPath(
      FileSystem fileSystem, String privatePath, String directory, String path) throws IOException {
    FileOperations.ensureDirectory(fileSystem, directory);
    String backupPath = PathKeys.joinPath(directory, path);
    try {
      FileOperations.ensureDirectory(fileSystem, PathKeys.getParent(backupPath));
      if (fileSystem.statPath(backupPath) == null) {
        return backupPath;
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DiscardedFiles.class).debug("cannot use {}", backupPath, e);
    }
    return PathKeys.joinPath(directory, PathKeys.getName(privatePath));
  }

  /**
   * Deletes what a user has discarded once the daemon has run for {@link #RETENTION} since, because
   * a wrong wall clock must not destroy it. Automatic backups stay (I8). Call on the event loop.
   */
  public static void startExpiry(Environment environment, FileSystem fileSystem) {
    Scheduler scheduler = environment.scheduler();
    scheduler.scheduleTask(
        AGE_INTERVAL,
        () -> {
          scheduler.observeFuture(
              Workers.runAction(scheduler, Lane.BULK, () -> advanceAges(fileSystem)),
              _ -> {},
              error ->
                  LoggerFactory.getLogger(DiscardedFiles.class)
                      .warn(
                          "cannot expire the files in {}: {}", ROOT, Errors.describeError(error)));
          startExpiry(environment, fileSystem);
        });
  }

  /** A backup that the stored list lacks has the age 0. */
  private static void advanceAges(FileSystem fileSystem) throws IOException {
    Map<String, Integer> storedAges = readAges(fileSystem);
    StringBuilder lines = new StringBuilder();
    for (String name :
        fileSystem.statPath(ROOT) == null ? List.<String>of() : fileSystem.listNames(ROOT)) {
      if (EXPIRING_NAME.matcher(name).matches()) {
        int hourCount = storedAges.getOrDefault(name, -1) + 1;
        if (hourCount >= RETENTION.dividedBy(AGE_INTERVAL)) {
          deleteTree(fileSystem, PathKeys.joinPath(ROOT, name));
        }
        lines.append(name).append(' ').append(hourCount).append('\n');
      }
    }
    if (!lines.isEmpty() || !storedAges.isEmpty()) {
      FileOperations.writeAtomically(
          fileSystem, AGES_PATH, lines.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  private static Map<String, Integer> readAges(FileSystem fileSystem) throws IOException {
    return fileSystem.statPath(AGES_PATH) == null
        ? Map.of()
        : AGE_LINE
            .matcher(
                new String(FileOperations.readAll(fileSystem, AGES_PATH), StandardCharsets.UTF_8))
            .results()
            .collect(
                Collectors.toMap(
                    line -> line.group(1), line -> Integer.valueOf(line.group(2)), Math::min));
  }

  private static void deleteTree(FileSystem fileSystem, String path) throws IOException {
    FileStat stat = fileSystem.statPath(path);
    if (stat != null && stat.type() == FileStat.Type.DIRECTORY) {
      for (String name : fileSystem.listNames(path)) {
        deleteTree(fileSystem, PathKeys.joinPath(path, name));
      }
    }
    PrivateArea.discardFiles(fileSystem, List.of(path));
  }
}
