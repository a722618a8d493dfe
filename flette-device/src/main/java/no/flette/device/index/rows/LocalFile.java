package no.flette.device.index.rows;

import static no.flette.core.SmallLists.mapList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import no.flette.core.BaseRecord;
import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.NodeView;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.Permissions;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * What the index knows to be in the working copy at one path.
 *
 * @param copy set if the file is a copy that shows a version of another path
 * @param view the links and records that the file has applied, including queued operations
 * @param version the version whose content the file has; null if it has none
 * @param diskName the name on disk, if it is not in NFC
 * @param isUnpublished whether the file must be captured as a save even if it does not change. That
 *     save replaces every version of {@code view}.
 */
public record LocalFile(
    @Nullable Copy copy,
    PathView view,
    @Nullable Version version,
    Snapshot snapshot,
    @Nullable String diskName,
    boolean isUnpublished,
    Presence presence,
    Removal removal) {
  /**
   * A file's absence at a synced path. The row is deleted once that has settled as a delete or a
   * rename.
   *
   * @param timeMillis when the absence was found; 0 until a scan finds it
   * @param laterHashes the contents that the other files of its conflict have got since. The user
   *     has not chosen those.
   */
  public record Removal(long timeMillis, List<Hash> laterHashes) {
    public static final Removal NONE = new Removal(0, List.of());
    private static final int MAX_HASH_COUNT = 32;
  }

  /** How the file was last known to be present, which decides what its absence means (I10). */
  public enum Presence {
    /** At a path that this device synced. */
    IN_SCOPE,
    /** At an ignored or unselected path, where a removal concerns only this device. */
    OUT_OF_SCOPE
  }

  /** A conflict copy or an incoming copy of {@code ownerPath}. */
  public record Copy(String ownerPath, boolean isIncoming) {
    /** A copy whose name was taken has one of its alternative names. */
    private static final int NAME_COUNT = 4;

    /** Returns the copies that could show {@code version} of {@code ownerPath}, by their path. */
    public static Map<String, Copy> listCopies(String ownerPath, Version version) {
      Map<String, Copy> copies = new LinkedHashMap<>();
      for (Copy copy : List.of(new Copy(ownerPath, false), new Copy(ownerPath, true))) {
        for (int attempt = 0; attempt < NAME_COUNT; attempt++) {
          copies.put(copy.getPath(version, attempt), copy);
        }
      }
      return copies;
    }

    /**
     * Returns the copy of {@code version} that has {@code path}, if any.
     *
     * @param likelyName the owner's name, in case the copy's name is a shortened one
     */
    public static @Nullable Copy findCopy(String path, Version version, String likelyName) {
      String name = PathKeys.getName(path);
      return Stream.of(CopyNames.removeMarker(name), likelyName)
          .filter(_ -> CopyNames.hasMarker(name))
          .map(owner ->
              listCopies(PathKeys.joinPath(PathKeys.getParent(path), owner), version).get(path))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }

    /** Returns where this copy shows {@code version}. Each {@code attempt} has another hash. */
    public String getPath(Version version, int attempt) {
      Version named =
          version.withDot(new Dot(version.dot().replicaId() + attempt, version.dot().counter()));
      return isIncoming
          ? CopyNames.getIncomingPath(ownerPath, named)
          : CopyNames.getConflictPath(ownerPath, named);
    }
  }

  /** Returns a file that has applied {@code view}. */
  public static LocalFile ofView(
      @Nullable Copy copy,
      PathView view,
      @Nullable Version version,
      Snapshot snapshot,
      @Nullable String diskName) {
    return new LocalFile(
        copy, view, version, snapshot, diskName, false, Presence.IN_SCOPE, Removal.NONE);
  }

  /** Returns a file that has no known relation to any version. */
  public static LocalFile ofUnpublished(Snapshot snapshot, @Nullable String diskName) {
    return new LocalFile(
        null, PathView.EMPTY, null, snapshot, diskName, true, Presence.IN_SCOPE, Removal.NONE);
  }

  /**
   * Returns a file whose version is replaced, and known only by its {@code dot}. A save below a
   * directory publishes its link, which is therefore owner-only if {@code snapshot} is.
   */
  public static LocalFile ofReplacedDot(
      String path, Dot dot, Snapshot snapshot, @Nullable String diskName) {
    boolean isOwnerOnly = snapshot.isDirectory() && snapshot.stat().permissions().isOwnerOnly();
    NodeView node =
        new NodeView(
            Link.ofNewNode(new FileId(path, dot), PathKeys.getName(path))
                .applyPermissions(Permissions.of(false, isOwnerOnly, false)),
            null,
            snapshot.isDirectory(),
            false,
            List.of(),
            List.of(BaseRecord.ofSave(dot)));
    return ofView(null, PathView.of(node), null, snapshot, diskName);
  }

  /** Returns the dots of the versions that an edit or delete of this file replaces. */
  public DotSet base() {
    DotSet dots = view.getVersionDots();
    return dots.isEmpty() && !view.isEmpty() ? getSaveDots() : dots;
  }

  public List<FileId> listNodes() {
    return mapList(view.nodes(), NodeView::getId);
  }

  /** Returns the node of a restored version that is not captured yet, if that is another file. */
  public @Nullable FileId findRestoredNode() {
    return isUnpublished && version != null && view.findNode(version.node()) == null
        ? version.node()
        : null;
  }

  /** Returns a file that is withheld, or a directory that exists only for its children. */
  public LocalFile withoutVersion() {
    return ofView(null, PathView.EMPTY, null, snapshot, diskName);
  }

  /**
   * Returns whether the file may be a version that the grid has collected, so that its user must
   * decide whether to publish it.
   */
  public boolean isWithheld() {
    return !isUnpublished && view.isEmpty() && !isDirectory();
  }

  /** Only new content is an edit of a copy, a withheld file or a version that is long replaced. */
  public boolean ignoresAttributes() {
    return copy != null || (version == null && !isUnpublished && !isDirectory());
  }

  /** Returns whether the file shows a version, which may be queued, live or replaced. */
  public boolean isPublished() {
    return !isUnpublished && !base().isEmpty();
  }

  /** Returns whether the file has no known relation to any node. */
  public boolean hasUnknownBase() {
    return isUnpublished && view.isEmpty();
  }

  public boolean isDirectory() {
    return snapshot.isDirectory();
  }

  public boolean isRemoved() {
    return removedMillis() != 0;
  }

  /** Returns when the file was found absent, or 0. */
  public long removedMillis() {
    return removal.timeMillis();
  }

  /**
   * Returns whether {@code sibling}, another file of this conflict, got its content after the
   * removal.
   */
  public boolean isRemovedBefore(LocalFile sibling) {
    return removal.laterHashes().contains(sibling.snapshot.hash());
  }

  /** Returns the path whose version this file, which is at {@code path}, shows. */
  public String getOwnerPath(String path) {
    return copy == null ? path : copy.ownerPath();
  }

  public boolean isConflictCopy() {
    return copy != null && !copy.isIncoming();
  }

  /** Returns whether the file is {@code item}, except perhaps for its modification time. */
  public boolean showsContentAndMode(Item item) {
    return snapshot.hasContentOf(item)
        && (!(item instanceof Item.File file)
            || (version != null
                && version.item() instanceof Item.File shown
                && shown.permissions().equals(file.permissions())));
  }

  public LocalFile withView(PathView newView, @Nullable Version newVersion) {
    return new LocalFile(
        copy, newView, newVersion, snapshot, diskName, isUnpublished, presence, removal);
  }

  /**
   * Clears the owner-only flag of the versions if neither {@code installed} nor the snapshot has
   * it. The row then differs from the projection, so the installer restricts the file.
   *
   * @param installed the synced permissions that the file had before this row's action
   */
  public LocalFile deferRestriction(Permissions installed) {
    if (version == null
        || !version.item().permissions().isOwnerOnly()
        || installed.isOwnerOnly()
        || snapshot.stat().permissions().isOwnerOnly()) {
      return this;
    }
    return withShownPermissions(
        Permissions.of(version.item().permissions().bits() & ~Permissions.OWNER_ONLY));
  }

  /** Returns this file as if its versions had been installed with {@code permissions}. */
  public LocalFile withShownPermissions(Permissions permissions) {
    UnaryOperator<Version> update = shown -> shown.withPermissions(permissions);
    List<NodeView> nodes =
        mapList(
            view.nodes(),
            node -> node.withContents(mapList(node.versions(), update), node.records()));
    return withView(new PathView(nodes), version == null ? null : update.apply(version));
  }

  public LocalFile withCopy(@Nullable Copy newCopy) {
    return new LocalFile(
        newCopy, view, version, snapshot, diskName, isUnpublished, presence, removal);
  }

  public LocalFile withSnapshot(Snapshot newSnapshot) {
    return new LocalFile(
        copy, view, version, newSnapshot, diskName, isUnpublished, presence, removal);
  }

  public LocalFile withDiskName(@Nullable String newDiskName) {
    return new LocalFile(
        copy, view, version, snapshot, newDiskName, isUnpublished, presence, removal);
  }

  public LocalFile withPresence(Presence newPresence) {
    return new LocalFile(
        copy, view, version, snapshot, diskName, isUnpublished, newPresence, removal);
  }

  /** Returns this file as the pending replacement of all versions of {@code replaced}. */
  public LocalFile markUnpublished(PathView replaced) {
    return new LocalFile(null, replaced, version, snapshot, diskName, true, presence, removal);
  }

  public LocalFile markPublished() {
    return new LocalFile(copy, view, version, snapshot, diskName, false, presence, removal);
  }

  public LocalFile markRemoved(long wallMillis) {
    return withRemoval(new Removal(Math.max(1, wallMillis), removal.laterHashes()));
  }

  /**
   * Returns this removed file after another file of its conflict has got the content {@code hash}.
   */
  public LocalFile addLaterHash(Hash hash) {
    return withRemoval(
        new Removal(
            removedMillis(),
            Stream.concat(Stream.of(hash), removal.laterHashes().stream())
                .distinct()
                .limit(Removal.MAX_HASH_COUNT)
                .toList()));
  }

  public LocalFile withRemoval(Removal newRemoval) {
    return new LocalFile(
        copy, view, version, snapshot, diskName, isUnpublished, presence, newRemoval);
  }

  public LocalFile markPresent() {
    return new LocalFile(
        copy, view, version, snapshot, diskName, isUnpublished, Presence.IN_SCOPE, Removal.NONE);
  }

  /** Returns this file after its move. A copy moves only together with its owner's directory. */
  public LocalFile changePath(String targetPath) {
    return copy == null
        ? this
        : withCopy(
            new Copy(
                PathKeys.joinPath(
                    PathKeys.getParent(targetPath), PathKeys.getName(copy.ownerPath())),
                copy.isIncoming()));
  }

  /** Replaces provisional dots. {@code mapping} must return every other dot unchanged. */
  public LocalFile mapDots(UnaryOperator<Dot> mapping) {
    return withView(
        view.mapDots(mapping),
        version == null ? null : version.withDot(mapping.apply(version.dot())));
  }

  /**
   * Gives the version with the dot of {@code sealed} the fields that its seal has assigned. It
   * keeps its attributes, which later operations may have changed.
   */
  public LocalFile withSealedVersion(Version sealed) {
    UnaryOperator<Version> update =
        shown -> shown.dot().equals(sealed.dot()) ? copyAttributes(shown, sealed) : shown;
    NodeView node = view.findNode(sealed.node());
    return withView(
        node == null
            ? view
            : view.withNode(node.withContents(mapList(node.versions(), update), node.records())),
        version == null ? null : update.apply(version));
  }

  private static Version copyAttributes(Version source, Version target) {
    Version copy = target.withPermissions(source.item().permissions());
    return source.item() instanceof Item.File file
        ? copy.withModifiedNanos(file.modifiedNanos())
        : copy;
  }

  private DotSet getSaveDots() {
    return DotSet.ofDots(
        view.nodes().stream()
            .flatMap(node -> node.records().stream())
            .filter(record -> record.kind() == BaseRecord.Kind.SAVE)
            .map(BaseRecord::dot)
            .toList());
  }
}
