package no.flette.device.index.merged;

import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import no.flette.core.Chain;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.NodePosition;
import no.flette.core.NodeState;
import no.flette.core.ParentResolver;
import no.flette.core.PathKeys;
import no.flette.core.RecordId;
import no.flette.core.TreeProjection;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.MovedDirectory;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries equal to the {@link TreeProjection} of the merged state and the queue, with
 * work in proportion to each change. See journal/incremental-projection.md.
 *
 * <p>An update opens some home paths, changes their records, and calls {@link #evaluateHomes} and
 * {@link #projectHomes}. The position of a node is then final, but a descendant of a moved
 * directory keeps its old entry until one of the {@link ProjectionCursors} reaches it.
 */
public final class IncrementalProjection {
  private static final int MAX_CACHED_DIRECTORY_COUNT = 1024;

  private final EntryTable entries;
  private final EntryWriter writer;
  private final NodeTable nodeTable;
  private final DirectoryTable directories;
  private final GuardTable guards;
  private final DependentTable dependents;
  private final ProjectionCursors cursors;
  private final Function<String, DotSet> getKnowledgeAt;
  private Consumer<List<MovedDirectory>> moveObserver = _ -> {};

  // The running update.
  private Map<String, HomeDraft> homes = new LinkedHashMap<>();
  private final Queue<HomeDraft> unevaluatedHomes = new ArrayDeque<>();
  private final Queue<HomeDraft> unplacedHomes = new ArrayDeque<>();
  private final SequencedSet<FileId> impliedCandidates = new LinkedHashSet<>();
  private boolean hasDirectoryChange;

  // Valid until the position of a directory changes.
  private ParentResolver resolver = new ParentResolver(this::findPosition);
  private final Map<FileId, String> directoryPaths = new HashMap<>();

  /** {@code getKnowledgeAt} returns the knowledge that the state of a home path belongs to. */
  public IncrementalProjection(
      EntryTable entries,
      EntryWriter writer,
      DirectoryTable directories,
      GuardTable guards,
      DependentTable dependents,
      ProjectionCursors cursors,
      Function<String, DotSet> getKnowledgeAt) {
    this.entries = entries;
    this.writer = writer;
    this.nodeTable = new NodeTable(entries);
    this.directories = directories;
    this.guards = guards;
    this.dependents = dependents;
    this.cursors = cursors;
    this.getKnowledgeAt = getKnowledgeAt;
  }

  public void setMoveObserver(Consumer<List<MovedDirectory>> observer) {
    moveObserver = observer;
  }

  /** Adds {@code homePath} to the running update. */
  public HomeDraft openHome(String homePath) {
    HomeDraft home = getHome(homePath);
    if (homes.putIfAbsent(homePath, home) == null) {
      unplacedHomes.add(home);
    }
    return home;
  }

  /** Returns the current state of {@code homePath}, for reading only. */
  public HomeDraft getHome(String homePath) {
    HomeDraft home = homes.get(homePath);
    if (home != null) {
      return home;
    }
    Entry entry = entries.getEntry(homePath);
    return new HomeDraft(entry, nodeTable.listHomeNodes(entry));
  }

  /**
   * Returns the final chain of {@code id}, even if its entry has yet to move; null if it is hidden.
   */
  public @Nullable Chain findChain(FileId id) {
    return findPosition(id) == null
        ? null
        : new ParentResolver(this::findPosition).resolveChain(id);
  }

  /** Derives the positions from the records. An update that only follows a move needs no call. */
  void evaluateHomes() {
    unevaluatedHomes.addAll(homes.values());
    while (!unevaluatedHomes.isEmpty()) {
      evaluateRecords(unevaluatedHomes.remove());
    }
    while (!impliedCandidates.isEmpty()) {
      evaluateVotes(impliedCandidates.removeFirst());
    }
  }

  /** Ends the running update. {@code onChange} receives each path whose view may have changed. */
  void projectHomes(Consumer<String> onChange) {
    if (hasDirectoryChange || directoryPaths.size() > MAX_CACHED_DIRECTORY_COUNT) {
      clearCache();
    }
    if (hasDirectoryChange) {
      // A new cycle has a changed directory, but one that has ended is found only through these.
      writer.listDisplacedNodes().forEach(node -> openHome(node.id().homePath()));
      hasDirectoryChange = false;
    }
    while (!unplacedHomes.isEmpty()) {
      HomeDraft home = unplacedHomes.remove();
      home.listNodes().forEach(node -> replacePlacement(home, node, placeNode(node)));
    }
    followMoves();
    for (HomeDraft home : homes.values()) {
      List<StoredNode> before = home.listStoredNodes();
      List<StoredNode> after = home.listNodes();
      countRecords(before, after, -1);
      countRecords(after, before, 1);
      writer.putHome(home, onChange);
    }
    guards.flushCounts(this::getGuardStatus);
    homes
        .keySet()
        .forEach(
            path -> guards.updateStatuses(path, this::getGuardStatus, cursors::addGuardChange));
    homes = new LinkedHashMap<>(); // The cost of clear() is that of the largest update.
  }

  public void clearCache() {
    resolver = new ParentResolver(this::findPosition);
    directoryPaths.clear();
  }

  private void evaluateRecords(HomeDraft home) {
    for (StoredNode node :
        home.evaluateRecords(this::isDead, id -> getNode(id).state().isOwnerOnly())) {
      NodePosition position = NodePosition.ofRecords(node.state());
      if (position == null
          && node.state().isDirectory()
          && home.getNode(node.id()).state().isDirectory()) {
        impliedCandidates.add(node.id());
      }
      replaceNode(home, position == null && node.isImplied() ? node : node.withPosition(position));
    }
  }

  /**
   * A vote for a parent has a shorter chain than the vote that caused it. So the votes of implied
   * directories cannot sustain each other, and repeated evaluation ends.
   */
  private void evaluateVotes(FileId id) {
    StoredNode node = getNode(id);
    if (node.position() == null || node.isImplied()) {
      NodePosition position = directories.findImpliedPosition(node.state());
      if (!Objects.equals(position, node.position())) {
        replaceNode(openHome(id.homePath()), node.withPosition(position));
      }
    }
  }

  private void replaceNode(HomeDraft home, StoredNode node) {
    StoredNode previous = home.getNode(node.id());
    home.putNode(node);
    dependents.replaceNode(previous.state(), node.state());
    if (previous.state().isOwnerOnly() != node.state().isOwnerOnly()) {
      unevaluatedHomes.add(home); // It can have a dependent that is not listed yet.

      dependents
          .listDependents(node.id())
          .forEach(id -> unevaluatedHomes.add(openHome(id.homePath())));
    }
    if (!Objects.equals(previous.position(), node.position())) {
      hasDirectoryChange |= previous.isPositionedDirectory() || node.isPositionedDirectory();
      addVotes(node.position(), 1);
      addVotes(previous.position(), -1);
    }
  }

  private void addVotes(@Nullable NodePosition position, int delta) {
    if (position != null) {
      for (Chain parent : position.parentChains()) {
        if (directories.addVotes(parent, position.distance(), delta)) {
          impliedCandidates.add(parent.getNode());
        }
      }
    }
  }

  private StoredNode placeNode(StoredNode node) {
    NodePosition position = node.position();
    DotSet unappliedKeeps = findUnappliedKeeps(node.state());
    if (position == null) {
      return node.withPlacement(null, null, unappliedKeeps);
    }
    FileId parent = position.chain().getParentNode();
    if (node.state().isDirectory()) {
      parent = resolver.resolveChain(node.id()).getParentNode();
    } else if (parent != null
        && !directoryPaths.containsKey(parent)
        && findPosition(parent) == null) {
      // The record names a deleted file as its parent, which no correct writer does.
      parent = Objects.requireNonNull(findChain(node.id())).getParentNode();
    }
    String path = PathKeys.joinPath(placeDirectory(parent), position.chain().link().name());
    boolean isShown = !position.isImplied() || directories.hasChildren(node.id());
    return node.withPlacement(isShown ? path : null, parent, unappliedKeeps);
  }

  private void replacePlacement(HomeDraft home, StoredNode previous, StoredNode node) {
    home.putNode(node);
    if (previous.isHidden() != node.isHidden()
        || !Objects.equals(previous.parent(), node.parent())) {
      addChildren(node, 1);
      addChildren(previous, -1);
    }
  }

  /** The child that implies a directory can be displaced, so a vote alone does not show it. */
  private void addChildren(StoredNode child, int delta) {
    FileId parent = child.parent();
    if (!child.isHidden()
        && parent != null
        && directories.addChildren(parent, delta)
        && getNode(parent).isImplied()) {
      unplacedHomes.add(openHome(parent.homePath()));
    }
  }

  /**
   * Returns the path of {@code id}, and moves it and its ancestors there in this update. A cursor
   * looks for children only below the entry that their directory leaves.
   */
  private String placeDirectory(@Nullable FileId id) {
    if (id == null) {
      return "";
    }
    String path = directoryPaths.get(id);
    if (path == null) {
      Chain chain = resolver.resolveChain(id);
      path = PathKeys.joinPath(placeDirectory(chain.getParentNode()), chain.link().name());
      directoryPaths.put(id, path);
      StoredNode node = getNode(id);
      if (!node.path().equals(path) || !Objects.equals(node.parent(), chain.getParentNode())) {
        openHome(id.homePath());
      }
    }
    return path;
  }

  private void followMoves() {
    List<MovedDirectory> moves = new ArrayList<>();
    for (HomeDraft home : homes.values()) {
      for (StoredNode before : home.listStoredNodes()) {
        StoredNode after = home.getSuccessor(before);
        if (!after.path().equals(before.path())
            && !before.isHidden()
            && !after.isHidden()
            && before.state().isDirectory()) {
          cursors.addMove(before.path(), after.path());
          if (!Objects.equals(before.parent(), after.parent())
              || !PathKeys.getName(before.path()).equals(PathKeys.getName(after.path()))) {
            moves.add(new MovedDirectory(before.path(), after));
          }
        }
      }
    }
    if (!moves.isEmpty()) {
      moveObserver.accept(moves);
    }
  }

  /** A record that {@code otherNodes} also have keeps its reference. */
  private void countRecords(List<StoredNode> nodes, List<StoredNode> otherNodes, int delta) {
    for (StoredNode node : nodes) {
      for (LiveRecord record : node.listStoredRecords()) {
        if (!hasMatch(otherNodes, other -> other.storesInstance(record))) {
          directories.addReferences(record.chain().parent(), delta);
        }
      }
      for (LiveRecord record : node.state().records()) {
        guards.addRecord(record, node.unappliedKeeps().containsDot(record.dot()), delta);
      }
    }
  }

  private DotSet findUnappliedKeeps(NodeState node) {
    DotSet dots = DotSet.EMPTY;
    for (LiveRecord record : node.records()) {
      if (!record.isRenameShown(this::findOwnLink)) {
        dots = dots.computeUnion(DotSet.of(record.dot()));
      }
    }
    return dots;
  }

  private GuardTable.Status getGuardStatus(RecordId id) {
    Link link = findOwnLink(id.node());
    return new GuardTable.Status(
        isDead(id), link == null ? -1 : link.moveCount(), link == null ? 0 : link.moveId());
  }

  private StoredNode getNode(FileId id) {
    return getHome(id.homePath()).getNode(id);
  }

  private boolean isDead(RecordId id) {
    String homePath = id.node().homePath();
    return getHome(homePath).isDead(id.dot(), getKnowledgeAt.apply(homePath));
  }

  private @Nullable Link findOwnLink(FileId id) {
    return NodePosition.findOwnLink(findPosition(id));
  }

  private @Nullable NodePosition findPosition(FileId id) {
    HomeDraft home = homes.get(id.homePath());
    return home == null ? nodeTable.findPosition(id) : home.getNode(id).position();
  }
}
