package no.flette.device.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import no.flette.core.CommittedSegment;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.Version;
import no.flette.device.index.Counter;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/**
 * The counterpart of {@link ForgottenSaves} for moves. An image of a whole device has a queued
 * rename in its index, or only on disk, where the first scan finds it. Publishing it again would
 * undo any later rename or delete. Confined to the event loop.
 */
public final class ForgottenMoves {
  private static final int MAX_FILE_COUNT = 200_000;

  private record Move(String sourcePath, String targetPath, int depth, long rank) {}

  private final FolderContext context;
  private final long startMillis;
  private Map<FileId, List<Move>> movesById = new HashMap<>();

  /** The files whose queued move this run has extended, so that its target is the user's latest. */
  private Set<FileId> extendedIds = new HashSet<>();

  private boolean isFirstScanRunning = true;

  /** The lowest time of a move that followed the start or the first scan, and so is in no image. */
  private long firstNewMoveMillis = Long.MAX_VALUE;

  public ForgottenMoves(FolderContext context) {
    this.context = context;
    this.startMillis = context.environment().clock().getWallMillis();
  }

  /** Starts after the first scan was requested. */
  public void startTracking() {
    context
        .getScheduler()
        .observeFuture(
            context.generations().awaitWork(Generations.Kind.EXAMINATION),
            _ -> {
              isFirstScanRunning = false;
              clearIfUnused();
            });
  }

  /** Notes a segment that is about to be merged. */
  public void addSegment(CommittedSegment committed) {
    if (!mayHaveQueuedMoves() || !ForgottenSaves.isForgotten(context, committed)) {
      return;
    }
    for (LogRecord record : committed.segment().records()) {
      if (record.item() instanceof Item.Location location
          && record.lineage().creationDot() != null
          && movesById.size() < MAX_FILE_COUNT) {
        movesById
            .computeIfAbsent(
                new FileId(record.path(), record.lineage().creationDot()), _ -> new ArrayList<>(1))
            .add(
                new Move(
                    location.sourcePath(),
                    record.getWrittenPath(),
                    location.depth(),
                    record.rank()));
      }
    }
  }

  /** Notes a renamed entry before its locations are created. A rename sets its change time. */
  public void observeTarget(FileStat stat) {
    if (TimeUnit.NANOSECONDS.toMillis(stat.changeNanos()) > startMillis) {
      firstNewMoveMillis =
          Math.min(firstNewMoveMillis, context.environment().clock().getWallMillis());
    }
  }

  /** Notes an unpublished location that this run has created, before it is indexed. */
  public void observeLocation(FileId id, Version location) {
    if (!isFirstScanRunning) {
      firstNewMoveMillis = Math.min(firstNewMoveMillis, location.timeMillis());
      return;
    }
    FileState file = context.index().findFile(id);
    if (file != null && file.findUnpublishedLocation() != null) {
      extendedIds.add(id);
    }
  }

  /** Returns whether an earlier run published the unpublished location of {@code file}. */
  public boolean isPublished(FileState file) {
    Version location = Objects.requireNonNull(file.findUnpublishedLocation());
    if (location.timeMillis() >= firstNewMoveMillis) {
      return false;
    }
    FileMove queued = FileMove.ofLocation(file, location);
    FileState published = file.findPublishedState();
    boolean isAtSource = published != null && published.getPath().equals(queued.sourcePath());
    // A rank is at least the time of its move. A scan does not know when a rename happened.
    long minRank = location.timeMillis() < startMillis ? location.timeMillis() : Long.MIN_VALUE;
    // Another target shows that the earlier run combined the move with a later one.
    return (!isAtSource && hasMovedFromTarget(published, queued))
        || movesById.getOrDefault(file.id(), List.of()).stream()
            .anyMatch(move ->
                move.sourcePath().equals(queued.sourcePath())
                    && move.depth() <= queued.depth()
                    && move.rank() >= minRank
                    && ((!isAtSource && !extendedIds.contains(file.id()))
                        || move.targetPath().equals(queued.targetPath())));
  }

  /** Frees the moves once no queued one can match them. */
  public void clearIfUnused() {
    if (!mayHaveQueuedMoves()) {
      extendedIds = new HashSet<>();
      movesById = new HashMap<>();
    }
  }

  /** This evidence needs no segment, so a checkpoint has it too. */
  private static boolean hasMovedFromTarget(@Nullable FileState published, FileMove queued) {
    Version location = published == null ? null : published.findLocation();
    return location != null
        && !queued.sourcePath().equals(queued.targetPath())
        && FileState.getMove(location).sourcePath().equals(queued.targetPath());
  }

  private boolean mayHaveQueuedMoves() {
    return isFirstScanRunning || context.index().getCount(Counter.UNPUBLISHED_MOVES) > 0;
  }
}
