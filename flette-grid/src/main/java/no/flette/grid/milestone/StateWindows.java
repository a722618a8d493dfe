package no.flette.grid.milestone;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import no.flette.core.Version;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PointInTime;
import no.flette.grid.history.RestrictedPaths;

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
    return visitWindows(
        firstPath ->
            PointInTime.readPage(search, scope, Long.MAX_VALUE, null, firstPath, WINDOW_PATH_COUNT),
        visitor);
  }

  /** With several windows, a first pass finds the restrictions of all. */
  static CompletableFuture<Void> visitWindows(
      Function<String, CompletableFuture<PointInTime.Page>> readWindow, Visitor visitor) {
    RestrictedPaths restricted = new RestrictedPaths();
    Function<PointInTime.Page, CompletableFuture<Void>> addRestrictions =
        window -> {
          restricted.addPage(window);
          return completedFuture(null);
        };
    Function<PointInTime.Page, CompletableFuture<Void>> visit =
        window -> {
          restricted.restrictFiles(window.versionsByPath());
          return visitor.visitWindow(window.mergeImpliedVersions());
        };
    return readWindow
        .apply("")
        .thenCompose(first ->
            first.nextPath() == null
                ? visitRemaining(first, readWindow, visit)
                : visitRemaining(first, readWindow, addRestrictions)
                    .thenCompose(_ -> readWindow.apply(""))
                    .thenCompose(window -> visitRemaining(window, readWindow, visit)));
  }

  private static CompletableFuture<Void> visitRemaining(
      PointInTime.Page window,
      Function<String, CompletableFuture<PointInTime.Page>> readWindow,
      Function<PointInTime.Page, CompletableFuture<Void>> visit) {
    if (!window.problems().isEmpty()) {
      return failedFuture(
          new IOException(
              "the folder cannot be read completely: " + String.join("; ", window.problems())));
    }
    String nextPath = window.nextPath();
    return visit
        .apply(window)
        .thenCompose(_ ->
            nextPath == null
                ? completedFuture(null)
                : readWindow
                    .apply(nextPath)
                    .thenCompose(next -> visitRemaining(next, readWindow, visit)));
  }
}
