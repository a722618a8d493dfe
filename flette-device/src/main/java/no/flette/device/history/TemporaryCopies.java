package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.CopyNames;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import no.flette.platform.Lane;

/**
 * Keeps a moved file in the working copy while it has lost its present name and lacks its former
 * one. So neither a crash nor a failed write leaves its content only in the history.
 */
record TemporaryCopies(FolderContext context, Restorations restorations) {
  static final String RESTORE_PREFIX = "restore-";

  /** An undo uses the first one that no rule ignores. */
  static final List<String> PREFIXES = List.of("undo-", RESTORE_PREFIX);

  static boolean isCopyPath(String path) {
    String name = PathKeys.getName(path);
    return PREFIXES.stream().anyMatch(name::startsWith) && CopyNames.hasMarker(name);
  }

  /** Writes {@code version} to the vacant {@code path}; false if that already has the content. */
  CompletableFuture<Boolean> createCopy(String path, Version version) {
    return BusyRetry.runAttempts(
        context, () -> restorations.restorePath(path, version, false, Lane.BULK));
  }

  /** Removes the published copy at {@code path}, unless a user has changed it. */
  CompletableFuture<Boolean> removeCopy(String path, Version version) {
    return BusyRetry.runAttempts(
        context,
        () -> {
          Entry entry = restorations.getEntry(path);
          if (!entry.getLive().stream().allMatch(version::hasContentOf)) {
            throw new IOException("this temporary copy was changed, so it stays");
          }
          return entry.isEmpty()
              ? completedFuture(false)
              : restorations.removePath(path, Lane.BULK);
        });
  }
}
