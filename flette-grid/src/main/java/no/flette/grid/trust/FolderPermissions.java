package no.flette.grid.trust;

import java.io.IOException;
import java.util.Optional;
import no.flette.grid.FolderId;
import no.flette.grid.coding.FolderKeys;
import org.jspecify.annotations.Nullable;

/** This device's rights and keys in one folder, under the current membership. */
public final class FolderPermissions {
  private final Identity identity;
  private final MembershipStore store;
  private final FolderId folderId;

  // Unwrapping the keys takes a key agreement, so it is done once per membership.
  private @Nullable Membership cachedMembership;
  private Optional<FolderAccess> cachedAccess = Optional.empty();

  public FolderPermissions(Identity identity, MembershipStore store, FolderId folderId) {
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
    return findAccess().orElseThrow(() -> new IOException(describeMissingAccess())).keys();
  }

  public String getDeviceName() throws IOException {
    return findDevice().orElseThrow(() -> new IOException(describeMissingAccess())).name();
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
    Membership membership = store.getMembership();
    if (!membership.equals(cachedMembership)) {
      cachedMembership = membership;
      cachedAccess =
          membership.listFolders(identity).stream()
              .filter(folder -> folder.id().equals(folderId))
              .findFirst();
    }
    return cachedAccess;
  }
}
