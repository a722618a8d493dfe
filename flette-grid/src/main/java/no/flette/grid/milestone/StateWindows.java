package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import no.flette.core.Version;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PointInTime;

/** Reads the present state of a subtree from the log, in windows of home paths. */
public final class StateWindows {
  /** Each window reads the log again. */
  private static final int WINDOW_PATH_COUNT = 150_000;

  /** Receives one window. The next is read once its result completes. */
  public interface Visitor {
    CompletableFuture<Void> visitWindow(NavigableMap<String, List<Version>> versionsByPath);
  }

  private StateWindows() {}

  /** Fails if a window may be incomplete. */
  public static CompletableFuture<Void> visitWindows(
      LogSearch search, FileScope scope, Visitor visitor) {
    return visitWindows(search, scope, visitor, "");
  }

  private static CompletableFuture<Void> visitWindows(
      LogSearch search, FileScope scope, Visitor visitor, String firstPath) {
    return PointInTime.readPage(search, scope, Long.MAX_VALUE, null, firstPath, WINDOW_PATH_COUNT)
        .thenCompose(window -> {
          if (!window.problems().isEmpty()) {
            return failedFuture(
                new IOException(
                    "the folder cannot be read completely: "
                        + String.join("; ", window.problems())));
          }
          String nextPath = window.nextPath();
          return visitor
              .visitWindow(window.mergeImpliedVersions())
              .thenCompose(_ ->
                  nextPath == null
                      ? completedFuture(null)
                      : visitWindows(search, scope, visitor, nextPath));
        });
  }
}
