package no.flette.device.history;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.FileLifetimes;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PointInTime;
import no.flette.platform.fs.FileStat;
import org.jspecify.annotations.Nullable;

/** Keeps one restore from replacing, removing or exposing what it was not asked to. */
final class RestoreGuard {
  private record InodeState(long inode, long modifiedNanos, Hash hash) {}

  /** Replacing one of these paths sets the change time of its other hard links. */
  private final Map<InodeState, String> pathsByUnchangedInode = new HashMap<>();

  /** The paths that this restore downloads, so their change times show no edit. */
  private final Set<String> fetchedPaths = new HashSet<>();

  private final FolderContext context;
  private final @Nullable MovedFileGuard movedFiles;
  private final TreeSnapshot snapshot = new TreeSnapshot();

  private final IndexTree tree;
  private final DotSet requestKnowledge;
  private final long requestMillis;

  /** The new directories that this restore removes, because a file needs their name. */
  private final Set<String> removedTrees = new HashSet<>();

  /** The paths of a milestone whose entries have become owner-only since. */
  private final Set<String> restrictedPaths = new HashSet<>();

  /** The deleted directories above the root that were owner-only, or whose modes are unknown. */
  private final Set<String> restrictedAncestorPaths = new HashSet<>();

  private final Set<FileId> restrictedAncestors = new HashSet<>();

  /** The owner-only directories whose paths open ones have taken. They precede their entries. */
  private final Set<String> replacedPrivatePaths = new HashSet<>();

  private final FileLifetimes ancestors;
  private @Nullable FileLifetimes lifetimes;
  private long restoredMillis = Long.MIN_VALUE;
  private long restrictedSinceMillis = Long.MAX_VALUE;
  private boolean isVersionChosen;
  private boolean ignoresIdentities;

  /** Create it when the restore is requested. */
  RestoreGuard(FolderContext context, boolean removesNewPaths) {
    this.context = context;
    tree = new IndexTree(context.index());
    movedFiles = removesNewPaths ? new MovedFileGuard(tree) : null;

    ancestors = new FileLifetimes(tree, Long.MAX_VALUE);
    requestKnowledge = context.index().getKnowledge();
    requestMillis = context.environment().clock().getWallMillis();
  }

  boolean removesNewPaths() {
    return movedFiles != null;
  }

  @Nullable MovedFileGuard findMovedFileGuard() {
    return movedFiles;
  }

  /** Records the tree that the restore may change. Call before the history is read. */
  CompletableFuture<Void> readSnapshot(String path) {

    return snapshot.readIndex(context, path);
  }

  void setRestoredMillis(long timeMillis) {
    restoredMillis = timeMillis;
  }

  void addRemovedTree(String directory) {
    removedTrees.add(directory);
  }

  /**
   * Adds where the history has the nodes at {@code timeMillis}, the time of a milestone.
   *
   * @param modes has the changes of that page
   */
  void addMilestonePage(PointInTime.Page page, long timeMillis, FileLifetimes modes) {
    setRestoredMillis(timeMillis);
    if (movedFiles != null) {
      movedFiles.addMilestonePage(page, timeMillis);
    }
    page.versionsByPath()
        .forEach((path, versions) -> {
          if (versions.stream()
              .map(Version::node)
              .anyMatch(node -> tree.isOwnerOnly(node) || modes.isOwnerOnly(node))) {
            restrictedPaths.add(path);
          }
        });
    if (!page.problems().isEmpty()) {
      modes.listOwnerOnlyNodes().forEach(node -> restrictedPaths.add(node.homePath()));
    }
  }

  /** Makes {@code directory} owner-only, and returns true, unless the history has its modes. */
  boolean restrictIfUnknown(String directory) {
    return ancestors.findDirectoryVersion(directory).isEmpty()
        && restrictedAncestorPaths.add(directory);
  }

  /**
   * Keeps what returns below {@code root} restricted, although the owner-only directories {@code
   * pathsByNode} that were above it are deleted or elsewhere.
   *
   * @param sinceMillis a deleted directory counts as owner-only if it was so since this time
   */
  void addRestrictedAncestors(String root, Map<FileId, String> pathsByNode, long sinceMillis) {
    restrictedSinceMillis = sinceMillis;
    restrictedAncestors.addAll(pathsByNode.keySet());
    for (String path : PathKeys.listAncestors(root)) {
      if (!pathsByNode.containsValue(path)) {
        continue;
      }
      if (isOpenDirectory(path)) {
        replacedPrivatePaths.add(path);
      } else if (!context.index().getEntry(path).isLive()) {
        restrictedAncestorPaths.add(path);
      }
    }
  }

