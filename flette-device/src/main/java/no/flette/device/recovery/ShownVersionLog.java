package no.flette.device.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.PathKeys;
import no.flette.device.index.Counter;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.IndexCursor;
import no.flette.device.index.IndexMetadata;
import no.flette.device.index.LocalFile;
import no.flette.device.work.Backoff;
import no.flette.device.work.FolderContext;
import no.flette.grid.format.FormatException;
import no.flette.platform.Lane;
import no.flette.platform.Scheduler;
import no.flette.platform.Workers;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Records in the working copy which version each file shows. After the loss of the index, that
 * identifies a file whose version the grid has collected, so a deleted file does not return.
 *
 * <p>The log follows the index asynchronously, one write at a time, so no save waits for it. The
 * index stores the log's size while the log is complete and durable. Any other log is rewritten
 * from the index, but never during a rebuild, which needs its records.
 */
public final class ShownVersionLog {
  private static final Duration APPEND_DELAY = Duration.ofMillis(50);

  /** A power loss that damages the index also drops the records that are not synced. */
  private static final Duration SYNC_DELAY = Duration.ofMillis(100);

  private static final int SLICE_ENTRY_COUNT = 256;
  private static final int MAX_READ_RETRY_COUNT = 8;
  private static final long MAX_SMALL_LOG_BYTES = 256 << 10;

  private final FolderContext context;
  private final Scheduler scheduler;
  private final FolderIndex index;
  private final ShownVersionFile file;
  private final IndirectRemovals indirectRemovals = new IndirectRemovals();
  private List<ShownVersion> unwritten = new ArrayList<>();
  private ShownVersionTable previousRecords = ShownVersionTable.EMPTY;
  private final BitSet replacedSlots = new BitSet();
  private final Set<String> pinnedPaths = new HashSet<>();
  private long size;

  /** Includes the withheld files, which the index does not count. */
  private long rewrittenSize;

  private boolean isBusy = true;
  private boolean needsRewrite;
  private int failureCount;
  private long stepCount;

  /** The last path that the replacement has, while one is being written. */
  private @Nullable IndexCursor rewriteCursor;

  private boolean isSyncScheduled;

  public ShownVersionLog(FolderContext context) {
    this.context = context;
    this.scheduler = context.getScheduler();
    this.index = context.index();
    this.file = new ShownVersionFile(context.workingCopy());
  }

  /** Starts recording. The result has the earlier records if the index is being rebuilt. */
  public CompletableFuture<ShownVersionTable> openLog() {
    index.addLocalObserver(this::recordChange);
    index
        .getJournal()
        .listSpooled()
        .forEach(spooled -> indirectRemovals.updateSpool(spooled, true));
    index
        .getJournal()
        .addSpoolObserver((spooled, isStored) -> {
          if (indirectRemovals.updateSpool(spooled, isStored)
              && !awaitsMatch(index.getEntry(spooled.path()))) {
            addRecord(createRecord(index.getEntry(spooled.path())));
          }
        });
    index.getJournal().listLoaded().stream()
        .filter(document -> document.pinned() != null)
        .forEach(document -> pinnedPaths.add(document.path()));
    index.getJournal().setPinObserver(this::recordPin);
    index.listConflictPaths("", Integer.MAX_VALUE).stream()
        .map(index::getEntry)
        .forEach(entry -> indirectRemovals.updateEntry(entry, entry));
    CompletableFuture<ShownVersionTable> table = new CompletableFuture<>();
    long expectedSize = index.getMetadata().getShownLogSize();
    if (index.getMetadata().isRebuilding()) {
      needsRewrite = true;
      loadTable(table, 0);
    } else {
      table.complete(loadUnmatchedRecords());
      runStep(Lane.BULK, file::getSize, actualSize -> needsRewrite = actualSize != expectedSize);
    }
    return table;
  }

  /**
   * Drops the records of the previous index. While some paths are not read, the index keeps the
   * records that no row has replaced.
   */
  public void finishRebuild(boolean hasUnreadRoots) {
    index
        .getJournal()
        .setUnmatchedRecords(
            hasUnreadRoots ? previousRecords.encodeShownRecords(replacedSlots) : new byte[0]);
    previousRecords = hasUnreadRoots ? previousRecords : ShownVersionTable.EMPTY;
    scheduleStep();
  }

  /** Returns whether this run has replaced the earlier record of {@code path}. */
  public boolean isRecordReplaced(String path) {
    return replacedSlots.get(previousRecords.findSlot(path));
  }

  private ShownVersionTable loadUnmatchedRecords() {
    try {
      previousRecords =
          ShownVersionTable.parseLog(index.getJournal().getUnmatchedRecords(), Long.MIN_VALUE);
    } catch (IOException error) {
      index.reportDamage("the records of the unread paths are invalid: " + error.getMessage());
    }
    return previousRecords;
  }

