package no.flette.cli.mount;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import no.flette.cli.api.ApiMessages;
import no.flette.cli.api.Deadline;
import no.flette.cli.api.DeviceClient;
import no.flette.core.PathKeys;
import no.flette.device.ondemand.AbsentEntries.AbsentEntry;
import no.flette.device.ondemand.AbsentEntries.Listing;
import no.flette.device.ondemand.AbsentEntries.Lookup;
import no.flette.device.ondemand.AbsentEntries.RenameCheck;
import org.jspecify.annotations.Nullable;

/** The entries that only the daemon has. Thread-safe. */
final class AbsentTree {
  /** Below the threads of {@link FolderMount}, so that downloads never block other calls. */
  private static final int MAX_FETCH_COUNT = 48;

  private static final Duration CACHE_LIFETIME = Duration.ofSeconds(1);
  private static final Duration CAPTURE_TIMEOUT = Duration.ofMinutes(1);

  private final DeviceClient client;
  private final String folderName;
  private final Semaphore fetchPermits = new Semaphore(MAX_FETCH_COUNT);

  /** Replaced as a whole, so that an answer that precedes a fetch is not stored after it. */
  private volatile EntryCache cache = new EntryCache();

  private volatile String listedDirectory = "";

  private record EntryCache(Deadline expiry, Map<String, AbsentEntry> entriesByPath) {
    EntryCache() {
      this(new Deadline(CACHE_LIFETIME), new ConcurrentHashMap<>());
    }
  }

  AbsentTree(DeviceClient client, String folderName) {
    this.client = client;
    this.folderName = folderName;
  }

  @Nullable AbsentEntry findEntry(String path) throws IOException {
    Map<String, AbsentEntry> entriesByPath = getCachedEntries();
    AbsentEntry entry = entriesByPath.get(path);
    if (entry == null) {
      entry = lookUpPath(path).entry();
      if (entry != null && !PathKeys.getName(entry.path()).equals(PathKeys.getName(path))) {
        return null; // A download would create the name in another Unicode normalization form.
      } else if (entry != null) {
        entriesByPath.put(path, entry);
        if (PathKeys.getParent(path).equals(listedDirectory)) {
          // `ls -l` asks for the following entries next.
          readPage(listedDirectory, path);
        }
      }
    }
    return entry;
  }

  List<String> listNames(String directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      Listing page = readPage(directory, cursor);
      page.entries().forEach(entry -> names.add(PathKeys.getName(entry.path())));
      cursor = page.nextCursor();
    }
    listedDirectory = directory;
    return names;
  }

  private Listing readPage(String directory, String cursor) throws IOException {
    Map<String, AbsentEntry> entriesByPath = getCachedEntries();
    Listing page = sendRequest("GET", "files/absent", directory, cursor, Listing.class);
    page.entries().forEach(entry -> entriesByPath.put(entry.path(), entry));
    return page;
  }

  void fetchPath(String path) throws IOException {
    if (!fetchPermits.tryAcquire()) {
      throw new ErrnoException(ErrnoException.EAGAIN);
    }
    try {
      sendRequest("POST", "files/fetch", path, "", ApiMessages.Empty.class);
    } finally {
      fetchPermits.release();
      clearCache();
    }
  }

  RenameCheck checkRename(String source, String target) throws IOException {
    return client.sendLongRequest(
        "POST",
        "files/rename-check",
        Map.of("folder", folderName, "path", source, "target", target),
        RenameCheck.class);
  }

  /** Returns whether the daemon has captured the removal of {@code path} before the timeout. */
  boolean awaitRemoval(String path) throws IOException {
    return new Deadline(CAPTURE_TIMEOUT).pollUntil(() -> !lookUpPath(path).hasRow());
  }

  /**
   * Makes the next save at {@code path} conflict with the file that is there. Waits for the capture
   * of that file's rename.
   */
  void markUnseen(String path) throws IOException {
    sendRequest("POST", "files/unseen", path, "", ApiMessages.Empty.class);
  }

  /** Withdraws {@link #markUnseen}. */
  void markSeen(String path) throws IOException {
    sendRequest("POST", "files/seen", path, "", ApiMessages.Empty.class);
  }

  void clearCache() {
    cache = new EntryCache();
  }

  private Map<String, AbsentEntry> getCachedEntries() {
    if (cache.expiry().getRemaining().isZero()) {
      clearCache();
    }
    return cache.entriesByPath();
  }

  Lookup lookUpPath(String path) throws IOException {
    return sendRequest("GET", "files/entry", path, "", Lookup.class);
  }

  private <T> T sendRequest(String method, String route, String path, String cursor, Class<T> type)
      throws IOException {
    return client.sendLongRequest(
        method, route, Map.of("folder", folderName, "path", path, "after", cursor), type);
  }
}
