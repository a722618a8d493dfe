package no.flette.device.ondemand;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.core.CopyNames;
import no.flette.core.Item;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Projection;
import no.flette.core.Sibling;
import no.flette.core.Version;
import no.flette.device.claims.ClaimProtection;
import no.flette.device.filter.LinkTargets;
import no.flette.device.filter.PathFilter;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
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
   * @param isEvicted whether {@code entry} has the content that an eviction removed
   */
  public record Lookup(@Nullable AbsentEntry entry, boolean hasRow, boolean isEvicted) {}

  /** Some children of a directory. {@code nextCursor} is null on the last page. */
  public record Listing(List<AbsentEntry> entries, @Nullable String nextCursor) {}

  /**
   * What the rename of a directory means for its absent entries.
   *
   * @param canFollow whether the device can move all of them to synced paths without a download
   */
  public record RenameCheck(boolean hasAbsentEntries, boolean canFollow) {}

  private final FolderContext context;
  private final FolderIndex index;
  private final ClaimProtection protection;
  private final StableDirectories stableDirectories;

  AbsentEntries(
      FolderContext context, ClaimProtection protection, StableDirectories stableDirectories) {

    this.protection = protection;
    this.context = context;
    this.index = context.index();
    this.stableDirectories = stableDirectories;
  }

  public CompletableFuture<Lookup> findEntry(String path) {
    return stableDirectories.readWhenStable(PathKeys.getParent(path), path, () -> lookUpPath(path));
  }

  /** Returns the absent children that follow {@code cursor}, which is empty for the first page. */
  public CompletableFuture<Listing> listChildren(String directory, String cursor) {
    return stableDirectories.readWhenStable(
        directory,
        getLastChildPath(directory),
        () -> {
          List<Entry> children = index.listChildren(directory, cursor, PAGE_ROW_COUNT);
          return new Listing(
              applyClaims(children.stream().flatMap(child -> listAbsent(child).stream()).toList()),
              children.size() < PAGE_ROW_COUNT ? null : children.getLast().path());
        });
  }

  CompletableFuture<RenameCheck> checkRename(String source, String target) {
    boolean[] hasAbsentEntries = {false};
    boolean[] canFollow = {
      context.writeAccess().isGranted()
          && context.filter().getProblem().isEmpty()
          && !index.getMetadata().isRebuilding()
    };
    return stableDirectories
        .readWhenStable(
            source, getLastChildPath(source), () -> new Subtrees(context.getScheduler(), index))
        .thenCompose(subtrees ->
            subtrees.visitLiveEntries(
                source,
                entry -> {
                  if (!entry.path().equals(source) && !listAbsent(entry).isEmpty()) {
                    String path = PathKeys.replacePrefix(entry.path(), source, target);
                    hasAbsentEntries[0] = true;
                    canFollow[0] &= isSynced(path, entry) && PathKeys.findProblem(path).isEmpty();
                  }
                }))
        .thenApply(_ -> new RenameCheck(hasAbsentEntries[0], canFollow[0]));
  }

  /** Returns the path whose download installs {@code path}, which may be a conflict copy's. */
  String getOwnerPath(String path) {
    String name = PathKeys.getName(path);
    if (!CopyNames.hasMarker(name) || index.getEntry(path).isLive()) {
      return path;
    }
    // A long name is shortened in its copies, so only the siblings show the owner.
    String directory = PathKeys.getParent(path);
    Entry likely = index.getEntry(PathKeys.joinPath(directory, CopyNames.removeMarker(name)));
    return (likely.isConflict() ? List.of(likely) : index.listChildren(directory))
        .stream()
            .filter(entry -> getAbsentCopies(entry).containsKey(path))
            .map(Entry::path)
            .findFirst()
            .orElse(path);
  }

  /** A move is projected in the order of the paths, so a directory is final before its children. */
  private static String getLastChildPath(String directory) {
    return PathKeys.joinPath(directory, Character.toString(Character.MAX_CODE_POINT));
  }

  private Lookup lookUpPath(String path) {
    Entry entry = index.getEntry(path);
    AbsentEntry absent =
        applyClaims(listAbsent(index.getEntry(getOwnerPath(path)))).stream()
            .filter(candidate -> candidate.path().equals(path))
            .findFirst()
            .orElse(null);
    LocalFile evicted = absent == null ? null : index.getOnDemandTable().findEvictedFile(entry);
    return new Lookup(
        absent,
        hasRow(entry),
        evicted != null
            && !entry.showsDirectory()
            && evicted.snapshot().hasContentOf(getMainVersion(entry).item()));
  }

  private List<AbsentEntry> applyClaims(List<AbsentEntry> entries) {
    Set<String> claimedPaths = entries.isEmpty() ? Set.of() : protection.listProtectedPaths();
    return entries.stream()
        .map(entry ->
            claimedPaths.contains(entry.path()) && !entry.isDirectory()
                ? new AbsentEntry(
                    entry.path(),
                    false,
                    entry.linkTarget(),
                    entry.size(),
                    entry.modifiedNanos(),
                    entry.permissions().withReadOnly(true))
                : entry)
        .toList();
  }

  private List<AbsentEntry> listAbsent(Entry entry) {
    if (!entry.isLive() || !isSynced(entry.path(), entry)) {
      return List.of();
    }
    List<AbsentEntry> entries = new ArrayList<>(1);
    if (!hasRow(entry)) {
      entries.add(
          entry.showsDirectory()
              ? describeDirectory(
                  entry.path(), new PathView(entry.view().listDirectories()).getPermissions())
              : describeVersion(entry.path(), getMainVersion(entry)));
    }
    getAbsentCopies(entry).forEach((path, version) -> entries.add(describeVersion(path, version)));
    return entries;
  }

  /** Returns the versions of the conflict copies that are not installed, by their paths. */
  private Map<String, Version> getAbsentCopies(Entry entry) {
    if (!entry.isConflict()) {
      return Map.of();
    }
    Map<String, Version> versionsByPath = new LinkedHashMap<>();
    for (Sibling copy : projectEntry(entry).copies()) {
      if (!index.getShownDots(entry.path()).containsDot(copy.version().dot())) {
        versionsByPath.put(CopyNames.getConflictPath(entry.path(), copy.version()), copy.version());
      }
    }
    return versionsByPath;
  }

  private Version getMainVersion(Entry entry) {
    return Objects.requireNonNull(projectEntry(entry).main()).version();
  }

  private Projection projectEntry(Entry entry) {
    return Projection.projectVersions(
        entry.getLive(), context.deviceName(), entry.childCount() > 0);
  }

  private boolean isSynced(String path, Entry entry) {
    return context.filter().classifyPath(path, entry.showsDirectory()) == PathFilter.Verdict.SYNCED;
  }

  /** An eviction may have removed the file of a row that is out of scope, also before a crash. */
  private boolean hasRow(Entry entry) {
    LocalFile main = entry.getMain();
    return main != null && main.presence() == LocalFile.Presence.IN_SCOPE;
  }

  private static AbsentEntry describeDirectory(String path, Permissions permissions) {
    return new AbsentEntry(path, true, null, 0, 0, permissions);
  }

  private AbsentEntry describeVersion(String path, Version version) {
    return switch (version.item()) {
      case Item.File file ->
          new AbsentEntry(
              path, false, null, file.getFileSize(), file.modifiedNanos(), file.permissions());
      case Item.Symlink link -> {
        String target = LinkTargets.spellTarget(path, link.target(), index::getDiskPath);
        yield new AbsentEntry(
            path,
            false,
            target,
            target.getBytes(StandardCharsets.UTF_8).length,
            TimeUnit.MILLISECONDS.toNanos(version.timeMillis()),
            Permissions.DEFAULT);
      }
      case Item.Directory directory -> describeDirectory(path, directory.permissions());
    };
  }
}
