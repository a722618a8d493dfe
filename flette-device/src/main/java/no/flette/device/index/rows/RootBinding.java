package no.flette.device.index.rows;

import java.util.List;
import no.flette.device.proto.MetadataProto;
import no.flette.device.proto.RootIdentityProto;
import org.jspecify.annotations.Nullable;

/**
 * What an index expects to find in the {@code .flette} of its working copy.
 *
 * @param markerNames the oldest and newest name that the root marker may have
 * @param identity null if none is recorded yet
 * @param changeCount the lowest change count
 * @param markerBirthNanos the birth time of the root marker; 0 if unknown
 * @param markerInode its inode; 0 if unknown
 * @param deviceName the device of the index; empty if unknown
 */
public record RootBinding(
    List<String> markerNames,
    @Nullable RootIdentity identity,
    long changeCount,
    long markerBirthNanos,
    long markerInode,
    String deviceName) {
  public static RootBinding fromProto(MetadataProto metadata) {
    RootIdentityProto identity = metadata.getRootIdentity();
    return new RootBinding(
        metadata.getRootMarkersList(),
        metadata.hasRootIdentity()
            ? new RootIdentity(
                identity.getInode(), identity.getChangeNanos(), identity.getBirthNanos())
            : null,
        metadata.getChangeCount(),
        metadata.getMarkerBirthNanos(),
        metadata.getMarkerInode(),
        metadata.getDeviceName());
  }

  /**
   * Returns whether this binding of a journal may be another device's than {@code ownName}. Earlier
   * releases recorded no name, so only the index {@code own} tells then.
   */
  public boolean isForeign(String ownName, RootBinding own) {
    return deviceName.isEmpty()
        ? identity != null && own.identity != null && identity.isCopyOf(own.identity)
        : !deviceName.equals(ownName);
  }
}
