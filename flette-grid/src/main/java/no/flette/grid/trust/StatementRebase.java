package no.flette.grid.trust;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import no.flette.grid.FolderId;
import no.flette.grid.proto.DeviceFact;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.FolderFact;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.proto.GrantFact.Access;
import no.flette.grid.proto.MilestoneReleaseFact;
import no.flette.grid.proto.RetirementFact;
import no.flette.grid.proto.ServerFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;
import no.flette.platform.net.Address;
import no.flette.platform.net.Fingerprint;

/**
 * Repeats a statement that was signed offline on the newest membership. An end of access always
 * applies. Any other fact applies only if its subject is as the signer saw it, and no concurrent
 * change of it was undone.
 */
public final class StatementRebase {
  private final Administrator administrator;
  private final MembershipEdit edit;
  private final FactIndex current;
  private final FactIndex seen;
  private final List<Fact> concurrentFacts;

  /** {@code signerView} is the membership on which the statement was signed. */
  public StatementRebase(Administrator administrator, MembershipEdit edit, Membership signerView) {
    this.administrator = administrator;
    this.edit = edit;
    current = edit.getIndex();
    seen = signerView.buildIndex();
    concurrentFacts = edit.getBase().listFactsUnseenBy(signerView);
  }

  /**
   * Adds the facts of {@code statement} to the edit, with the keys of the current epochs.
   *
   * @throws IOException if a concurrent change overrides one; the edit must then be dropped
   */
  public void rebaseStatement(Signed statement) throws IOException {
    for (Fact fact : Statement.parseFrom(statement.getPayload()).getFactsList()) {
      switch (fact.getBodyCase()) {
        case SERVER -> rebaseServer(fact.getServer());
        case DEVICE -> rebaseDevice(fact.getDevice());
        case REVOKED_DEVICE -> rebaseRevocation(fact.getRevokedDevice());
        case FOLDER -> rebaseFolder(fact.getFolder());
        case GRANT -> rebaseGrant(fact.getGrant());
        case RETIREMENT -> rebaseRetirement(fact.getRetirement());
        case MILESTONE_RELEASE -> rebaseRelease(fact.getMilestoneRelease());
        case EPOCH -> rebaseEpoch(fact.getEpoch().getFolderId());
        case ADMINISTRATOR_FINGERPRINT -> edit.addAdministrator();
        case KEY, BODY_NOT_SET -> {} // Each grant and rotation wraps its own keys.
      }
      seen.applyFact(fact);
    }
  }

  private void rebaseServer(ServerFact fact) throws IOException {
    Fingerprint key = PublicIdentity.decodeFingerprint(fact.getFingerprint());
    ServerFact present = current.servers.get(key);
    Address address = new Address(fact.getHost(), fact.getPort());
    if (fact.equals(present)) {
      return;
    }
    if (!Objects.equals(present, seen.servers.get(key))
        || hasConcurrentFact(
            other -> other.getServer().getFingerprint().equals(fact.getFingerprint()))) {
      throw new IOException(
          "server %d at %s was changed or enrolled elsewhere, or is not enrolled"
              .formatted(fact.getNumber(), address));
    }
    if (present != null) {
      edit.addFact(Fact.newBuilder().setServer(fact));
    } else if (current.indexServersByNumber().containsKey(fact.getNumber())) {
      throw new IOException(
          "the server at %s is not enrolled, because another has number %d"
              .formatted(address, fact.getNumber()));
    } else {
      edit.addServer(fact.getNumber(), address, key);
    }
  }

  private void rebaseDevice(DeviceFact fact) throws IOException {
    PublicIdentity identity = PublicIdentity.fromProto(fact.getIdentity());
    if (!findIdentity(current, fact.getName()).equals(Optional.of(identity))) {
      edit.addDevice(fact.getName(), identity);
    }
  }

  private void rebaseRevocation(String device) throws IOException {
    if (isMember(device)) {
      edit.revokeDevice(device);
    }
  }

  private void rebaseFolder(FolderFact fact) throws IOException {
    FolderFact expected = seen.ensureFolder(fact.getFolderId()).folder;
    if (expected == null) {
      edit.requireUnusedFolderName(administrator.decryptName(fact));
    } else {
      FolderFact present = getFolder(fact.getFolderId());
      boolean isChanged =
          !present.equals(expected)
              || hasConcurrentFact(other ->
                  other.hasFolder() && other.getFolder().getFolderId() == fact.getFolderId());
      if (isChanged && !present.equals(fact)) {
        throw new IOException(
            "the retention of %s was changed elsewhere"
                .formatted(describeFolder(fact.getFolderId())));
      }
    }
    edit.addFact(Fact.newBuilder().setFolder(fact));
  }