  private boolean wasOwnerOnly(FileId directory) {
    return restrictedAncestors.contains(directory)
        || (lifetimes != null && lifetimes.wasOwnerOnlySince(directory, restrictedSinceMillis));
  }

  /** Only a chmod lifts a restriction, also that of an entry which has moved or is deleted. */
  Version applyRestriction(String path, Version version) {
    FileId node = version.node();
    if (version.item() instanceof Item.Directory directory
        && directory.permissions().isOwnerOnly()
        && movedFiles == null
        && !ignoresIdentities
        && tree.findPath(node) == null
        && isOpenDirectory(path)) {
      replacedPrivatePaths.add(path);
    }
    // A rename that changes the extension ends the node, so only the content leads to its file.
    boolean hasRestrictedSuccessor =
        (restrictedPaths.contains(path)
                || PathKeys.findAncestor(PathKeys.getParent(path), replacedPrivatePaths::contains)
                    != null
                || (lifetimes != null
                    && lifetimes.hasLostRestrictedAncestor(
                        node, path, this::wasOwnerOnly, this::isOpenDirectory))
                || (tree.findPath(node) == null
                    && snapshot.hasRestrictedSuccessor(version, restoredMillis)))
            && tree.listVersions(path).stream().noneMatch(version::hasContentOf);
    boolean isOwnerOnly =
        hasRestrictedSuccessor
            || (!ignoresIdentities
                && (tree.isOwnerOnly(node) || (lifetimes != null && lifetimes.isOwnerOnly(node))));

    return isOwnerOnly ? restrictVersion(version) : version;
  }

  private boolean isOpenDirectory(String path) {
    Entry entry = context.index().getEntry(path);
    return entry.showsDirectory()
        && !entry.view().selectDirectories().getPermissions().isOwnerOnly();
  }

  static Version restrictVersion(Version version) {
    return version.item() instanceof Item.Symlink
        ? version
        : version.withPermissions(
            Permissions.of(version.item().permissions().bits() | Permissions.OWNER_ONLY));
  }

  /** Sets what the log says about the deleted files that are restored next. */
  void setLifetimes(@Nullable FileLifetimes newLifetimes) {
    lifetimes = newLifetimes;
  }

  /** Reports that the user has chosen one version for one path. */
  void markVersionChosen() {
    isVersionChosen = true;
  }

  /**
   * Lets a version replace any published file at its path, since a milestone records only paths.
   */
  void ignoreIdentities() {
    ignoresIdentities = true;
  }

  /** Reads the history of the deleted directories above {@code path}, if there are any. */
  CompletableFuture<Void> readDeletedAncestors(LogSearch search, String path) {
    String deletedRoot = path;
    while (!PathKeys.getParent(deletedRoot).isEmpty()
        && !context.index().getEntry(PathKeys.getParent(deletedRoot)).isLive()) {
      deletedRoot = PathKeys.getParent(deletedRoot);
    }
    return deletedRoot.equals(path)
        ? CompletableFuture.completedFuture(null)
        : ancestors.readChanges(search, new FileScope(deletedRoot));
  }

  /** Returns the last version of the deleted directory at {@code path}, if that was owner-only. */
  @Nullable Version findRestrictedDirectory(String path) {
    if (restrictedAncestorPaths.contains(path)) {
      return PointInTime.createRestrictedDirectory(
          FileId.ofLegacyDirectory(path), context.deviceName());
    }
    return ancestors
        .findDirectoryVersion(path)
        .or(() -> lifetimes == null ? Optional.empty() : lifetimes.findDirectoryVersion(path))
        .filter(version -> version.item().permissions().isOwnerOnly())
        .orElse(null);
  }

  /** Protects the file {@code id}, which does not get its {@code formerPath} back. */
  void keepFile(FileId id, String formerPath) {
    if (movedFiles != null) {
      movedFiles.keepFile(id, formerPath);
    }
  }

  /** Fails if {@code versions} cannot return to the path of {@code entry}. */
  void checkPath(Entry entry, List<Version> versions) throws IOException {
    for (Version version : versions) {
      checkLocation(entry.path(), version);
    }
    checkNotDeleted(entry.path());
  }

  /** Fails if {@code path} had an entry when the restore began, and has none now. */
  void checkNotDeleted(String path) throws IOException {
    if (snapshot.containsPath(path)
        && !removedTrees.contains(path)
        && !context.index().getEntry(path).isLive()) {
      throw new IOException("it was deleted or renamed after the restore was requested");
    }
  }

  /** Fails unless {@code version} may replace the file of {@code entry}, if that differs. */
  void checkReplacement(Entry entry, Version version) throws IOException {
    recordIfAbsent(entry);
    if (hasOtherContent(entry, List.of(version))) {
      checkUnchanged(entry);
      if (movedFiles != null) {
        movedFiles.checkDisplacement(entry, false);
      } else if (!(isVersionChosen && wasCreatedAgain(entry, version))) {
        checkIdentity(entry, List.of(version));
      }
    }
  }

