package no.flette.device.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.PathKeys;
import no.flette.device.disk.WorkingCopy;
import no.flette.device.transfer.LargeFileUploader.Copy;
import no.flette.device.transfer.LargeFileUploader.Request;
import no.flette.platform.Environment;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.fs.FileOperations;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.FileSystem;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished uploads of one folder. A save through a temporary file keeps the path, and a
 * rename keeps the inode, so either identifies a session. A wrong match costs only time, because
 * chunks are reused by hash. Confined to the event loop.
 */
final class UploadSessions {

  private static final Pattern JOURNAL_SUFFIX = Pattern.compile("(\\w+)\\.(\\w+)\\.packs-v1");

  /** The file of a session's latest attempt. */
  private record Identity(String pathKey, String inodeKey) {
    static Identity of(String path, FileStat stat) {
      return new Identity(
          SessionFiles.computeKey(path),
          Long.toHexString(stat.inode() == 0 ? stat.modifiedNanos() + stat.size() : stat.inode()));
    }

    String getJournalSuffix() {
      return pathKey + "." + inodeKey + ".packs-v1";
    }
  }

  /** What the attempts for one file have left. */
  static final class Session {
    final String key;
    @Nullable Request lastRequest;
    @Nullable Copy copy;
    int changeCount;

    /** The latest request of each unfinished change. Both names of a renamed file can have one. */
    private final Map<String, Request> requestsByPath = new HashMap<>();

    /** Whether the change of the file's current name has ended. */
    private boolean isFinished;

    private Identity identity;
    private @Nullable UploadJournal journal;

    private Session(String key, Identity identity) {
      this.key = key;
      this.identity = identity;
    }

    UploadJournal getJournal() {
      return Objects.requireNonNull(journal);
    }

    /** Inode numbers are reused, and a file must not wait for an unrelated one (I12). */
    private boolean mayBeRenamedTo(Request request) {
      return requestsByPath.values().stream()
          .allMatch(other ->
              other.stat().size() == request.stat().size()
                  || PathKeys.getName(other.path()).equals(PathKeys.getName(request.path())));
    }
  }

  final SessionFiles files;

  private final Environment environment;
  private final FileSystem fileSystem;
  private final Map<String, Session> sessionsByKey = new LinkedHashMap<>();
  private final Map<String, Session> sessionsByPath = new HashMap<>();
  private final CompletableFuture<Void> loaded;

  UploadSessions(Environment environment, WorkingCopy workingCopy) {
    this.environment = environment;
    this.fileSystem = workingCopy.fileSystem();
    this.files = new SessionFiles(environment, workingCopy, "uploads", this::removeSession);
    this.loaded = files.awaitLoaded().thenCompose(_ -> loadSessions());
  }

  /**
   * Runs {@code attempt} with the session of {@code request}, after that session's earlier ones.
   */
  <T> CompletableFuture<T> runAttempt(
      Request request, Function<Session, CompletableFuture<T>> attempt) {
    return loaded.thenCompose(_ -> {
      Identity identity = Identity.of(request.path(), request.originalStat());
      Session session =
          sessionsByPath.computeIfAbsent(request.path(), _ -> openSession(request, identity));
      session.isFinished &= !session.requestsByPath.isEmpty();
      session.requestsByPath.put(request.path(), request);
      return files.runExclusively(
          session.key,
          () -> openJournal(session, identity).thenCompose(_ -> attempt.apply(session)));
    });
  }

  /**
   * Detaches {@code path} from its session. The session ends if {@code isCommitted} or its file is
   * still there, and otherwise waits for the file's new name until it expires.
   */
  void releasePath(String path, boolean isCommitted) {
    Session session = sessionsByPath.remove(path);
    if (session == null) {
      return;
    }
    Request request = Objects.requireNonNull(session.requestsByPath.remove(path));
    Scheduler scheduler = environment.scheduler();
    scheduler.observeFuture(
        files.runExclusively(
            session.key,
            () ->
                scheduler
                    .offloadWork(Lane.BULK, () -> isCommitted || isAtPath(request))
                    .thenCompose(isAtPath -> closeIfUnused(session, isAtPath))),
        _ -> {});
  }

  private CompletableFuture<Void> closeIfUnused(Session session, boolean wasAtPath) {
    session.isFinished |= wasAtPath;
    if (!session.requestsByPath.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!session.isFinished && !session.getJournal().listPacks().isEmpty()) {
      // Only a session with a file expires.
      return CompletableFuture.allOf(deleteCopy(session), session.getJournal().flushPacks());
    }
    removeSession(session.key);
    return files.deleteFiles(files.listFiles(session.key));
  }

  CompletableFuture<Void> deleteCopy(Session session) {
    List<String> paths = session.copy == null ? List.of() : List.of(session.copy.path());
    session.copy = null;
    return files.deleteFiles(paths);
  }

  /** Deletes all files but the journals. */
  private CompletableFuture<Void> loadSessions() {
    List<String> obsoletePaths = new ArrayList<>();
    for (String path : files.streamFiles().toList()) {
      Matcher suffix = JOURNAL_SUFFIX.matcher(SessionFiles.getSuffix(path));
      if (suffix.matches()) {
        addSession(SessionFiles.getKey(path), new Identity(suffix.group(1), suffix.group(2)));
      } else {
        obsoletePaths.add(path);
      }
    }
    return files.deleteFiles(obsoletePaths);
  }

  private Session openSession(Request request, Identity identity) {
    return findSession(session ->
            session.identity.inodeKey().equals(identity.inodeKey())
                && session.mayBeRenamedTo(request))
        .or(() -> findSession(session -> session.identity.pathKey().equals(identity.pathKey())))
        .orElseGet(() ->
            addSession(
                SessionFiles.computeKey(Long.toString(environment.random().nextLong())), identity));
  }

  private Optional<Session> findSession(Predicate<Session> filter) {
    return sessionsByKey.values().stream().filter(filter).findFirst();
  }

  private Session addSession(String key, Identity identity) {
    return sessionsByKey.computeIfAbsent(key, _ -> new Session(key, identity));
  }

  private void removeSession(String key) {
    Session session = sessionsByKey.remove(key);
    if (session != null) {
      session.requestsByPath.keySet().forEach(sessionsByPath::remove);
    }
  }

  private CompletableFuture<Void> openJournal(Session session, Identity identity) {
    String oldPath = files.registerFile(session.key, session.identity.getJournalSuffix());
    String path = files.registerFile(session.key, identity.getJournalSuffix());
    session.identity = identity;
    CompletableFuture<Void> moved =
        path.equals(oldPath)
            ? CompletableFuture.completedFuture(null)
            : files.moveFile(oldPath, path);
    if (session.journal != null) {
      session.journal.setPath(path);
      return moved;
    }
    return moved
        .thenCompose(_ ->
            environment
                .scheduler()
                .offloadWork(
                    Lane.BULK,
                    () -> new UploadJournal(environment, files, path, readJournal(path))))
        .thenAccept(journal -> session.journal = journal);
  }

  /** Blocking. */
  private byte[] readJournal(String path) {
    try {
      return fileSystem.statPath(path) == null
          ? new byte[0]
          : FileOperations.readAll(fileSystem, path);
    } catch (IOException _) {
      return new byte[0]; // The chunks are sent again.
    }
  }

  /** Blocking. */
  private boolean isAtPath(Request request) {
    try {
      FileStat stat = fileSystem.statPath(request.originalDiskPath());
      return stat != null && stat.inode() == request.originalStat().inode();
    } catch (IOException _) {
      return false;
    }
  }
}
