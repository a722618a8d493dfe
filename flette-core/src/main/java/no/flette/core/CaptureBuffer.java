package no.flette.core;

import static no.flette.core.SmallLists.hasMatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that {@link Capture} has created, and the working tree after them. */
final class CaptureBuffer {
  private static final int MOVE_ID_RANDOM_BITS = 20;

  private final WorkingTree tree;
  private final String deviceName;
  private final long firstSequence;
  private final long wallMillis;
  private final LongSupplier random;
  private final List<NodeOperation> operations = new ArrayList<>();
  private final Map<String, PathView> views = new HashMap<>();
  private final Map<String, PathView> changedViews = new LinkedHashMap<>();

  CaptureBuffer(
      WorkingTree tree,
      String deviceName,
      long firstSequence,
      long wallMillis,
      LongSupplier random) {
    this.tree = tree;
    this.deviceName = deviceName;
    this.firstSequence = firstSequence;
    this.wallMillis = wallMillis;
    this.random = random;
  }

  List<NodeOperation> listOperations() {
    return List.copyOf(operations);
  }

  Map<String, PathView> getChangedViews() {
    return Collections.unmodifiableMap(changedViews);
  }

  PathView getView(String path) {
    return views.computeIfAbsent(path, tree::getView);
  }

  /** Returns the chain of {@code node}, which stays at {@code path}. */
  Chain getChain(String path, NodeView node) {
    return getChain(path, node, this::getDirectoryChain);
  }

  private Chain getChain(
      String path, NodeView node, Function<String, @Nullable Chain> getDirectoryChain) {
    FileId parentId = node.parent();
    String parentPath = PathKeys.getParent(path);
    if (parentId == null) {
      // A row that was matched by its content alone names no parent, at any depth.
      return new Chain(getDirectoryChain.apply(parentPath), node.link());
    }
    NodeView parent = parentPath.isEmpty() ? null : getView(parentPath).findNode(parentId);
    Chain parentChain =
        parent == null ? tree.findChain(parentId) : getChain(parentPath, parent, getDirectoryChain);
    if (parentChain != null && parentChain.findPrefix(node.getId()) == null) {
      return new Chain(parentChain, node.link());
    }
    // A partial install has left the node without its parent, or above it.
    Chain directory = getDirectoryChain.apply(parentPath);
    Chain own = directory == null ? null : directory.findPrefix(node.getId());
    return new Chain(own == null ? directory : own.parent(), node.link().applyDisplacement());
  }

  /** Like {@link #getChain}, for a REMOVE. It does not save an ancestor that is deleted already. */
  Chain getRemovalChain(String path, NodeView node) {
    return getChain(path, node, this::getFormerDirectoryChain);
  }

  private @Nullable Chain getFormerDirectoryChain(String path) {
    if (path.isEmpty() || !tree.hasVanished(path) || !getView(path).listDirectories().isEmpty()) {
      return getDirectoryChain(path);
    }
    return new Chain(
        getFormerDirectoryChain(PathKeys.getParent(path)),
        Link.ofNewNode(FileId.ofRandom(path, random.getAsLong()), PathKeys.getName(path)));
  }

  /**
   * Returns the chain of {@code node} after its rename. Of concurrent renames with an equal {@code
   * peerCount}, the latest wins.
   */
  Chain createMovedChain(String targetPath, NodeView node, int peerCount) {
    long moveId =
        (wallMillis << MOVE_ID_RANDOM_BITS)
            | (random.getAsLong() >>> (Long.SIZE - MOVE_ID_RANDOM_BITS));
    return new Chain(
        getDirectoryChain(PathKeys.getParent(targetPath)),
        node.link().applyRename(PathKeys.getName(targetPath), moveId, peerCount));
  }

  /**
   * Returns the chain of a new node. Its home is {@code path}, unless a node has moved away from
   * there. Otherwise the state of a name like "Untitled" would grow with every reuse (I9).
   */
  Chain createNodeChain(String path, Permissions permissions) {
    long nonce = random.getAsLong();
    boolean isHomeTaken =
        tree.isHomeOfAbsentNode(path)
            || operations.stream().anyMatch(operation -> path.equals(operation.sourcePath()));
    FileId id = isHomeTaken ? FileId.ofGeneratedHome(path, nonce) : FileId.ofRandom(path, nonce);
    Link link = Link.ofNewNode(id, PathKeys.getName(path));
    return new Chain(
        getDirectoryChain(PathKeys.getParent(path)), link.applyPermissions(permissions));
  }

  /** Adds the SAVE of a directory that replaces {@code base}. */
  void saveDirectory(String path, Chain chain, DotSet base, @Nullable String sourcePath) {
    Item item = new Item.Directory(chain.link().modes().getPermissions());
    addOperation(path, chain, new Change.Save(item, wallMillis), base, DotSet.EMPTY, sourcePath);
  }