  /** Runs a pending sync at once, so that the next start need not rewrite the log. Blocking. */
  public void syncBeforeClose() {
    if (isSyncScheduled && !isBusy && !needsRewrite) {
      try {
        file.syncRecords();
        index.getMetadata().setShownLogSize(size);
      } catch (IOException error) {
        warnOfRewrite(error);
      }
    }
  }

  private void loadTable(CompletableFuture<ShownVersionTable> table, int attempt) {
    scheduler.observeFuture(
        scheduler.offloadWork(Lane.INTERACTIVE, file::recoverTable),
        loaded -> {
          if (loaded.getByteCount() == 0) {
            unwritten.addFirst(ShownVersion.WITHHELD_ROOT);
          }
          previousRecords = loaded;
          table.complete(loaded);
          advanceLog();
        },
        error -> {
          if (attempt < MAX_READ_RETRY_COUNT && !(error instanceof FormatException)) {
            scheduler.scheduleTask(Backoff.getDelay(attempt), () -> loadTable(table, attempt + 1));
          } else {
            table.complete(ShownVersionTable.EMPTY);
            discardLog(error);
          }
        });
  }

  private void recordChange(Entry before, Entry after) {
    ShownVersion shown = createRecord(after);
    // A restarted rebuild needs the lost index's record of an unmatched file.
    if (!shown.hasSameRecord(createRecord(before))
        && !(before.local() == null && awaitsMatch(after))) {
      addRecord(shown);
    } else if (after.local() == null && awaitsMatch(before)) {
      recordUnmatchedRemoval(before);
    }
    indirectRemovals
        .updateEntry(before, after)
        .forEach(path -> addRecord(createRecord(index.getEntry(path))));
    if (before.hasUnpublishedMove() != after.hasUnpublishedMove()) {
      after.copyPaths().forEach(path -> addRecord(createRecord(index.getEntry(path))));
    }
  }

  private boolean awaitsMatch(Entry entry) {
    return entry.local() != null
        && entry.local().hasUnknownBase()
        && index.getMetadata().isRebuilding();
  }

  /**
   * An offline rebuild matches nothing, and forgets a file that its user deletes. Its record lets
   * {@link LostChanges} recover that delete. A file that left with its directory may be renamed.
   */
  private void recordUnmatchedRemoval(Entry entry) {
    LocalFile row = Objects.requireNonNull(entry.local());
    String parentPath = PathKeys.getParent(entry.path());
    LocalFile parent = index.getEntry(parentPath).local();
    IndexMetadata metadata = index.getMetadata();
    Dot dot = previousRecords.findDot(entry.path(), row.snapshot(), ShownVersion.Kind.SHOWN);
    if (dot != null
        && row.isRemoved()
        && !row.isDirectory()
        && (parentPath.isEmpty() || (parent != null && !parent.isRemoved()))
        && (metadata.isRootIntact() || metadata.isRootCurrentCopy())
        && !isRecordReplaced(entry.path())) {
      ShownVersion removal =
          new ShownVersion(entry.path(), ShownVersion.Kind.REMOVED, dot, row.snapshot());
      previousRecords.replaceRecord(removal);
      addRecord(removal);
    }
  }

  private void recordPin(String path, boolean isPinned) {
    LocalFile file =
        (isPinned ? pinnedPaths.add(path) : pinnedPaths.remove(path))
            ? index.getEntry(path).local()
            : null;
    if (file != null && file.isPublished()) {
      addRecord(createRecord(index.getEntry(path)));
    }
  }

  /** Returns the record of {@code entry}, and those that it implies for other paths. */
  private Stream<ShownVersion> streamRecords(Entry entry) {
    return Stream.concat(
            Stream.of(entry),
            indirectRemovals.updateEntry(entry, entry).stream().map(index::getEntry))
        .map(this::createRecord);
  }

  private ShownVersion createRecord(Entry entry) {
    ShownVersion removal = entry.local() == null ? indirectRemovals.findRecord(entry.path()) : null;
    if (removal != null) {
      return removal;
    }
    LocalFile.Copy copy = entry.local() == null ? null : entry.local().copy();
    Entry owner = copy == null ? entry : index.getEntry(copy.ownerPath());
    return ShownVersion.fromEntry(entry, owner, pinnedPaths.contains(entry.path()));
  }

  private void addRecord(ShownVersion shown) {
    unwritten.add(shown);
    if (previousRecords.getByteCount() > 0) {
      replacedSlots.set(previousRecords.findSlot(shown.path()));
    }
    index.getMetadata().setShownLogSize(IndexMetadata.UNKNOWN_SIZE);
    scheduleStep();
  }

