package no.flette.device.index.merged;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.RowCodec;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.device.index.store.Table;
import no.flette.device.index.store.TaskLoop;
import no.flette.device.index.store.Transactions;
import no.flette.grid.format.FormatException;
import no.flette.platform.Scheduler;
import no.flette.platform.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * A persistent cache of each directory's live names and size. A change only deletes rows, so a save
 * reads nothing. Queries fill it, and in a large folder a timer does. See journal/web-page.md.
 *
 * <p>A directory's name rows are current if its summary row exists. Its total row exists only if
 * the summary rows of its whole subtree do.
 */
public final class Catalog {
  private static final String SEPARATOR = "\0";

  private static final String NAMES = "n";
  private static final String SUMMARY = "s";
  private static final String TOTAL = "t";
  private static final int ROW_NAME_COUNT = 256;
  private static final int SLICE_ROW_COUNT = 128;

  /** A query fills the catalog of a smaller folder in about 100 ms. */
  private static final int MIN_REFRESHED_FILE_COUNT = 5_000;

  /** A refresh waits for an interval without changes, so that it seldom competes with saves. */
  public static final Duration REFRESH_DELAY = Duration.ofSeconds(30);

  public static final int MAX_REFRESH_DELAY_COUNT = 10;

  /** The lookups of one step cost about as much as reading this many rows. */
  private static final int STEP_ROW_COUNT = 16;

  /** The size of a directory's own files, and the names of its non-empty subdirectories. */
  private record Summary(long fileBytes, List<String> subdirectories) {}

  private final Scheduler scheduler;
  private final KeyValueStore store;
  private final EntryTable entries;
  private final Transactions transactions;
  private final IndexMetadata metadata;
  private final Map<String, SummaryBuilder> buildersByDirectory = new HashMap<>();
  private final Set<Subtree> runningSubtrees = new HashSet<>();
  private boolean isUsed;
  private boolean isRefreshScheduled;
  private boolean hasRecentChange;
  private long readRowCount;
  private Scheduler.@Nullable Timer refreshTimer;

  /** The directory whose rows were deleted last, unless a row was written since. */
  private @Nullable String invalidDirectory;

  public Catalog(
      Scheduler scheduler,
      KeyValueStore store,
      EntryTable entries,
      Transactions transactions,
      IndexMetadata metadata) {
    this.scheduler = scheduler;
    this.store = store;
    this.entries = entries;
    this.transactions = transactions;
    this.metadata = metadata;
    this.isUsed =
        !store.scanRows(Table.CATALOG.getStartKey(), Table.CATALOG.getEndKey(), 1).isEmpty();
    requestRefresh();
  }

  /** Returns the total size of the live files below {@code directory}. */
  public CompletableFuture<Long> computeSize(String directory) {
    Deque<Subtree> stack = new ArrayDeque<>();
    Subtree root = new Subtree(directory);
    stack.push(root);
    return TaskLoop.repeatStep(
            scheduler,
            () -> {
              long endCount = readRowCount + SLICE_ROW_COUNT;
              while (readRowCount < endCount && !stack.isEmpty()) {
                readRowCount += STEP_ROW_COUNT;
                stack.element().runStep(stack);
              }
              return !stack.isEmpty();
            })
        .thenApply(_ -> root.totalBytes);
  }

  /**
   * Passes each name row of {@code directory}, or of its subtree, with the row's directory to
   * {@code visitor}, until it returns false. Concurrent changes can cause repeated or stale names.
   * A directory's name ends with a slash.
   */
  public CompletableFuture<Void> visitNames(
      String directory, boolean isRecursive, BiPredicate<String, List<String>> visitor) {
    CompletableFuture<?> isCurrent =
        isRecursive
            ? computeSize(directory)
            : TaskLoop.repeatStep(scheduler, () -> loadSummary(directory) == null);
    byte[] toKey =
        isRecursive && directory.isEmpty()
            ? getKey(SUMMARY, "")
            : getKey(NAMES, directory + (char) (isRecursive ? '/' + 1 : 1));
    return isCurrent.thenCompose(_ ->
        TaskLoop.visitRows(
            scheduler,
            store,
            getKey(NAMES, directory),
            toKey,
            row -> {
              String key = Table.readText(row.key(), 1 + NAMES.length());
              String parent = key.substring(0, key.indexOf(SEPARATOR));
              return !PathKeys.isWithin(parent, directory)
                  || visitor.test(
                      parent,
                      RowCodec.parseRow(() ->
                          readNames(
                              new RowReader(row.value(), key.substring(parent.length() + 1)))));
            }));
  }

