package no.flette.device.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.Version;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import no.flette.grid.history.PointInTime;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore that removes new paths from losing a file that existed under another name. Such a
 * file is recognized by its node or, as after a change of the extension, by its content.
 */
final class MovedFileGuard {
  /** A version that is replaced at {@code path} before its former path is written. */
  record DisplacedVersion(String path, Version version, String formerPath) {}

  private final IndexTree tree;
  private final Map<FileId, String> formerPathsByNode = new HashMap<>();
  private final Map<Hash, String> formerPathsByHash = new HashMap<>();

  /** The former paths that lack their content, and whose writes have not ended. */
  private final Set<String> pendingPaths = new HashSet<>();

  private final Set<String> unwrittenPaths = new HashSet<>();
  private final Set<String> displacedPaths = new HashSet<>();

  /** These two are filled only for a milestone, whose versions name no node. */
  private final Set<String> writtenPaths = new HashSet<>();

  private final Set<Hash> writtenHashes = new HashSet<>();

  /** The sorted hashes of the unmoved nodes of each page of the history at a milestone's time. */
  private final List<long[]> unmovedNodeHashes = new ArrayList<>();

  /** The files that have moved since a milestone, by their paths in it. */
  private final Map<String, FileId> movedNodesByFormerPath = new HashMap<>();

  /** For each former version whose node has ended, the file that a rename has made from that. */
  private final Map<Dot, FileId> successorsByVersion = new HashMap<>();

  /** The directories that have moved since the restored time, by their paths at that time. */
  private final Map<String, List<FileId>> movedDirectoriesByFormerPath = new HashMap<>();

  private long milestoneMillis;
  private boolean isMilestone;
  private boolean hasCompleteHistory = true;

  MovedFileGuard(IndexTree tree) {
    this.tree = tree;
  }

  /** Adds where the history has the nodes at the time of a milestone. Call before any write. */
  void addMilestonePage(PointInTime.Page page, long timeMillis) {
    milestoneMillis = timeMillis;
    unmovedNodeHashes.add(
        page.versionsByPath().entrySet().stream()
            .flatMap(former ->
                former.getValue().stream()
                    .map(Version::node)
                    .filter(node -> former.getKey().equals(node.homePath())))
            .mapToLong(MovedFileGuard::hashNode)
            .sorted()
            .toArray());
    isMilestone = true;
    hasCompleteHistory &= page.problems().isEmpty();
    page.outsidePathsByFile().forEach(this::keepFile);
    page.versionsByPath()
        .forEach((formerPath, versions) -> {
          addMovedDirectories(formerPath, versions);
          addRenamedFile(formerPath, versions);
          for (Version version : versions) {
            String path = tree.findPath(version.node());
            if (path != null
                && !(path.equals(formerPath) && path.equals(version.node().homePath()))) {
              formerPathsByNode.put(version.node(), formerPath);
              if (!path.equals(formerPath) && version.item() instanceof Item.File) {
                movedNodesByFormerPath.put(formerPath, version.node());
              }
            }
          }
        });
  }

  /** A rename that changes the extension ends the node, and names it as the new one's source. */
  private void addRenamedFile(String formerPath, List<Version> versions) {
    for (Version version : versions) {
      StoredNode successor =
          version.item() instanceof Item.File && tree.findPath(version.node()) == null
              ? tree.findShownSuccessor(version.node())
              : null;
      if (successor != null && !successor.path().equals(formerPath)) {
        successorsByVersion.put(version.dot(), successor.id());
      }
    }
  }

  /** Returns {@code version} with the present node of its moved file, whose rights it inherits. */
  Version attachMovedNode(String formerPath, Version version) {
    FileId node =
        successorsByVersion.getOrDefault(version.dot(), movedNodesByFormerPath.get(formerPath));
    if (node == null && !hasCompleteHistory) {
      node = tree.listMovedNodes(formerPath, false).stream().findFirst().orElse(null);
    }
    return node != null && version.item() instanceof Item.File ? version.withNode(node) : version;
  }