  private void rebaseGrant(GrantFact fact) throws IOException {
    FolderId folder = new FolderId(getFolder(fact.getFolderId()).getFolderId());
    String device = fact.getDevice();
    if (fact.getAccess() == Access.NONE) {
      if (isEnrolled(device)) {
        edit.revokeAccess(device, folder);
      }
      return;
    }
    String subject =
        "%s is not shared with device '%s' as requested"
            .formatted(describeFolder(folder.value()), device);
    if (!isMember(device)) {
      throw new IOException(subject + ": the device is revoked, or another key has its name");
    }
    boolean isChanged =
        !Objects.equals(
                current.ensureFolder(folder.value()).grants.get(device),
                seen.ensureFolder(folder.value()).grants.get(device))
            || hasConcurrentFact(other ->
                other.getGrant().getFolderId() == folder.value()
                    && other.getGrant().getDevice().equals(device));
    if (isChanged && current.getAccess(device, folder.value()) != fact.getAccess()) {
      throw new IOException(subject + ": its access was changed elsewhere");
    }
    edit.grantAccess(device, folder, fact.getAccess() == Access.READ_WRITE);
  }

  private void rebaseRetirement(RetirementFact fact) throws IOException {
    long folderId = getFolder(fact.getFolderId()).getFolderId();
    RetirementFact present = current.ensureFolder(folderId).retirement;
    if (present.equals(fact)) {
      return;
    }
    if (!present.equals(seen.ensureFolder(folderId).retirement)
        || hasConcurrentFact(
            other -> other.hasRetirement() && other.getRetirement().getFolderId() == folderId)
        || (fact.getIsPurged() && present.getTimeMillis() != fact.getTimeMillis())) {
      throw new IOException(
          "the retirement of %s was changed elsewhere".formatted(describeFolder(folderId)));
    }
    edit.addFact(Fact.newBuilder().setRetirement(fact));
  }

  /** A cancellation keeps the milestone, so it always applies. */
  private void rebaseRelease(MilestoneReleaseFact fact) throws IOException {
    MilestoneReleaseFact cancellation = fact.toBuilder().clearTimeMillis().build();
    if (!fact.equals(cancellation)
        && hasConcurrentFact(other -> other.getMilestoneRelease().equals(cancellation))) {
      throw new IOException(
          "the release of a milestone of %s was cancelled elsewhere"
              .formatted(describeFolder(fact.getFolderId())));
    }
    edit.addFact(Fact.newBuilder().setMilestoneRelease(fact));
  }

  private boolean hasConcurrentFact(Predicate<Fact> filter) {
    return concurrentFacts.stream().anyMatch(filter);
  }

  /** A revocation in this statement has rotated the key already. */
  private void rebaseEpoch(long folderId) throws IOException {
    if (current.ensureFolder(folderId).folder != null && !edit.hasRotatedKey(folderId)) {
      edit.rotateKey(new FolderId(folderId));
    }
  }

  /** Returns whether the key that the signer knew as {@code device} is enrolled and not revoked. */
  private boolean isMember(String device) {
    return isEnrolled(device) && !current.revokedDevices.contains(device);
  }

  private boolean isEnrolled(String device) {
    return current.findDevice(device).isPresent()
        && findIdentity(current, device).equals(findIdentity(seen, device));
  }

  private static Optional<PublicIdentity> findIdentity(FactIndex index, String device) {
    return index.findDevice(device).map(DeviceInfo::identity);
  }

  private FolderFact getFolder(long folderId) throws IOException {
    FolderFact folder = current.ensureFolder(folderId).folder;
    if (folder == null) {
      throw new IOException(
          "%s was not created here, so a change of it does not apply"
              .formatted(describeFolder(folderId)));
    }
    return folder;
  }

  private String describeFolder(long folderId) {
    FolderFact folder = Objects.requireNonNull(seen.ensureFolder(folderId).folder);
    return "folder '" + administrator.decryptName(folder) + "'";
  }
}