  void invalidateEntry(Entry before, Entry after) {
    if (before.isLive() == after.isLive()
        && before.hasLiveFile() == after.hasLiveFile()
        && (before.childCount() == 0) == (after.childCount() == 0)
        && getFileBytes(before) == getFileBytes(after)) {
      return;
    }
    requestRefresh();
    if (!isUsed) {
      return;
    }
    if (before.childCount() > 0 && after.childCount() == 0) {
      deleteNameRows(after.path(), "", null);
    }
    String directory = PathKeys.getParent(after.path());
    markSubtreesOutdated(directory);
    SummaryBuilder builder = buildersByDirectory.get(directory);
    if (builder != null) {
      builder.isOutdated = true;
    }
    if (!directory.equals(invalidDirectory)) {
      invalidDirectory = directory;
      store.deleteKey(getKey(SUMMARY, directory));
      for (String path = after.path(); !path.isEmpty(); path = PathKeys.getParent(path)) {
        store.deleteKey(getKey(TOTAL, PathKeys.getParent(path)));
      }
    }
  }

  /** Keeps running queries from storing what they read before a reset of the index. */
  public void invalidateQueries() {
    runningSubtrees.forEach(subtree -> subtree.isOutdated = true);
    buildersByDirectory.clear();
  }

  /** Call before the store is closed. */
  public void cancelRefresh() {
    if (refreshTimer != null) {
      refreshTimer.cancel();
    }
  }

  private void markSubtreesOutdated(String changedDirectory) {
    for (Subtree subtree : runningSubtrees) {
      subtree.isOutdated |= PathKeys.isWithin(changedDirectory, subtree.directory);
    }
  }

  private void requestRefresh() {
    hasRecentChange = true;
    if (!isRefreshScheduled && metadata.getCount(Counter.FILES) >= MIN_REFRESHED_FILE_COUNT) {
      isRefreshScheduled = true;
      scheduleRefresh(1);
    }
  }

  private void scheduleRefresh(int delayCount) {
    hasRecentChange = false;
    refreshTimer =
        scheduler.scheduleTask(
            REFRESH_DELAY,
            () -> {
              if (hasRecentChange && delayCount < MAX_REFRESH_DELAY_COUNT) {
                scheduleRefresh(delayCount + 1);
              } else {
                refreshRows();
              }
            });
  }

  private void refreshRows() {
    hasRecentChange = false;
    scheduler.observeFuture(
        computeSize(""),
        _ -> {
          isRefreshScheduled = false;
          if (hasRecentChange) {
            requestRefresh();
          }
        });
  }

  /** Returns the stored summary, or does one step of building it. Null means more steps remain. */
  private @Nullable Summary loadSummary(String directory) {
    byte[] value = store.getValue(getKey(SUMMARY, directory));
    if (value == null) {
      isUsed = true;
      return buildersByDirectory.computeIfAbsent(directory, SummaryBuilder::new).readPage();
    }
    RowReader row = new RowReader(value);
    return RowCodec.parseRow(() -> new Summary(row.readNumber(), readNames(row)));
  }

  private static List<String> readNames(RowReader row) throws FormatException {
    List<String> names = new ArrayList<>();
    for (int count = row.readCount(); count > 0; count--) {
      names.add(row.readPath());
    }
    return names;
  }

  private static byte[] appendNames(RowWriter row, List<String> names) {
    row.writeNumber(names.size());
    names.forEach(row::writePath);
    return row.toBytes();
  }

  /**
   * Deletes the rows after {@code afterName} up to {@code lastName}, or to the end if it is null.
   */
  private void deleteNameRows(String directory, String afterName, @Nullable String lastName) {
    byte[] toKey =
        lastName == null
            ? getKey(NAMES, directory + (char) 1)
            : getNameKey(directory, lastName + SEPARATOR);
    store
        .scanRows(getNameKey(directory, afterName + SEPARATOR), toKey, Integer.MAX_VALUE)
        .forEach(row -> store.deleteKey(row.key()));
  }