  /** Adds an operation that changes no view. */
  NodeOperation appendOperation(
      Chain chain, Change change, DotSet base, DotSet predecessors, @Nullable String sourcePath) {
    long sequence = firstSequence + operations.size();
    operations.add(
        new NodeOperation(sequence, wallMillis, chain, change, base, predecessors, sourcePath)
            .toEncodable());
    return operations.getLast();
  }

  /**
   * Adds an operation, and applies it to the view of {@code path}. Only a chmod replaces the chmod
   * of an owner-only node, because a concurrent change may show the node again after its delete.
   */
  void addOperation(
      String path,
      Chain chain,
      Change change,
      DotSet base,
      DotSet predecessors,
      @Nullable String sourcePath) {
    PathView view = getView(path);
    NodeView node = view.findNode(chain.getNode());
    DotSet replaced =
        node != null
                && isOwnerOnly(node.link())
                && isOwnerOnly(chain.link())
                && !change.equals(Change.Attribute.CHMOD)
            ? base.computeDifference(node.selectDots(BaseRecord::isChmod))
            : base;
    NodeOperation operation = appendOperation(chain, change, replaced, predecessors, sourcePath);
    NodeView updated = applyOperation(node, operation);
    boolean isRemoved = !change.canBeLive() && updated.versions().isEmpty();
    setView(path, isRemoved ? view.withoutNode(chain.getNode()) : view.withNode(updated));
    boolean isOwnerOnly = change.canBeLive() && isOwnerOnly(chain.link());
    // The operation also makes an inherited restriction the node's own.
    if (node != null
        && (isOwnerOnly != isOwnerOnly(node.link())
            || (isOwnerOnly && !node.link().sources().isEmpty()))) {
      detachDependents(node.getId(), isOwnerOnly);
    }
  }

  /**
   * Adds a guarded KEEP of the renamed directory {@code node} itself, so that a delete never
   * enables the KEEPs below it under the old name. Its view retains the old link until the move
   * finishes.
   */
  void addGuardedLink(DirectoryMove move, String root, NodeView node, Chain chain) {
    if (move.guard().isEmpty() || node.versions().isEmpty()) {
      return;
    }
    Change keep =
        new Change.Keep(node.versions().getFirst(), List.of(), move.guard(), DotSet.EMPTY);
    Dot dot =
        appendOperation(chain, keep, DotSet.EMPTY, DotSet.EMPTY, move.sourcePath())
            .getProvisionalDot();
    List<BaseRecord> records = new ArrayList<>(node.records());
    records.add(BaseRecord.of(dot, keep, false));
    setView(root, getView(root).withNode(node.withContents(node.versions(), records)));
  }

  void addChmod(String path, NodeView node, Chain chain) {
    DotSet base = node.selectDots(BaseRecord::isChmod);
    addOperation(path, chain, Change.Attribute.CHMOD, base, DotSet.EMPTY, null);
  }

  /** Fixes implied and displaced ancestors where they are shown, or the action could move them. */
  void saveDerivedAncestors(String path) {
    String parent = PathKeys.getParent(path);
    if (parent.isEmpty()) {
      return;
    }
    saveDerivedAncestors(parent);
    saveCycleMembers(parent);
    List<NodeView> nodes = getView(parent).listDirectories();
    boolean hasLegacyVersion =
        hasMatch(nodes, node -> !node.isDerived() && node.getId().hasCreationDot());
    for (NodeView node : nodes) {
      // The children of a directory that was moved in log format 2 name it by another, fixed link.
      boolean isAlias =
          hasLegacyVersion
              && node.getId().isLegacyDirectory()
              && node.link().equals(Link.ofNewNode(node.getId(), node.link().name()));
      if (!isAlias) {
        saveIfDerived(parent, node);
        renewAncestorNames(parent, node);
      }
    }
  }

  /** The same for a delete. A SAVE of a vanished ancestor would undo a concurrent delete of it. */
  void saveRemainingAncestors(String path) {
    String parent = PathKeys.getParent(path);
    if (!parent.isEmpty() && tree.hasVanished(parent)) {
      saveCycleMembers(parent);
      saveRemainingAncestors(parent);
    } else {
      saveDerivedAncestors(path);
    }
  }

  /** If the directory {@code path} is displaced, its records may supply the links of its cycle. */
  void saveCycleMembers(String path) {
    for (NodeView node : getView(path).listDirectories()) {
      if (node.isDerived()) {
        NodeState state = tree.getState(node.getId());
        state.records().stream()
            .filter(state::isEnabled)
            .flatMap(
                record -> Stream.iterate(record.chain().parent(), Objects::nonNull, Chain::parent))
            .forEach(ancestor -> visitViews(ancestor.getNode(), this::saveIfDerived));
      }
    }
  }

  void moveView(String sourcePath, String targetPath, NodeView node) {
    setView(sourcePath, getView(sourcePath).withoutNode(node.getId()));
    setView(targetPath, getView(targetPath).withNode(node));
  }

