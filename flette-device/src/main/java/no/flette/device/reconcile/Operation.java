package no.flette.device.reconcile;

import java.util.Objects;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.NodeView;
import no.flette.core.PathView;
import no.flette.core.Version;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * One step that brings a local path closer to the grid's state.
 *
 * @param previous what the path must still hold; null if nothing
 * @param target what the path is to hold; null for a removal
 */
public record Operation(String path, @Nullable LocalFile previous, @Nullable Target target) {
  /**
   * The desired state of a local path.
   *
   * @param view the links and records that the path has applied afterwards
   * @param version null for a directory that only its descendants imply
   */
  public record Target(
      LocalFile.@Nullable Copy copy,
      PathView view,
      @Nullable Version version,
      boolean isUnpublished) {
    public DotSet getVersionDots() {
      return view.getVersionDots();
    }

    public Item getItem() {
      return version == null ? new Item.Directory() : version.item();
    }

    public boolean isDirectory() {
      return getItem() instanceof Item.Directory;
    }

    public LocalFile toLocalFile(Snapshot snapshot, @Nullable String diskName) {
      LocalFile file = LocalFile.ofView(copy, view, version, snapshot, diskName);
      return isUnpublished ? file.markUnpublished(view) : file;
    }

    /** Returns whether {@code local} has the right content and attributes, whatever its view. */
    boolean isShownBy(LocalFile local) {
      return showsItem(local, getItem());
    }
  }

  /** Returns whether {@code local} has the content and attributes of {@code item}. */
  public static boolean showsItem(LocalFile local, Item item) {
    if (!local.snapshot().hasContentOf(item)) {
      return false;
    }
    return !(item instanceof Item.File)
        || (local.version() != null
            && local.version().item() instanceof Item.File shown
            && shown.hasAttributesOf(item));
  }

  /** Returns whether only the view changes. */
  boolean isRebase() {
    return previous != null && target != null && target.isShownBy(previous);
  }

  /** A directory with a version is staged too, so that recovery can tell whether it was created. */
  public boolean needsStaging() {
    return target != null && target.version() != null && !isRebase();
  }

  public boolean removesDirectory() {
    return target == null && previous != null && previous.isDirectory();
  }

  /** Returns whether a local directory stays, but gains or loses a node. */
  public boolean changesDirectoryNodes() {
    return previous != null
        && previous.isDirectory()
        && !previous.view().isEmpty()
        && target != null
        && (previous.listNodes().size() != target.view().nodes().size()
            || previous.listNodes().stream().anyMatch(id -> target.view().findNode(id) == null));
  }

  /** Returns whether it applies a directory's delete, and keeps that only for its entries. */
  public boolean impliesDirectory() {
    return previous != null
        && previous.isDirectory()
        && !previous.base().isEmpty()
        && target != null
        && target.view().nodes().stream().anyMatch(NodeView::isDerived);
  }

  /** Returns whether it only adds a conflict or incoming copy of {@code ownerPath}. */
  public boolean addsCopyOf(String ownerPath) {
    return previous == null
        && target != null
        && target.copy() != null
        && target.copy().ownerPath().equals(ownerPath);
  }

  /** Returns whether the target has no stored content until its SAVE is sealed. */
  boolean awaitsSeal() {
    return target != null
        && needsStaging()
        && getVersion().dot().isProvisional()
        && target.getItem().getFileSize() > 0;
  }

  public boolean createsImpliedDirectory() {
    return previous == null
        && target != null
        && target.version() == null
        && !target.isUnpublished();
  }

  /** Returns the version of an operation that {@link #needsStaging}. */
  public Version getVersion() {
    return Objects.requireNonNull(Objects.requireNonNull(target).version());
  }

  /** Returns whether {@code file} is still the file that this operation was planned to replace. */
  public boolean expectsBaseOf(@Nullable LocalFile file) {
    if (previous == null) {
      return file == null;
    }
    return file != null && previous.base().equals(file.base()) && !file.isRemoved();
  }
}
