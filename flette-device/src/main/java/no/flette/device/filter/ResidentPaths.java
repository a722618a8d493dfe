package no.flette.device.filter;

import static no.flette.core.SmallLists.hasMatch;

import java.util.HashSet;
import java.util.Set;
import no.flette.core.FileId;
import no.flette.core.NodeView;
import no.flette.device.index.FolderIndex;
import no.flette.device.index.rows.Entry;

/**
 * Decides which entries a folder with files on demand keeps. The working copy is itself the list of
 * cached files, so those need no record and follow every rename. Confined to the event loop.
 */
public final class ResidentPaths {
  private final FolderIndex index;
  private final PinnedPaths pins;
  private final Set<String> requestedPaths = new HashSet<>();
  private final Set<String> evictedPaths = new HashSet<>();

  ResidentPaths(FolderIndex index) {
    this.index = index;
    this.pins = new PinnedPaths(index);
  }

  public PinnedPaths getPins() {
    return pins;
  }

  /** Sets whether a user waits for the download of {@code path}. */
  public void setRequested(String path, boolean isRequested) {
    var _ = isRequested ? requestedPaths.add(path) : requestedPaths.remove(path);
  }

  /** Sets whether the local entry at {@code path} is being removed from this device. */
  public void setEvicted(String path, boolean isEvicted) {
    var _ = isEvicted ? evictedPaths.add(path) : evictedPaths.remove(path);
  }

  boolean isRequested(String path) {
    return requestedPaths.contains(path);
  }

  boolean isEvicted(String path) {
    return evictedPaths.contains(path);
  }

  /** Returns whether {@code entry}, which has no local row, is to be installed. */
  boolean includesAbsentEntry(Entry entry) {
    return !entry.copyPaths().isEmpty()
        || entry.path().equals(PathFilter.IGNORE_FILE_PATH)
        || isRequested(entry.path())
        || hasMatch(entry.view().nodes(), node -> hasLocalPredecessor(entry, node))
        || pins.findPinnedPath(entry.path()) != null;
  }

  /** Returns whether a colleague has renamed a local entry to {@code entry}. */
  private boolean hasLocalPredecessor(Entry entry, NodeView node) {
    // A sweep asks for every file, and this saves it a second read of the entry.
    boolean isUnmoved =
        node.getId().homePath().equals(entry.path()) && entry.home().localPaths().isEmpty();
    return (!isUnmoved && hasLocalRow(node.getId()))
        || hasMatch(node.link().sources(), this::hasLocalRow);
  }

  private boolean hasLocalRow(FileId node) {
    return !index.listLocalPaths(node).isEmpty();
  }
}
