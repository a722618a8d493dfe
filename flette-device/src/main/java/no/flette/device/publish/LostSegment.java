package no.flette.device.publish;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.index.Entry;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.LocalFile;
import no.flette.device.index.Snapshot;
import no.flette.device.work.FolderContext;
import no.flette.device.work.WorkToken;
import no.flette.platform.fs.FileStat;
import org.slf4j.LoggerFactory;

/**
 * Publishes the paths of a segment again after the servers lost it before its commit (P6). Servers
 * do not repair a prepared segment, so replacing its holders during the writer's absence loses it.
 *
 * <p>The new records replace the lost dots, so a copy of the segment that reappears is harmless.
 */
final class LostSegment {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  /** The indexed state of a deleted file, which makes the next capture publish the delete. */
  private static final Snapshot DELETED_FILE =
      new Snapshot(
          new FileStat(FileStat.Type.FILE, 0, 0, 0, 0, false, false),
          Hash.computeHash(new byte[0]),
          true);

  private final FolderContext context;
  private final FolderIndex index;
  private final ChangeQueue queue;
  private final DotSet dots;
  private final List<String> paths;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  LostSegment(FolderContext context, ChangeQueue queue, DotSet dots, List<String> paths) {
    this.context = context;
    this.index = context.index();
    this.queue = queue;
    this.dots = dots;
    this.paths = paths;
  }

  /** Completes when the replacements are sealed and no version of the segment is live. */
  CompletableFuture<Void> republishPaths() {
    LoggerFactory.getLogger(LostSegment.class)
        .warn(
            "folder {}: the servers lost the uncommitted segment {}; publishing its {} paths again",
            context.folderName(),
            dots,
            paths.size());
    // An index that was reset has none of the dots, and its adoption publishes the files.
    if (index.getKnowledge().containsAll(dots)) {
      paths.forEach(this::republishPath);
    }
    awaitReplacement();
    return result;
  }

  /** Any other local state is newer, and a checkpoint carries the rest of the record's effect. */
  private void republishPath(String path) {
    if (context.swapLocks().isLocked(path)) {
      WorkToken token = context.localWork().openToken();
      context
          .swapLocks()
          .awaitUnlock(
              path,
              () ->
                  context
                      .getScheduler()
                      .execute(() -> {
                        republishPath(path);
                        token.close();
                      }));
      return;
    }
    Entry entry = index.getEntry(path);
    LocalFile main = entry.getMain();
    if (main != null && !main.base().computeDifference(dots).equals(main.base())) {
      index.setLocal(path, main.markUnpublished(main.base()));
      queue.addChange(path);
    } else if (entry.local() == null && !entry.isLive() && !queue.containsPath(path)) {
      index.setLocal(path, new LocalFile(null, dots, null, DELETED_FILE, null, true));
      queue.addChange(path);
    }
  }

  /** Polls, because a blocked path ends its wait without being published. */
  private void awaitReplacement() {
    context
        .getScheduler()
        .observeFuture(
            context.localWork().awaitOpenTokens(),
            _ -> {
              if (paths.stream().anyMatch(this::hasLostVersion)) {
                context.getScheduler().scheduleTask(POLL_INTERVAL, this::awaitReplacement);
              } else {
                result.complete(null);
              }
            });
  }

  private boolean hasLostVersion(String path) {
    return index.getEntry(path).getLive().stream()
        .anyMatch(version -> dots.containsDot(version.dot()));
  }
}