  /** An empty directory gets no rows, because no change would delete them. */
  private void putRow(String directory, byte[] key, byte[] value) {
    if (directory.isEmpty() || entries.getEntry(directory).childCount() > 0) {
      invalidDirectory = null;
      store.putValue(key, value);
      transactions.markDirty();
    }
  }

  /** The key has the row's last name, so a reader misses no name while rows are being replaced. */
  private static byte[] getNameKey(String directory, String lastName) {
    return getKey(NAMES, directory + SEPARATOR + lastName);
  }

  private static byte[] getKey(String kind, String text) {
    return Table.CATALOG.getKey(kind + text);
  }

  private static long getFileBytes(Entry entry) {
    long maxBytes = 0;
    for (Version version : entry.getLive()) {
      maxBytes = Math.max(maxBytes, version.item().getFileSize());
    }
    return maxBytes;
  }

  /** Rewrites the name rows of one directory. Concurrent queries share it. */
  private final class SummaryBuilder {
    private final String directory;
    private final List<String> subdirectories = new ArrayList<>();
    private String afterName = "";
    private long fileBytes;
    private boolean isOutdated;

    SummaryBuilder(String directory) {
      this.directory = directory;
    }

    @Nullable Summary readPage() {
      List<Entry> page = entries.listChildren(directory, afterName, ROW_NAME_COUNT);
      readRowCount += page.size();
      List<String> names = new ArrayList<>();
      String name = afterName;
      for (Entry entry : page) {
        name = PathKeys.getName(entry.path());
        fileBytes += getFileBytes(entry);
        if (entry.childCount() > 0) {
          subdirectories.add(name);
        }
        if (entry.isLive()) {
          names.add(entry.childCount() == 0 && entry.hasLiveFile() ? name : name + '/');
        }
      }
      boolean isLast = page.size() < ROW_NAME_COUNT;
      deleteNameRows(directory, afterName, isLast ? null : name);
      if (!names.isEmpty()) {
        putRow(directory, getNameKey(directory, name), appendNames(new RowWriter(name), names));
      }
      afterName = name;
      return isLast ? finishSummary() : null;
    }

    private Summary finishSummary() {
      buildersByDirectory.remove(directory);
      if (isOutdated) {
        // A query that began after the change must not store its total either.
        markSubtreesOutdated(directory);
      } else {
        RowWriter row = new RowWriter();
        row.writeNumber(fileBytes);

        putRow(directory, getKey(SUMMARY, directory), appendNames(row, subdirectories));
      }
      return new Summary(fileBytes, subdirectories);
    }
  }

  /** One directory in the depth-first computation of a total. */
  private final class Subtree {
    private final String directory;
    private final boolean isStored;
    private @Nullable Summary summary;
    private int nextIndex;
    private long totalBytes;
    private boolean isOutdated;

    Subtree(String directory) {
      byte[] value = store.getValue(getKey(TOTAL, directory));
      this.directory = directory;
      this.isStored = value != null;
      this.totalBytes = value == null ? 0 : ByteBuffer.wrap(value).getLong();
      runningSubtrees.add(this);
    }

    void runStep(Deque<Subtree> stack) {
      if (!isStored) {
        summary = summary == null ? loadSummary(directory) : summary;
        if (summary == null) {
          return;
        }
        if (nextIndex < summary.subdirectories().size()) {
          stack.push(
              new Subtree(PathKeys.joinPath(directory, summary.subdirectories().get(nextIndex++))));
          return;
        }
        totalBytes += summary.fileBytes();
        if (!isOutdated && !summary.subdirectories().isEmpty()) {
          putRow(
              directory,
              getKey(TOTAL, directory),
              ByteBuffer.allocate(Long.BYTES).putLong(totalBytes).array());
        }
      }
      runningSubtrees.remove(stack.pop());
      if (!stack.isEmpty()) {
        stack.element().totalBytes += totalBytes;
      }
    }
  }
}
