package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.format.SignedCheckpoint;
import org.jspecify.annotations.Nullable;

/** This device's rights and keys in one folder, under the current membership. */
public final class FolderPermissions {
  private final Identity identity;
  private final MembershipStore store;
  private final FolderId folderId;
  private final @Nullable Administrator administrator;

  // Unwrapping the keys takes a key agreement, so it is done once per membership.
  private @Nullable Membership cachedMembership;
  private Optional<FolderAccess> cachedAccess = Optional.empty();

  public FolderPermissions(Identity identity, MembershipStore store, FolderId folderId) {
    this(identity, null, store, folderId);
  }

  /** With an {@code administrator}, the rights and keys are those of that key. */
  public FolderPermissions(
      Identity identity,
      @Nullable Administrator administrator,
      MembershipStore store,
      FolderId folderId) {
    this.administrator = administrator;
    this.identity = identity;
    this.store = store;
    this.folderId = folderId;
  }

  public FolderId getFolderId() {
    return folderId;
  }

  public Membership getMembership() {
    return store.getMembership();
  }

  public boolean canRead() {
    return findAccess().isPresent();
  }

  public FolderKeys getKeys() throws IOException {
    return findKeyAccess().orElseThrow(() -> new IOException(describeMissingAccess())).keys();
  }

  public String getDeviceName() throws IOException {
    return administrator != null
        ? Checkpoints.ADMINISTRATOR_NAME
        : findDevice().orElseThrow(() -> new IOException(describeMissingAccess())).name();
  }

  /** Like {@link Checkpoints#signCheckpoint}, for the writer that {@link #getDeviceName} names. */
  public SignedCheckpoint signMilestone(Checkpoints.Draft draft, Duration keepDuration) {
    ByteString payload = Checkpoints.encodeDraft(draft, keepDuration.toMillis());
    return Checkpoints.parseOwnCheckpoint(
        administrator != null
            ? administrator.signPayload(DigestDomain.MILESTONE, payload)
            : identity.signPayload(DigestDomain.MILESTONE, payload));
  }

  public Optional<String> findWriteProblem() {
    Optional<FolderAccess> access = findAccess();
    if (access.isEmpty()) {
      return Optional.of(describeMissingAccess());
    }
    return access.get().canWrite()
        ? Optional.empty()
        : Optional.of("this device has read-only access to folder '" + access.get().name() + "'");
  }

  public Optional<String> findKeyProblem() {
    int epoch = getMembership().findFolder(folderId).map(FolderInfo::keyEpoch).orElse(0);
    return findAccess()
        .filter(access -> access.keys().getCurrentEpoch() < epoch)
        .map(_ ->
            "this device lacks the folder's current key; the administrator must repeat 'flette admin share'");
  }

  private String describeMissingAccess() {
    return findDevice()
        .map(device ->
            device.isRevoked()
                ? "device '" + device.name() + "' is revoked"
                : "device '" + device.name() + "' has no access to folder " + folderId)
        .orElse("this device is not enrolled in the grid");
  }

  public Optional<DeviceInfo> findDevice() {
    return store.getMembership().findDevice(identity.getFingerprint());
  }

  private Optional<FolderAccess> findAccess() {
    return administrator == null && getMembership().isRetired(folderId)
        ? Optional.empty()
        : findKeyAccess();
  }

  /** A device keeps the keys of an archived folder. */
  private Optional<FolderAccess> findKeyAccess() {
    Membership membership = store.getMembership();
    if (!membership.equals(cachedMembership)) {
      cachedMembership = membership;
      List<FolderAccess> folders =
          administrator != null
              ? administrator.listFolders(membership)
              : membership.listFoldersWithArchives(identity);
      cachedAccess = folders.stream().filter(folder -> folder.id().equals(folderId)).findFirst();
    }
    return cachedAccess;
  }
}
