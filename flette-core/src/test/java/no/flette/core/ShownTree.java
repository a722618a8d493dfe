package no.flette.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** The nodes of each path. A directory's path ends with a slash. */
record ShownTree(NavigableMap<String, PathView> views) {
  /** What a user sees at one path. A directory has no contents. */
  record Entry(Set<String> contents, boolean isOwnerOnly) {
    static final Entry EMPTY = new Entry(Set.of(), false);
  }

  static ShownTree ofViews(Collection<String> paths, Function<String, PathView> getView) {
    NavigableMap<String, PathView> views = new TreeMap<>();
    for (String path : paths) {
      PathView view = getView.apply(path);
      views.put(path + "/", view.selectDirectories());
      views.put(path, new PathView(view.listFiles()));
    }
    views.values().removeIf(PathView::isEmpty);
    return new ShownTree(views);
  }

  /** Returns {@code projection} with its departed files. */
  static ShownTree ofProjection(TreeProjection projection) {
    return ofViews(projection.listPaths(), path -> projection.getView(path, DotSet.EMPTY));
  }

  static String toPathKey(String path) {
    return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
  }

  PathView getView(String path) {
    return views.getOrDefault(path, PathView.EMPTY);
  }

  boolean isOwnerOnly(String path) {
    return getView(path).nodes().stream()
        .anyMatch(node -> node.link().modes().getPermissions().isOwnerOnly());
  }

  List<NodeView> listNodes() {
    return views.values().stream().flatMap(view -> view.nodes().stream()).toList();
  }

  List<Dot> listVersionDots() {
    return listNodes().stream()
        .flatMap(node -> node.versions().stream())
        .map(Version::dot)
        .toList();
  }

  Map<String, Entry> listEntries() {
    Map<String, Entry> entries = new TreeMap<>();
    views.forEach((path, view) -> {
      Set<String> contents = new TreeSet<>();
      view.listVersions().forEach(version -> contents.add(Fixtures.getText(version.item())));
      contents.remove("");
      entries.put(path, new Entry(contents, isOwnerOnly(path)));
    });
    return entries;
  }

  /** Returns text such as {@code D/ D/a=x,y!}, where the exclamation mark means owner-only. */
  String formatEntries() {
    List<String> words = new ArrayList<>();
    listEntries()
        .forEach((path, entry) ->
            words.add(
                path
                    + (entry.contents().isEmpty() ? "" : "=" + String.join(",", entry.contents()))
                    + (entry.isOwnerOnly() ? "!" : "")));
    return String.join(" ", words);
  }
}