  /** Returns the dots that the operations replace. */
  DotSet getReplacedDots() {
    return DotSet.ofIntervals(
        operations.stream().flatMap(added -> added.base().listIntervals().stream()).toList());
  }

  /**
   * Only its nearest descendants name an implied directory. So a directory that was created during
   * an ancestor's rename must state that rename, or a delete would undo it for the actions below.
   */
  private void renewAncestorNames(String path, NodeView node) {
    if (node.isDerived() || node.parent() == null || node.getId().isLegacy()) {
      return;
    }
    Chain chain = getChain(path, node);
    if (Stream.iterate(chain.parent(), Objects::nonNull, Chain::parent)
        .map(Chain::link)
        .anyMatch(link -> link.moveCount() > 0 && !statesLink(node.getId(), link))) {
      addChmod(path, node, chain);
    }
  }

  /** Returns whether a record of {@code node} has the ancestor's {@code link}, or a later one. */
  private boolean statesLink(FileId node, Link link) {
    return Stream.concat(
            tree.getState(node).records().stream().map(LiveRecord::chain),
            operations.stream()
                .map(NodeOperation::chain)
                .filter(chain -> chain.getNode().equals(node)))
        .map(chain -> chain.findPrefix(link.node()))
        .anyMatch(prefix -> prefix != null && Link.MOVE_ORDER.compare(prefix.link(), link) >= 0);
  }

  private void saveIfDerived(String path, NodeView node) {
    if (node.isDerived()) {
      saveDirectory(path, getChain(path, node), DotSet.EMPTY, null);
    }
  }

  /**
   * A change of the owner-only flag of {@code source} must not reach the files that its user saw.
   */
  private void detachDependents(FileId source, boolean isOwnerOnly) {
    for (FileId dependent : tree.listDependents(source)) {
      visitViews(
          dependent,
          (path, node) -> {
            if (node.link().sources().contains(source) && isOwnerOnly(node.link()) != isOwnerOnly) {
              Chain chain = getChain(path, node);
              addChmod(path, node, chain.withLink(chain.link().withSources(List.of())));
            }
          });
    }
  }

  private void visitViews(FileId id, BiConsumer<String, NodeView> visitor) {
    for (String path : tree.listPaths(id)) {
      NodeView node = getView(path).findNode(id);
      if (node != null) {
        visitor.accept(path, node);
      }
    }
  }

  private static boolean isOwnerOnly(Link link) {
    return link.modes().getPermissions().isOwnerOnly();
  }

  private void setView(String path, PathView view) {
    views.put(path, view);
    changedViews.put(path, view);
  }

  /** Returns the parent chain for an entry of the directory {@code path}, which may get a node. */
  private @Nullable Chain getDirectoryChain(String path) {
    if (path.isEmpty()) {
      return null;
    }
    if (getView(path).listDirectories().isEmpty()) {
      Chain chain = createNodeChain(path, tree.getDirectoryPermissions(path));
      saveDirectory(path, chain, DotSet.EMPTY, null);
    }
    return getChain(
        path,
        Collections.min(
            getView(path).listDirectories(), Comparator.comparing(NodeView::isDerived)));
  }

  private NodeView applyOperation(@Nullable NodeView node, NodeOperation operation) {
    Chain chain = operation.chain();
    Change change = operation.change();
    Version version = operation.toLiveRecord(deviceName).findVersion();
    if (node == null) {
      return NodeView.ofSave(chain.link(), chain.getParentNode(), Objects.requireNonNull(version));
    }
    List<Version> versions = new ArrayList<>(node.versions());
    versions.removeIf(shown -> operation.base().containsDot(shown.dot()));
    if (version != null) {
      versions.add(version);
    }
    boolean isGuarded = change instanceof Change.Keep keep && !keep.guard().isEmpty();
    if (!isGuarded) {
      versions.replaceAll(shown -> shown.withPermissions(chain.link().modes().getPermissions()));
    }
    if (change instanceof Change.Attribute time) {
      versions.replaceAll(shown ->
          shown.dot().equals(time.versionDot())
              ? shown.withModifiedNanos(time.modifiedNanos())
              : shown);
    }
    List<BaseRecord> records = new ArrayList<>(node.records());
    records.removeIf(record -> operation.base().containsDot(record.dot()));
    boolean keepsDeadVersion =
        change instanceof Change.Keep keep
            && !isGuarded
            && node.records().stream()
                .anyMatch(record ->
                    record.keepsDeadVersion() && keep.version().dot().equals(record.versionDot()));
    if (change.canBeLive()) {
      records.add(BaseRecord.of(operation.getProvisionalDot(), change, keepsDeadVersion));
    }
    return new NodeView(
        chain.link(),
        chain.getParentNode(),
        node.isDirectory(),
        node.isDerived() && (version == null || isGuarded),
        versions,
        records);
  }
}
