package no.flette.device.index.local;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.device.index.merged.EntryTable;
import no.flette.device.index.merged.EntryWriter;
import no.flette.device.index.merged.NodeTable;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.HomeLinks;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * Finds the local files of a node. One at the node's home path needs no pointer, and any other is
 * listed in the {@link HomeLinks} of that path.
 */
public record LocalNodes(EntryTable entries, EntryWriter writer) {
  /** Reports that the local file at {@code path} has changed. */
  public void replaceLocal(String path, @Nullable LocalFile before, @Nullable LocalFile after) {
    List<String> oldHomes = listOtherHomes(path, before);
    List<String> newHomes = listOtherHomes(path, after);
    if (!oldHomes.equals(newHomes)) {
      oldHomes.forEach(homePath -> setPointer(homePath, path, false));
      newHomes.forEach(homePath -> setPointer(homePath, path, true));
    }
  }

  public List<String> listLocalPaths(FileId id) {
    List<String> paths = new ArrayList<>(entries.getEntry(id.homePath()).home().localPaths());
    paths.addFirst(id.homePath());
    paths.removeIf(path -> {
      LocalFile file = entries.getEntry(path).local();
      return file == null || file.view().findNode(id) == null;
    });
    return paths;
  }

  public List<String> listSourcePaths(Entry target) {
    Set<String> paths = new LinkedHashSet<>();
    for (NodeView node : target.view().nodes()) {
      for (String path : listLocalPaths(node.getId())) {
        paths.add(Objects.requireNonNull(entries.getEntry(path).local()).getOwnerPath(path));
      }
    }
    paths.remove(target.path());
    return List.copyOf(paths);
  }

  public @Nullable String findSource(Entry target) {
    for (String path : listSourcePaths(target)) {
      if (target.path().equals(findTarget(path))) {
        return path;
      }
    }
    return null;
  }

  /** A file with several nodes follows that of its version, and stays while any of them does. */
  public @Nullable String findTarget(String path) {
    Entry entry = entries.getEntry(path);
    LocalFile main = entry.getMain();
    String targetPath = null;
    for (FileId id : main == null ? List.<FileId>of() : main.listNodes()) {
      StoredNode node = new NodeTable(entries).findNode(id);
      if (node == null || node.isHidden()) {
        continue;
      }
      if (node.path().equals(path)) {
        return null;
      }
      if (targetPath == null
          || (main != null && main.version() != null && main.version().node().equals(id))) {
        targetPath = node.path();
      }
    }
    return targetPath;
  }

  public DotSet getShownDots(String path) {
    Entry entry = entries.getEntry(path);
    LocalFile main = entry.getMain();
    DotSet dots = main == null ? DotSet.EMPTY : main.base();
    for (String copyPath : entry.copyPaths()) {
      dots = dots.computeUnion(Objects.requireNonNull(entries.getEntry(copyPath).local()).base());
    }
    return dots;
  }

  private void setPointer(String homePath, String localPath, boolean isPresent) {
    Entry entry = entries.getEntry(homePath);
    HomeLinks home = entry.home();
    List<String> paths = new ArrayList<>(home.localPaths());
    paths.remove(localPath);
    if (isPresent) {
      paths.add(localPath);
    }
    writer.putEntry(
        entry,
        entry.withHome(new HomeLinks(home.pending(), home.shownPaths(), List.copyOf(paths))));
  }

  private static List<String> listOtherHomes(String path, @Nullable LocalFile file) {
    List<String> homePaths = new ArrayList<>();
    for (NodeView node : (file == null ? PathView.EMPTY : file.view()).nodes()) {
      if (!node.getId().homePath().equals(path)) {
        homePaths.add(node.getId().homePath());
      }
    }
    return homePaths;
  }
}
