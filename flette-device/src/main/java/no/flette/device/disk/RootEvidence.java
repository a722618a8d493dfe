package no.flette.device.disk;

import java.util.List;
import java.util.Optional;
import no.flette.core.PathKeys;
import no.flette.device.index.merged.IndexMetadata;
import no.flette.device.index.rows.RootBinding;
import no.flette.device.index.rows.RootIdentity;
import org.jspecify.annotations.Nullable;

/**
 * What the names and files in {@code .flette} show about a working copy.
 *
 * @param markerNames the folder's root markers, oldest first
 * @param foreignNames the root markers of other folders or format versions
 * @param identity null if the identity file is missing
 * @param changeCount the value of the {@link ChangeCounter}
 * @param markerBirthNanos the birth time of the only marker; 0 if unknown
 * @param markerInode its inode; 0 if unknown
 * @param shownLogSize the size of the log of shown versions; the maximum if unknown
 * @param hasProtectedFiles whether the list of {@link ProtectedFiles} exists
 */
public record RootEvidence(
    List<String> markerNames,
    List<String> foreignNames,
    @Nullable RootIdentity identity,
    long changeCount,
    long markerBirthNanos,
    long markerInode,
    long shownLogSize,
    boolean hasProtectedFiles) {
  /** FAT and exFAT, which have this resolution, can renumber a renamed file. */
  private static final long FAT_BIRTH_TICK_NANOS = 10_000_000;

  /** Returns why this working copy and an index are from different moments, if they are. */
  public Optional<String> findRestoreSign(IndexMetadata index) {
    return findRestoreSign(index.getRootBinding())
        .or(() ->
            Optional.of("the log of shown versions is older than the index")
                .filter(_ -> hasOlderShownLog(index)));
  }

  /** The same for the {@code binding} of an index or a recovery journal. */
  public Optional<String> findRestoreSign(RootBinding binding) {
    return findRestoreSign(binding.markerNames(), binding.identity(), binding.changeCount())
        .or(() ->
            // A tool that restores in place skips the unchanged identity file, but not the marker.
            hasCopiedMarker(binding) ? Optional.of("the root marker is a copy") : Optional.empty());
  }

  /** An index of 0.1.0 has neither an identity nor a change count. */
  private boolean hasOlderShownLog(IndexMetadata index) {
    return index.getRootIdentity() == null
        && !index.isRebuilding()
        && !markerNames.isEmpty()
        && shownLogSize < index.getShownLogSize();
  }

  /** Returns whether the working copy is a whole copy of the one that {@code binding} describes. */
  public boolean isCurrentCopyOf(RootBinding binding) {
    RootIdentity expectedIdentity = binding.identity();
    return identity != null
        && expectedIdentity != null
        && identity.isCopyOf(expectedIdentity)
        && findRestoreSign(binding.markerNames(), null, binding.changeCount()).isEmpty();
  }

  /**
   * The same for the values that an index expects.
   *
   * @param expectedNames the oldest and newest marker name that the index accepts
   * @param expectedIdentity null if the index has not recorded one yet
   */
  Optional<String> findRestoreSign(
      List<String> expectedNames, @Nullable RootIdentity expectedIdentity, long minChangeCount) {
    // A backup misses the marker if that is renamed between the listing and the read.
    if ((markerNames.isEmpty() && identity != null)
        || markerNames.size() > 1
        || !markerNames.stream().allMatch(name -> MarkerNames.isWithin(name, expectedNames))) {
      return Optional.of(
          "the root markers are " + markerNames + "; expected one of " + expectedNames);
    }
    if (!markerNames.isEmpty() && (changeCount < minChangeCount || hasLaterChange(expectedNames))) {
      return Optional.of(
          "the change count is " + changeCount + "; the index has " + minChangeCount);
    }
    boolean isCopy =
        expectedIdentity != null
            && (identity == null ? !markerNames.isEmpty() : identity.isCopyOf(expectedIdentity));
    return isCopy ? Optional.of(PathKeys.METADATA_DIRECTORY + " is a copy") : Optional.empty();
  }

  /** Returns whether a restore brought back older files, and left the index alone. */
  public boolean isOlderThan(IndexMetadata index) {
    return (changeCount < index.getChangeCount()
            || markerNames.size() > 1
            || markerNames.stream()
                .anyMatch(name -> name.compareTo(index.getRootMarkers().getFirst()) < 0)
            || hasOlderShownLog(index))
        && markerNames.stream()
            .allMatch(name -> name.compareTo(index.getRootMarkers().getLast()) <= 0);
  }

  /**
   * Returns whether only {@code binding} was set back, so that no restore is writing to the root.
   */
  public boolean isNewerThan(RootBinding binding) {
    RootIdentity expectedIdentity = binding.identity();
    return markerNames.size() == 1
        && hasChangedSince(binding)
        && changeCount >= binding.changeCount()
        && identity != null
        && expectedIdentity != null
        && !identity.isCopyOf(expectedIdentity);
  }

  /** Returns whether a transaction after that of {@code binding} has changed the working copy. */
  public boolean hasChangedSince(RootBinding binding) {
    return markerNames.stream()
            .anyMatch(
                name -> binding.markerNames().stream().allMatch(bound -> name.compareTo(bound) > 0))
        || hasLaterChange(binding.markerNames());
  }

  private boolean hasLaterChange(List<String> expectedNames) {
    return expectedNames.stream().allMatch(name -> ChangeCounter.isAfterMarker(changeCount, name));
  }

  /** A copy can keep the birth time. A remount that renumbers inodes changes the identity's too. */
  private boolean hasCopiedMarker(RootBinding binding) {
    RootIdentity expectedIdentity = binding.identity();
    boolean hasStableInodes =
        markerBirthNanos % FAT_BIRTH_TICK_NANOS != 0
            && markerInode != 0
            && binding.markerInode() != 0
            && identity != null
            && expectedIdentity != null
            && identity.inode() == expectedIdentity.inode();
    return (binding.markerBirthNanos() != 0 && markerBirthNanos > binding.markerBirthNanos())
        || (hasStableInodes && markerInode != binding.markerInode());
  }
}