  /** Returns the directories that had {@code formerPath}, or were created there if that expired. */
  List<FileId> listMovedDirectories(String formerPath) {
    return movedDirectoriesByFormerPath.getOrDefault(
        formerPath, hasCompleteHistory ? List.of() : tree.listMovedNodes(formerPath, true));
  }

  private void addMovedDirectories(String formerPath, List<Version> versions) {
    List<FileId> nodes =
        versions.stream()
            .filter(version -> version.item() instanceof Item.Directory)
            .flatMap(version -> Stream.ofNullable(tree.findShownNode(version.node())))
            .filter(node -> !node.path().equals(formerPath))
            .map(StoredNode::id)
            .distinct()
            .toList();
    if (!nodes.isEmpty()) {
      movedDirectoriesByFormerPath.put(formerPath, nodes);
    }
  }

  /** Protects the file {@code id}, which does not get its {@code formerPath} back. */
  void keepFile(FileId id, String formerPath) {
    formerPathsByNode.put(id, formerPath);
    unwrittenPaths.add(formerPath);
  }

  /** Records that {@code versions} are about to be written to {@code formerPath}. */
  void addPendingPath(String formerPath, List<Version> versions) {
    if (!isMilestone) {
      addMovedDirectories(formerPath, versions);
      addRenamedFile(formerPath, versions);
    }
    List<Version> live = tree.listVersions(formerPath);
    for (Version version : versions) {
      if (!(version.item() instanceof Item.Directory)
          && live.stream().noneMatch(version::hasContentOf)) {
        pendingPaths.add(formerPath);
        findHash(version).ifPresent(hash -> formerPathsByHash.put(hash, formerPath));
        String path = tree.findPath(version.node());
        if (path != null && !path.equals(formerPath)) {
          formerPathsByNode.put(version.node(), formerPath);
        }
      }
    }
  }

  /** Records that the write of {@code versions} to {@code formerPath} has ended. */
  void finishPath(String formerPath, List<Version> versions, boolean isWritten) {
    boolean wasPending = pendingPaths.remove(formerPath);
    if (!isWritten) {
      versions.forEach(version -> keepFile(version.node(), formerPath));
    } else if (wasPending) {
      for (Version version : versions) {
        formerPathsByNode.remove(version.node());
        findHash(version).ifPresent(formerPathsByHash::remove);
        if (isMilestone) {
          writtenPaths.add(formerPath);
          findHash(version).ifPresent(writtenHashes::add);
        }
      }
    }
  }

  /** Returns whether a write of {@code versions} to {@code entry} may replace a moved file. */
  boolean mayDisplaceFile(Entry entry, List<Version> versions) {
    return entry.getLive().stream()
        .filter(live ->
            !(live.item() instanceof Item.Directory)
                && versions.stream().noneMatch(live::hasContentOf))
        .anyMatch(live ->
            versions.stream().noneMatch(version -> version.node().equals(live.node()))
                || findFormerPath(entry, live, pendingPaths) != null);
  }

  /** Returns the former path of a file of {@code entry}, if that is yet to be written. */
  @Nullable String findPendingPath(Entry entry) {
    return entry.getLive().stream()
        .flatMap(live -> Stream.ofNullable(findFormerPath(entry, live, pendingPaths)))
        .findFirst()
        .orElse(null);
  }

  /** Fails if a file of {@code entry} has, or may have, a former path that is not written. */
  void checkDisplacement(Entry entry, boolean isRemoval) throws IOException {
    for (Version live : entry.getLive()) {
      String formerPath = findFormerPath(entry, live, unwrittenPaths);
      if (formerPath != null) {
        throw new IOException(
            "the file was '%s' at that time, which this restore does not write"
                .formatted(formerPath));
      } else if (isMilestone && isRemoval && predatesMilestone(entry, live)) {
        throw new IOException("the file is older than the milestone, which does not have it");
      } else if (isMilestone && hasUnknownFormerPath(entry, live, isRemoval)) {
        throw new IOException(
            "the file was created as '%s', and the history does not show where the milestone has it"
                .formatted(live.node().homePath()));
      }
    }
    DisplacedVersion displaced = findDisplacedVersion(entry);
    if (displaced != null && !isDisplaced(entry.path())) {
      throw new IOException(
          "the file was '%s' at that time, which is not restored yet"
              .formatted(displaced.formerPath()));
    }
  }

