package no.flette.device.index;

import no.flette.core.CopyNames;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * What the index knows to be in the working copy at one path.
 *
 * @param copy set if the file is a copy that shows a version of another path
 * @param base the dots that an edit or delete of this file replaces
 * @param version the version whose content the file has; null if the grid has none
 * @param diskName the name on disk, if it is not in NFC
 * @param isUnpublished whether the file must be published even if it does not change
 */
public record LocalFile(
    @Nullable Copy copy,
    DotSet base,
    @Nullable Version version,
    Snapshot snapshot,
    @Nullable String diskName,
    boolean isUnpublished) {
  /** A conflict copy or an incoming copy of {@code ownerPath}. */
  public record Copy(String ownerPath, boolean isIncoming) {
    /** Returns where this copy shows {@code version}. Each {@code attempt} has another hash. */
    public String getPath(Version version, int attempt) {
      Version named =
          new Version(
              new Dot(version.dot().replicaId() + attempt, version.dot().counter()),
              version.author(),
              version.timeMillis(),
              version.rank(),
              version.item(),
              version.holders());
      return isIncoming
          ? CopyNames.getIncomingPath(ownerPath, named)
          : CopyNames.getConflictPath(ownerPath, named);
    }
  }

  /** Returns a file that has no known relation to any version. */
  public static LocalFile ofUnpublished(Snapshot snapshot, @Nullable String diskName) {
    return new LocalFile(null, DotSet.EMPTY, null, snapshot, diskName, true);
  }

  /** Returns whether the file shows a version of the grid, live or not. */
  public boolean isPublished() {
    return !isUnpublished && !base.isEmpty();
  }

  /** Returns whether the file has no known relation to any version. */
  public boolean isUnexplained() {
    return isUnpublished && base.isEmpty();
  }

  public boolean isDirectory() {
    return snapshot.isDirectory();
  }

  /** Returns whether this is a conflict copy that shows some of {@code dots}. */
  public boolean isConflictCopyOf(DotSet dots) {
    return copy != null && !copy.isIncoming() && !base.computeDifference(dots).equals(base);
  }

  public LocalFile withSnapshot(Snapshot newSnapshot) {
    return new LocalFile(copy, base, version, newSnapshot, diskName, isUnpublished);
  }

  public LocalFile withDiskName(@Nullable String newDiskName) {
    return new LocalFile(copy, base, version, snapshot, newDiskName, isUnpublished);
  }

  /** Returns this file as the pending replacement of all of {@code newBase}. */
  public LocalFile markUnpublished(DotSet newBase) {
    return new LocalFile(null, newBase, version, snapshot, diskName, true);
  }
}
