package no.flette.device.ondemand;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.core.Item;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.rows.Entry;
import no.flette.device.work.FolderContext;
import org.jspecify.annotations.Nullable;

/** Lists what the folder has and the working copy lacks. Listing downloads nothing. */
public final class AbsentEntries {
  private static final int PAGE_ROW_COUNT = 500;

  /**
   * What a download of {@code path} would install.
   *
   * @param linkTarget null unless it is a symbolic link
   */
  public record AbsentEntry(
      String path,
      boolean isDirectory,
      @Nullable String linkTarget,
      long size,
      long modifiedNanos,
      Permissions permissions) {}

  /**
   * The state of one path.
   *
   * @param hasRow whether the device has yet to capture a removal of the path from the disk
   * @param isSynced whether a directory at the path is selected and not ignored
   */
  public record Lookup(@Nullable AbsentEntry entry, boolean hasRow, boolean isSynced) {}

  /** Some children of a directory. {@code nextCursor} is null on the last page. */
  public record Listing(List<AbsentEntry> entries, @Nullable String nextCursor) {}

  private final FolderContext context;
  private final Evictions evictions;

  AbsentEntries(FolderContext context, Evictions evictions) {
    this.context = context;
    this.evictions = evictions;
  }

  public CompletableFuture<Lookup> findEntry(String path) {
    return awaitProjection(path)
        .thenApply(_ -> {
          Entry entry = context.index().getEntry(path);
          return new Lookup(
              isAbsent(entry) ? describeEntry(entry) : null,
              hasRow(entry),
              context.filter().classifyPath(path, true) == PathFilter.Verdict.SYNCED);
        });
  }

  /** Returns the absent children that follow {@code cursor}, which is empty for the first page. */
  public CompletableFuture<Listing> listChildren(String directory, String cursor) {
    return awaitProjection(directory)
        .thenApply(_ -> {
          List<Entry> children = context.index().listChildren(directory, cursor, PAGE_ROW_COUNT);
          return new Listing(
              children.stream().filter(this::isAbsent).map(AbsentEntries::describeEntry).toList(),
              children.size() < PAGE_ROW_COUNT ? null : children.getLast().path());
        });
  }

  private CompletableFuture<Void> awaitProjection(String path) {
    return context.index().isProjecting(path)
        ? context.index().awaitProjection()
        : CompletableFuture.completedFuture(null);
  }

  private boolean isAbsent(Entry entry) {
    return entry.isLive()
        && !hasRow(entry)
        && context.filter().classifyPath(entry.path(), entry.showsDirectory())
            == PathFilter.Verdict.SYNCED;
  }

  private boolean hasRow(Entry entry) {
    return entry.getMain() != null && !evictions.isRunning(entry.path());
  }

  private static AbsentEntry describeEntry(Entry entry) {
    String path = entry.path();
    if (entry.showsDirectory()) {
      Permissions permissions = new PathView(entry.view().listDirectories()).getPermissions();
      return new AbsentEntry(path, true, null, 0, 0, permissions);
    }
    Version version = entry.getLive().getFirst();
    return switch (version.item()) {
      case Item.File file ->
          new AbsentEntry(
              path, false, null, file.getFileSize(), file.modifiedNanos(), file.permissions());
      case Item.Symlink link ->
          new AbsentEntry(
              path,
              false,
              link.target(),
              link.target().getBytes(StandardCharsets.UTF_8).length,
              TimeUnit.MILLISECONDS.toNanos(version.timeMillis()),
              Permissions.DEFAULT);
      case Item.Directory directory ->
          new AbsentEntry(path, true, null, 0, 0, directory.permissions());
    };
  }
}
