package no.flette.device.engine;

import java.util.ArrayDeque;
import java.util.Deque;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.Entry;
import no.flette.device.index.LocalFile;
import no.flette.device.work.FolderContext;
import no.flette.device.work.Generations;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replaced ignore rules until the changes of their time are examined. A file that vanished
 * while it was ignored was removed from this device only (I10).
 */
final class FormerFilters {
  private final FolderContext context;
  private final Deque<PathFilter> filters = new ArrayDeque<>();
  private @Nullable PathFilter currentFilter;

  FormerFilters(FolderContext context) {
    this.context = context;
  }

  /** Call for the first rules, and for later ones after their scan is requested. */
  void observeRules() {
    if (currentFilter != null) {
      filters.addLast(currentFilter);
      context
          .getScheduler()
          .observeFuture(
              context.generations().awaitWork(Generations.Kind.EXAMINATION),
              _ -> filters.removeFirst());
    }
    currentFilter = context.filter();
  }

  boolean mayHaveVanishedWhileIgnored(Entry absent) {
    LocalFile file = absent.local();
    return file != null
        && !file.isRemoved()
        && filters.stream()
            .anyMatch(filter -> filter.classifyEntry(absent) == PathFilter.Verdict.IGNORED);
  }
}