  /** Fails if the file of {@code version} has moved since the request, and not to {@code path}. */
  void checkLocation(String path, Version version) throws IOException {
    StoredNode node = tree.findShownNode(version.node());
    if (node == null
        || node.path().equals(path)
        || (!isVersionChosen && lifetimes != null && lifetimes.hasReplacedFile(version.node()))
        || (movedFiles != null && movedFiles.isDisplaced(node.path()))) {
      return;
    }
    List<LiveRecord> records =
        node.state().records().stream()
            .filter(record -> record.chain().getPath().equals(node.path()))
            .toList();
    if (!records.isEmpty() && records.stream().allMatch(this::isLaterThanRequest)) {
      throw new IOException(
          "it was renamed to '%s' after the restore was requested".formatted(node.path()));
    }
  }

  /** An own operation that was queued at the request gets its dot later. */
  private boolean isLaterThanRequest(LiveRecord record) {
    return !requestKnowledge.containsDot(record.dot())
        && (!record.author().equals(context.deviceName()) || record.timeMillis() > requestMillis);
  }

  /** Fails if {@code entry} shows neither the file nor the content of one of {@code versions}. */
  void checkIdentity(Entry entry, List<Version> versions) throws IOException {
    if (!ignoresIdentities
        && entry.hasLiveFile()
        && hasOtherContent(entry, versions)
        && entry.getLive().stream()
            .map(Version::node)
            .noneMatch(id -> versions.stream().anyMatch(version -> isSameFile(id, version)))) {
      throw createTakenNameError();
    }
  }

  static IOException createTakenNameError() {
    return new IOException(
        "another file has this name now; rename that first, or restore with --output");
  }

  /** Fails unless the file of {@code entry} was shown at the request, and is not protected. */
  void checkRemoval(Entry entry) throws IOException {
    recordIfAbsent(entry);
    checkUnchanged(entry);
    if (movedFiles != null && entry.hasLiveFile()) {
      movedFiles.checkDisplacement(entry, true);
    }
  }

  private void checkUnchanged(Entry entry) throws IOException {
    LocalFile main = entry.getMain();
    if (main != null && !main.isDirectory() && hasChangedSinceRequest(entry.path(), main)) {
      throw new IOException("the file changed after the restore was requested");
    } else if (entry.isLive() && snapshot.hasNewNode(entry)) {
      throw new IOException("it was created or moved here after the restore was requested");
    }
  }

  /**
   * Returns whether the file of {@code version} was deleted, and that of {@code entry} was never
   * renamed.
   */
  private boolean wasCreatedAgain(Entry entry, Version version) {
    return tree.findPath(version.node()) == null
        && entry.view().listFiles().stream().allMatch(node -> node.link().moveCount() == 0);
  }

  private void recordIfAbsent(Entry entry) {
    if (context.filter().isAbsentOnDemand(entry)) {
      fetchedPaths.add(entry.path());
    }
  }

  private boolean hasOtherContent(Entry entry, List<Version> versions) {
    return (entry.getMain() != null || context.filter().isAbsentOnDemand(entry))
        && !entry.isDirectoryOnceFetched()
        && versions.stream()
            .noneMatch(version -> entry.showsContentOnceFetched(version, context.deviceName()));
  }

  private boolean isSameFile(FileId present, Version version) {
    FileId former = version.node();
    return present.equals(former)
        || (lifetimes != null && lifetimes.isSuccessor(present, former, version));
  }

  /** The change time also covers local saves, and versions that were merged but not installed. */
  private boolean hasChangedSinceRequest(String path, LocalFile main) {
    Version version = main.version();
    if (version != null && fetchedPaths.contains(path)) {
      return !requestKnowledge.containsDot(version.dot());
    }
    long changeMillis = TimeUnit.NANOSECONDS.toMillis(main.snapshot().stat().changeNanos());
    FileStat stat = main.snapshot().stat();
    InodeState inode = new InodeState(stat.inode(), stat.modifiedNanos(), main.snapshot().hash());
    boolean hasLaterTime =
        changeMillis > requestMillis
            && changeMillis <= context.environment().clock().getWallMillis();
    if (!hasLaterTime && stat.inode() != 0) {
      pathsByUnchangedInode.putIfAbsent(inode, path);
    }
    return (hasLaterTime && pathsByUnchangedInode.getOrDefault(inode, path).equals(path))
        || (version != null
            && !version.author().equals(context.deviceName())
            && !requestKnowledge.containsDot(version.dot()));
  }
}