  private void scheduleStep() {
    if (!isBusy) {
      isBusy = true;
      scheduler.scheduleTask(APPEND_DELAY, this::advanceLog);
    }
  }

  private void advanceLog() {
    isBusy = true;
    List<ShownVersion> records = unwritten;
    unwritten = new ArrayList<>();
    long neededSize =
        Math.max(rewrittenSize, index.getCount(Counter.PUBLISHED) * ShownVersion.RECORD_BYTES);
    needsRewrite |= size > Math.max(MAX_SMALL_LOG_BYTES, neededSize * 3 / 2);
    if (needsRewrite && !index.getMetadata().isRebuilding()) {
      rewriteSlice(records);
    } else if (!records.isEmpty()) {
      runStep(Lane.INTERACTIVE, () -> file.appendRecords(records), _ -> scheduleSync());
    } else {
      isBusy = false;
    }
  }

  /** {@code records} precede the slice, which is newer, and keep the old log current as well. */
  private void rewriteSlice(List<ShownVersion> records) {
    boolean isFirst = rewriteCursor == null;
    IndexCursor cursor =
        rewriteCursor == null ? new IndexCursor(index, SLICE_ENTRY_COUNT) : rewriteCursor;
    List<Entry> entries = cursor.readPage();
    boolean isLast = cursor.isExhausted();
    List<ShownVersion> block =
        Stream.concat(
                records.stream().filter(shown -> !shown.equals(ShownVersion.WITHHELD_ROOT)),
                entries.stream().flatMap(this::streamRecords).filter(shown -> shown.dot() != null))
            .toList();
    ShownVersion identity = ShownVersion.fromIdentity(context.workingCopy().marker().getIdentity());
    rewriteCursor = isLast ? null : cursor;
    needsRewrite = !isLast;
    index.getMetadata().setShownLogSize(IndexMetadata.UNKNOWN_SIZE);
    runStep(
        Lane.BULK,
        () -> {
          if (isFirst) {
            file.startReplacement();
            file.appendToReplacement(List.of(identity));
          }
          long oldSize = file.appendRecords(records);
          file.appendToReplacement(block);
          return isLast ? file.finishReplacement() : oldSize;
        },
        newSize -> {
          rewrittenSize = newSize;
          scheduleSync();
        });
  }

  private void scheduleSync() {
    if (!isSyncScheduled) {
      isSyncScheduled = true;
      scheduler.scheduleTask(SYNC_DELAY, this::syncLog);
    }
  }

  /** Runs beside the writes, so that a slow fsync does not delay them. */
  private void syncLog() {
    long syncedStepCount = isBusy ? -1 : stepCount;
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.BULK, file::syncRecords),
        _ -> {
          isSyncScheduled = false;
          if (isBusy || stepCount != syncedStepCount) {
            scheduleSync();
          } else if (!needsRewrite) {
            index.getMetadata().setShownLogSize(size);
          }
        },
        _ -> {
          isSyncScheduled = false;
          needsRewrite = true;
          scheduleStep();
        });
  }

  private void runStep(Lane lane, Callable<Long> step, LongConsumer onSuccess) {
    stepCount++;
    scheduler.observeFuture(
        scheduler.offloadWork(lane, step),
        newSize -> {
          size = newSize;
          failureCount = 0;
          onSuccess.accept(newSize);
          if (needsRewrite && !index.getMetadata().isRebuilding()) {
            advanceLog();
          } else {
            isBusy = false;
            if (!unwritten.isEmpty()) {
              scheduleStep();
            }
          }
        },
        this::discardLog);
  }

  /** A log that lacks a record could identify a file that was since deleted and put back. */
  private void discardLog(IOException cause) {
    if (failureCount == 0) {
      warnOfRewrite(cause);
    }
    needsRewrite = true;
    rewriteCursor = null;
    unwritten.clear();
    unwritten.add(ShownVersion.WITHHELD_ROOT);
    index.getMetadata().setShownLogSize(IndexMetadata.UNKNOWN_SIZE);
    Duration delay = Backoff.getDelay(failureCount++);
    scheduler.observeFuture(
        Workers.runAction(scheduler, Lane.BULK, file::deleteRecords),
        _ -> scheduler.scheduleTask(delay, this::advanceLog),
        error -> scheduler.scheduleTask(delay, () -> discardLog(error)));
  }

  private void warnOfRewrite(IOException cause) {
    LoggerFactory.getLogger(ShownVersionLog.class)
        .warn(
            "folder {}: the log of shown versions will be rewritten: {}",
            context.folderName(),
            cause.getMessage());
  }
}
