package no.flette.cli.home;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import org.jspecify.annotations.Nullable;

/**
 * A daemon's exclusive use of a home, and the way other processes find that daemon.
 *
 * <p>The operating system releases file locks when a process ends, so neither a crash nor a copied
 * home leaves a stale claim. Daemons compete for one byte of the lock file. The winner locks a
 * second byte after it has written its {@link DaemonInfo}. Clients probe only that byte, so they
 * never read an earlier daemon's information and never make a starting daemon fail.
 */
public final class HomeLock implements Closeable {
  private static final long OWNER_OFFSET = 0;
  private static final long PUBLISHED_OFFSET = 1;
  private static final int MAX_RENAME_ATTEMPTS = 100;
  private static final Duration RENAME_RETRY_DELAY = Duration.ofMillis(20);

  private final Home home;
  private FileChannel channel;
  private @Nullable Object lockFileKey;
  private boolean isReady;
  private @Nullable ApiEndpoint api;

  private HomeLock(Home home, FileChannel channel) throws IOException {
    this.lockFileKey = readLockFileKey(home);
    this.home = home;
    this.channel = channel;
  }

  /** Locks {@code home} for this process, or fails if another daemon holds it. */
  public static HomeLock lockHome(Home home) throws IOException {
    Files.createDirectories(home.getRunDirectory());
    FileChannel channel = FileChannel.open(getLockFile(home), CREATE, READ, WRITE);
    try {
      if (channel.tryLock(OWNER_OFFSET, 1, false) == null) {
        throw new IOException(
            "another daemon is already running in "
                + home
                + findDaemon(home).map(info -> " (process " + info.processId() + ")").orElse(""));
      }
      HomeLock lock = new HomeLock(home, channel);
      lock.overwriteInfo();
      var _ = channel.lock(PUBLISHED_OFFSET, 1, false);
      return lock;
    } catch (IOException error) {
      channel.close();
      throw error;
    }
  }

  /**
   * Returns the daemon that runs in {@code home}. A daemon must not call this for its own home,
   * because closing any descriptor of a file releases the process's POSIX locks on it.
   */
  public static synchronized Optional<DaemonInfo> findDaemon(Home home) throws IOException {
    try (FileChannel channel = FileChannel.open(getLockFile(home), READ)) {
      if (!isPublished(channel)) {
        return Optional.empty();
      }
      DaemonInfo info = Json.parseValue(Files.readString(getInfoFile(home)), DaemonInfo.class);
      if (info.version() != DaemonInfo.VERSION) {
        throw new IOException(
            "%s has version %d, expected %d; restart the daemon"
                .formatted(getInfoFile(home), info.version(), DaemonInfo.VERSION));
      }
      return Optional.of(info);
    } catch (NoSuchFileException error) {
      return Optional.empty();
    }
  }

  /** Announces that the daemon is serving. */
  public void publishReady(@Nullable ApiEndpoint api) throws IOException {
    writeInfo(true, api);
  }

  /** Announces that the daemon is starting again. */
  public void publishStarting() throws IOException {
    writeInfo(false, null);
  }

  /**
   * Locks and writes the files in {@code run/} again, if a restore of the home has replaced them.
   */
  public synchronized void renewLock() throws IOException {
    if (!channel.isOpen()) {
      return;
    }
    if (!Objects.equals(readLockFileKey(home), lockFileKey)) {
      HomeLock renewed = lockHome(home);
      channel.close();
      channel = renewed.channel;
      lockFileKey = renewed.lockFileKey;
    }
    if (Files.notExists(getInfoFile(home))
        || !Files.readString(getInfoFile(home)).equals(formatInfo(isReady, api))) {
      writeInfo(isReady, api);
    }
  }

  private static @Nullable Object readLockFileKey(Home home) throws IOException {
    return Files.readAttributes(getLockFile(home), BasicFileAttributes.class).fileKey();
  }

  @Override
  public synchronized void close() throws IOException {
    channel.close();
  }

  private static boolean isPublished(FileChannel channel) throws IOException {
    try {
      return channel.tryLock(PUBLISHED_OFFSET, 1, true) == null;
    } catch (OverlappingFileLockException _) {
      // The daemon runs in this JVM, as it does during the training of the AOT cache.
      return true;
    }
  }

  /** Reuses the file's block, so that a full disk allows it. No client reads the file yet. */
  private void overwriteInfo() throws IOException {
    try (FileChannel file = FileChannel.open(getInfoFile(home), CREATE, WRITE)) {
      Channels.newOutputStream(file)
          .write(formatInfo(false, null).getBytes(StandardCharsets.UTF_8));
      file.truncate(file.position());
    }
  }

  private synchronized void writeInfo(boolean isReady, @Nullable ApiEndpoint api)
      throws IOException {
    this.isReady = isReady;
    this.api = api;
    // A temporary file has mode 0600 from its creation, which protects the token.
    Path temporaryFile = Files.createTempFile(home.getRunDirectory(), "daemon", ".tmp");
    try {
      Files.writeString(temporaryFile, formatInfo(isReady, api));
      replaceInfoFile(temporaryFile);
    } finally {
      // On a full disk, a service manager repeats this every few seconds.
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Windows denies the rename while a client is reading the old file. */
  private void replaceInfoFile(Path temporaryFile) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        Files.move(temporaryFile, getInfoFile(home), StandardCopyOption.ATOMIC_MOVE);
        return;
      } catch (AccessDeniedException denied) {
        if (attempt == MAX_RENAME_ATTEMPTS) {
          throw denied;
        }
        LockSupport.parkNanos(RENAME_RETRY_DELAY.toNanos());
      }
    }
  }

  private static String formatInfo(boolean isReady, @Nullable ApiEndpoint api) {
    ProcessHandle process = ProcessHandle.current();
    return Json.formatValue(
        new DaemonInfo(
            DaemonInfo.VERSION, process.pid(), DaemonInfo.getStartMillis(process), isReady, api));
  }

  private static Path getLockFile(Home home) {
    return home.getRunDirectory().resolve("lock");
  }

  private static Path getInfoFile(Home home) {
    return home.getRunDirectory().resolve("daemon.json");
  }
}