  /** Returns a version of {@code entry} whose former path is yet to be written. */
  @Nullable DisplacedVersion findDisplacedVersion(Entry entry) {
    LocalFile main = entry.getMain();
    for (Version live : entry.getLive()) {
      String formerPath = findFormerPath(entry, live, pendingPaths);
      // A write replaces only the main file of a conflict.
      if (formerPath != null
          && !(live.item() instanceof Item.Directory)
          && (main == null || main.snapshot().hasContentOf(live.item()))) {
        return new DisplacedVersion(entry.path(), live, formerPath);
      }
    }
    return null;
  }

  /** Allows the replacement of {@code displaced}, which has a copy. */
  void allowDisplacement(DisplacedVersion displaced) {
    displacedPaths.add(displaced.path());
  }

  /**
   * Returns whether this restore writes {@code path} as a save of a node that belongs elsewhere.
   */
  boolean isDisplaced(String path) {
    return displacedPaths.contains(path);
  }

  /** Returns whether {@code displaced} was replaced, and its former path has failed after that. */
  boolean isLost(DisplacedVersion displaced) {
    Entry entry = tree.index().getEntry(displaced.path());
    LocalFile local = entry.local();
    return unwrittenPaths.contains(displaced.formerPath())
        && (local == null || !local.snapshot().hasContentOf(displaced.version().item()));
  }

  static boolean hasMoved(Entry entry, Version live) {
    FileId node = live.node();
    return isRenamed(entry, live)
        || (node.hasGeneratedHome()
            ? !PathKeys.getParent(node.homePath()).equals(PathKeys.getParent(entry.path()))
            : !node.homePath().equals(entry.path()));
  }

  private static boolean isRenamed(Entry entry, Version live) {
    NodeView node = entry.view().findNode(live.node());
    return node != null && node.link().moveCount() > 0;
  }

  /** A milestone lacks a file that was ignored, or not published yet. */
  private boolean predatesMilestone(Entry entry, Version live) {
    if (!hasCompleteHistory) {
      return !hasMoved(entry, live) && live.timeMillis() <= milestoneMillis;
    }
    return !hasMoved(entry, live)
        && !formerPathsByNode.containsKey(live.node())
        && unmovedNodeHashes.stream()
            .anyMatch(hashes -> Arrays.binarySearch(hashes, hashNode(live.node())) >= 0);
  }

  private static long hashNode(FileId node) {
    return NewPathRemover.hashPath(node.toString());
  }

  private boolean hasUnknownFormerPath(Entry entry, Version live, boolean isRemoval) {
    // The time of a move can precede a milestone that lacks it.
    boolean isUnexplained =
        hasCompleteHistory
            ? isRemoval && entry.path().equals(formerPathsByNode.get(live.node()))
            : isRemoval || isRenamed(entry, live);
    return isUnexplained
        && hasMoved(entry, live)
        && !live.node().homePath().equals(entry.path())
        && !writtenPaths.contains(live.node().homePath())
        && !pendingPaths.contains(live.node().homePath())
        && findHash(live)
            .filter(hash -> writtenHashes.contains(hash) || formerPathsByHash.containsKey(hash))
            .isEmpty();
  }

  private @Nullable String findFormerPath(Entry entry, Version live, Set<String> candidates) {
    return Stream.of(
            formerPathsByNode.get(live.node()),
            findHash(live).map(formerPathsByHash::get).orElse(null),
            hasCompleteHistory ? null : live.node().homePath())
        .filter(path -> path != null && !path.equals(entry.path()) && candidates.contains(path))
        .findFirst()
        .orElse(null);
  }

  /** Empty files are alike without being related. */
  static Optional<Hash> findHash(Version version) {
    return version.item() instanceof Item.File file && file.getFileSize() > 0
        ? Optional.of(file.content().hash())
        : Optional.empty();
  }
}
