package no.flette.device.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import no.flette.core.Dot;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.engine.Restorations;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.StoredNode;
import no.flette.device.work.FolderContext;
import no.flette.grid.history.UndoPlan;
import no.flette.grid.history.UndoPlan.Location;
import no.flette.platform.AsyncLoop;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** The working copy as an undo sees it: finds where nodes belong, and creates their directories. */
final class UndoTree {
  private static final int PAGE_SIZE = 256;

  private final FolderContext context;
  private final Restorations restorations;
  private final IndexTree tree;
  private final Map<FileId, Location> locations;
  private final Map<FileId, UndoPlan.Move> movesByNode = new LinkedHashMap<>();
  private final Set<FileId> rejectedNodes = new HashSet<>();
  private final Set<String> createdDirectories = new HashSet<>();
  private final Map<String, CompletableFuture<Boolean>> directoriesByPath = new HashMap<>();

  UndoTree(FolderContext context, Restorations restorations, UndoPlan plan) {
    this.context = context;
    this.restorations = restorations;
    this.tree = new IndexTree(context.index());
    this.locations = new HashMap<>(plan.locations());
  }

  /** Replaces the source directory's path by its node, since the undo may rename that too. */
  CompletableFuture<Void> addMove(UndoPlan.Move move) {
    Location source = move.source();
    String directory = source.parent() == null ? PathKeys.getParent(resolveLocation(source)) : "";
    List<NodeView> parents =
        directory.isEmpty()
            ? List.of()
            : context.index().getEntry(directory).view().listDirectories();
    if (!parents.isEmpty()) {
      FileId parent = parents.getFirst().getId();
      locations.putIfAbsent(parent, new Location(null, directory, null));
      source = new Location(parent, PathKeys.getName(source.path()), null);
    }
    movesByNode.put(move.chain().getNode(), move.withSource(source));
    return completedFuture(null);
  }

  boolean hasMove(FileId node) {
    return movesByNode.containsKey(node);
  }

  UndoPlan.@Nullable Move findMove(FileId node) {
    return movesByNode.get(node);
  }

  /** Returns whether {@code recorded}, which may be an ID of log format 2, names {@code shown}. */
  boolean isSameNode(FileId shown, FileId recorded) {
    StoredNode node = tree.findShownNode(recorded);
    return node != null && node.id().equals(shown);
  }

  Collection<UndoPlan.Move> listMoves() {
    return movesByNode.values();
  }

  /** Runs {@code action} on a page of {@code items} at a time, so that no save waits for it. */
  <T> CompletableFuture<Void> visitInPages(
      Collection<T> items, Function<T, CompletableFuture<Void>> action) {
    Iterator<T> iterator = items.iterator();
    return AsyncLoop.repeatStep(
        context.getScheduler(),
        () -> {
          List<CompletableFuture<Void>> results = new ArrayList<>();
          while (iterator.hasNext() && results.size() < PAGE_SIZE) {
            results.add(action.apply(iterator.next()));
          }
          return Futures.awaitAll(results).thenApply(_ -> iterator.hasNext());
        });
  }

  /** Returns the path that shows {@code node}, if any, also after the changes of a dry run. */
  @Nullable String findPath(FileId node) {
    String presentPath = tree.findPath(node);
    return presentPath == null || rejectedNodes.contains(node)
        ? null
        : restorations.findPlannedPath(presentPath);
  }

  /** Returns whether another path than {@code path} shows {@code node}. */
  boolean hasLeftPath(FileId node, String path) {
    String shownPath = findPath(node);
    return shownPath != null && !shownPath.equals(path);
  }

  /** Records a resolution that ends the other files of {@code entry}, also in a dry run. */
  void addResolution(Entry entry, FileId keptNode) {
    entry.view().listFiles().stream()
        .map(NodeView::getId)
        .filter(node -> !node.equals(keptNode))
        .forEach(rejectedNodes::add);
  }

  /** Returns the name of {@code path} in the directory that the index has for its parent. */
  String getPresentLocation(String path) {
    String parent = PathKeys.getParent(path);
    return parent.isEmpty()
        ? path
        : PathKeys.joinPath(restorations.getPresentPath(parent), PathKeys.getName(path));
  }

  /** Returns whether the node of {@code link} is shown, and that is still its latest rename. */
  boolean hasLink(Link link) {
    Link shown = findLink(link.node());
    return shown != null && shown.moveId() == link.moveId();
  }

  /** Returns the present link of the node {@code id}, if a path shows it. */
  @Nullable Link findLink(FileId id) {
    StoredNode node = tree.findShownNode(id);
    NodeView view =
        node == null ? null : context.index().getEntry(node.path()).view().findNode(node.id());
    return view == null ? null : view.link();
  }

  /** Returns the path that shows {@code node}, or else the one at which it is restored. */
  String resolveNode(FileId node) {
    return resolveLocation(new Location(node, "", null));
  }

  String resolveLocation(Location location) {
    List<Location> missing = listMissingLevels(location);
    Location top = missing.getLast();
    String anchor = top.parent() == null ? null : findPath(top.parent());
    String path = anchor == null ? tree.followDirectory(top.path()) : joinPath(anchor, top.path());
    for (Location level : missing.subList(0, missing.size() - 1).reversed()) {
      path = joinPath(path, level.path());
    }
    return path;
  }

  /** Returns how many of the last components of {@code location} are below its shown ancestor. */
  int countMissingLevels(Location location) {
    return (int)
        listMissingLevels(location).stream().filter(level -> !level.path().isEmpty()).count();
  }

  /** Creates the missing directories above {@code location}, which resolves to {@code path}. */
  CompletableFuture<Boolean> ensureParent(Location location, String path) {
    Map<String, Version> restricted = new HashMap<>();
    String directory = path;
    for (Location level : listMissingLevels(location)) {
      directory = level.path().isEmpty() ? directory : PathKeys.getParent(directory);
      FileId parent = level.parent();
      if (parent != null && findPath(parent) == null) {
        restricted.computeIfAbsent(directory, _ -> findRestrictedVersion(parent));
      }
    }
    return ensureDirectory(PathKeys.getParent(path), restricted);
  }

  /** Call after directories were renamed or removed. */
  void invalidateDirectories() {
    directoriesByPath.clear();
  }

  /** Creates {@code path} and its ancestors. Those in {@code restricted} get those versions. */
  CompletableFuture<Boolean> ensureDirectory(String path, Map<String, Version> restricted) {
    CompletableFuture<Boolean> isCreated =
        path.isEmpty() ? completedFuture(false) : directoriesByPath.get(path);
    if (isCreated == null) {
      Version version =
          restricted.containsKey(path) ? restricted.get(path) : findShownRestriction(path);
      isCreated =
          ensureDirectory(PathKeys.getParent(path), restricted)
              .thenCompose(_ ->
                  BusyRetry.runAttempts(
                      context, () -> restorations.restorePath(path, version, true, Lane.BULK)))
              .thenApply(isChanged ->
                  (isChanged && createdDirectories.add(path)) || createdDirectories.contains(path));
      directoriesByPath.put(path, isCreated);
    }
    return isCreated;
  }

  /** A directory that is replaced before its delete settles can be published as a chmod. */
  private @Nullable Version findShownRestriction(String path) {
    return restorations.getEntry(path).view().listDirectories().stream()
        .flatMap(node -> Stream.ofNullable(findRestrictedVersion(node.getId())))
        .findFirst()
        .orElse(null);
  }

  /** Returns an owner-only version of {@code directory}, if the plan has its restriction. */
  private @Nullable Version findRestrictedVersion(FileId directory) {
    Location location = locations.get(directory);
    Dot dot = location == null ? null : location.restrictionDot();
    Item item = new Item.Directory(Permissions.of(Permissions.OWNER_ONLY));
    return dot == null
        ? null
        : new Version(dot, context.deviceName(), 0, 0, item, ServerSet.EMPTY, directory, 0);
  }

  /** Returns {@code location}, and then the locations of its ancestors that no path shows. */
  private List<Location> listMissingLevels(Location location) {
    List<Location> levels = new ArrayList<>(List.of(location));
    // The sources of several moves can form a cycle.
    Set<FileId> visited = new HashSet<>();
    for (FileId parent = location.parent();
        parent != null && findPath(parent) == null && levels.size() <= PathKeys.MAX_DEPTH;
        parent = levels.getLast().parent()) {
      UndoPlan.Move move = visited.add(parent) ? movesByNode.get(parent) : null;
      levels.add(move == null ? getLocation(parent) : move.source());
    }
    return levels;
  }

  private Location getLocation(FileId node) {
    return Objects.requireNonNull(locations.get(node));
  }

  private static String joinPath(String directory, String path) {
    return path.isEmpty() ? directory : PathKeys.joinPath(directory, path);
  }
}
