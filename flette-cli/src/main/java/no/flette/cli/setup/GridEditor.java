package no.flette.cli.setup;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import no.flette.cli.home.DeviceSettings;
import no.flette.cli.home.Durations;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.placement.Placement;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.FolderAccess;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.grid.trust.Names;
import no.flette.grid.trust.ServerInfo;
import no.flette.grid.trust.StatementRebase;
import no.flette.platform.Errors;
import no.flette.platform.net.Address;

/**
 * Signs administrative changes, with no I/O. A change that is already in effect signs nothing, so
 * every command is safe to repeat.
 */
public final class GridEditor {
  /** The time in which users notice that the wrong folder was retired. */
  private static final Duration PURGE_DELAY = Duration.ofDays(1);

  /** Asks the servers whether the delayed reduction of a folder's retention is in effect. */
  public interface Reductions {
    boolean isApplied(FolderId folderId) throws IOException;
  }

  /** Asks the servers for how long they have known a folder's retirement. */
  public interface RetirementAges {
    Duration readAge(FolderId folderId) throws IOException;
  }

  private final Administrator administrator;
  private final List<String> messages = new ArrayList<>();
  private Membership membership;
  private boolean isPurgeAllowed = true;
  private boolean needsMajority;
  private boolean isEndingAccess;

  public GridEditor(Administrator administrator, Membership membership) {
    this.administrator = administrator;
    this.membership = membership;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Refuses purges, because servers that were not reached may have a cancellation. */
  public void forbidPurges() {
    isPurgeAllowed = false;
  }

  /** Returns whether the changes are safe only on the newest membership. */
  public boolean needsMajority() {
    return needsMajority;
  }

  /** Returns whether the changes end an access, which 10 servers without them would still give. */
  public boolean isEndingAccess() {
    return isEndingAccess;
  }

  /**
   * Repeats the offline {@code statement}, which has {@code id} and was signed on {@code
   * signerView}.
   *
   * @return why it was dropped instead
   */
  Optional<String> rebaseStatement(Signed statement, long id, Membership signerView)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    edit.setOfflineStatementId(id);
    try {
      new StatementRebase(administrator, edit, signerView).rebaseStatement(statement);
      applyEdit(edit);
      return Optional.empty();
    } catch (IOException error) {
      MembershipEdit emptyEdit = administrator.startEdit(membership);
      emptyEdit.setOfflineStatementId(id);
      applyEdit(emptyEdit);
      return Optional.of(Errors.describeError(error));
    }
  }

  /** Returns a line for each requested change. */
  public List<String> listMessages() {
    return List.copyOf(messages);
  }

  /** Enrolls nodes. Servers get their numbers in the order of {@code requests}. */
  public void approveRequests(List<EnrollmentRequest> requests) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (EnrollmentRequest request : new LinkedHashSet<>(requests)) {
      switch (request) {
        case EnrollmentRequest.ForDevice device -> addDevice(edit, device);
        case EnrollmentRequest.ForServer server -> {
          if (!reportEnrolledServer(server)) {
            addServer(edit, edit.findFreeServerNumber(), server);
            if (!membership.groupServersBySite().isEmpty()) {
              messages.add(
                  "it counts as outside every site until 'flette admin set-site' names one");
            }
          }
        }
      }
    }
    applyEdit(edit);
  }

  /**
   * Removes server {@code number} and enrolls another, which rebuilds the shares of that number.
   */
  public void replaceServer(int number, EnrollmentRequest.ForServer request) throws IOException {
    int enrolledNumber =
        membership
            .findServer(request.identity().fingerprint())
            .map(ServerInfo::number)
            .orElse(number);
    if (enrolledNumber != number) {
      throw new IOException(
          "the new server is already enrolled as number %d; run 'flette admin remove-server %d --force' instead"
              .formatted(enrolledNumber, number));
    }
    if (!reportEnrolledServer(request)) {
      MembershipEdit edit = administrator.startEdit(membership);
      edit.removeServer(number);
      messages.add("removed the previous server " + number);
      addServer(edit, number, request);
      String site = getServer(number).site();
      if (!site.isEmpty()) {
        edit.setServerSite(number, site);
        reportSite(number, site);
      }
      applyUrgentEdit(edit);
    }
  }

  public void setDraining(List<Integer> numbers, boolean isDraining) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (int number : numbers) {
      if (getServer(number).isDraining() != isDraining) {
        edit.setServerDraining(number, isDraining);
      }
      messages.add("server %d is %s".formatted(number, isDraining ? "draining" : "active"));
    }
    applyUrgentEdit(edit);
  }

  /** An empty {@code site} removes the servers from their sites. */
  public void setSite(List<Integer> numbers, String site) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (int number : numbers) {
      if (!getServer(number).site().equals(site)) {
        edit.setServerSite(number, site);
      }
      reportSite(number, site);
    }
    applyEdit(edit);
  }

  private void reportSite(int number, String site) {
    messages.add(
        "server %d has %s".formatted(number, site.isEmpty() ? "no site" : "site '" + site + "'"));
  }

  public void removeServers(List<Integer> numbers) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (int number : new LinkedHashSet<>(numbers)) {
      if (membership.findServer(number).isPresent()) {
        edit.removeServer(number);
        messages.add("removed server " + number);
      } else {
        messages.add("no server has number " + number);
      }
    }
    applyUrgentEdit(edit);
  }

  public void setServerAddress(int number, Address address) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    if (!getServer(number).address().equals(address)) {
      edit.setServerAddress(number, address);
    }
    messages.add("server %d is at %s".formatted(number, address));
    applyUrgentEdit(edit);
  }

  /** Creates the folders that do not exist. The others keep their retention. */
  public void createFolders(List<String> names, Duration retention) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (String name : new LinkedHashSet<>(names)) {
      Optional<FolderAccess> folder = findFolder(DeviceSettings.normalizeFolderName(name));
      if (folder.isEmpty()) {
        edit.createFolder(name, retention, new SecureRandom());
      } else if (membership.isRetired(folder.get().id())) {
        throw new IOException("folder '%s' is retired; names are never reused".formatted(name));
      }
      messages.add(
          "folder '%s' %s with retention %s"
              .formatted(
                  name,
                  folder.isEmpty() ? "is created" : "already exists",
                  Durations.formatDuration(folder.map(FolderAccess::retention).orElse(retention))));
    }
    applyEdit(edit);
  }

  /** A reduction takes effect a day after {@code wallMillis}, unless {@code isForced}. */
  public void setRetention(
      String folderName,
      Duration retention,
      boolean isForced,
      long wallMillis,
      Reductions reductions)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    FolderInfo folder = membership.findFolder(getFolder(folderName).id()).orElseThrow();
    if (isForced && (!folder.retention().equals(retention) || folder.reductionTimeMillis() != 0)) {
      edit.setRetention(folder.id(), retention);
    } else if (!folder.retention().equals(retention)) {
      boolean isApplied = folder.reductionTimeMillis() != 0 && reductions.isApplied(folder.id());
      edit.scheduleRetention(folder.id(), retention, wallMillis, isApplied);
    }
    applyEdit(edit);
    FolderInfo edited = membership.findFolder(folder.id()).orElseThrow();
    String current = Durations.formatDuration(edited.getRetention(wallMillis));
    messages.add("folder '%s' has retention %s".formatted(folderName, current));
    if (edited.isReductionPending(wallMillis)) {
      messages.add(
          "%s; set %s again to cancel that, or add --force to apply it now"
              .formatted(new MembershipListing.Reduction(edited).formatText(), current));
    }
  }

  public void setRetired(String folderName, boolean isRetired, long wallMillis) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    FolderId folderId = getAnyFolder(folderName).id();
    if (isRetired && (!membership.isRetired(folderId) || membership.isArchived(folderId))) {
      edit.retireFolder(folderId, wallMillis);
    } else if (!isRetired && membership.isRetired(folderId)) {
      edit.cancelRetirement(folderId);
    }
    isEndingAccess |= isRetired;
    applyEdit(edit);
    messages.add("folder '%s' is %s".formatted(folderName, isRetired ? "retired" : "in use"));
    if (isRetired && !membership.isPurged(folderId)) {
      messages.add(
          "no device syncs it, and nothing is deleted; undo this with --cancel, or free its space after a day with 'flette admin purge-folder'");
    }
  }

  void archiveFolder(String folderName, long wallMillis) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    FolderId folderId = getAnyFolder(folderName).id();
    if (!membership.isArchived(folderId) || membership.isPurged(folderId)) {
      edit.archiveFolder(folderId, wallMillis);
    }
    applyEdit(edit);
  }

  void setMilestoneReleased(SignedCheckpoint milestone, boolean isReleased, long wallMillis)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    if (membership.getMilestoneReleases(milestone.folder()).containsKey(milestone.id())
        != isReleased) {
      edit.setMilestoneRelease(milestone.folder(), milestone.id(), isReleased ? wallMillis : 0);
    }
    applyEdit(edit);
  }

  /**
   * Fails within a day of the folder's retirement, unless {@code isForced}, and for an archived
   * folder without {@code archive}.
   */
  public void purgeFolder(
      String folderName, boolean isForced, RetirementAges ages, Optional<VerifiedArchive> archive)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    FolderId folderId = getAnyFolder(folderName).id();
    if (!membership.isPurged(folderId)) {
      if (!isForced && membership.isRetired(folderId)) {
        requirePurgeDelay(folderName, ages.readAge(folderId));
      }
      if (membership.isArchived(folderId)
          && archive.filter(verified -> verified.isValidIn(membership, folderId)).isEmpty()) {
        throw new IOException(
            "folder '%s' is not purged, because its archive is not verified: too few servers answered, or it has changed meanwhile; repeat this command"
                .formatted(folderName));
      }
      edit.purgeFolder(folderId);
    }
    applyEdit(edit);
    messages.add(
        "folder '%s' is purged; the servers delete its files and history, except for milestones, which its devices can read"
            .formatted(folderName));
  }

  static void requirePurgeDelay(String folderName, Duration retirementAge) throws IOException {
    Duration remaining = PURGE_DELAY.minus(retirementAge);
    if (remaining.isPositive()) {
      throw new IOException(
          "most servers have known for less than a day that folder '%s' is retired, or did not answer; repeat this in %d hours, or add --force"
              .formatted(folderName, remaining.plusHours(1).minusMillis(1).toHours()));
    }
  }

  public void rotateKey(String folderName) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    edit.rotateKey(getFolder(folderName).id());
    messages.add("folder '%s' has a new key".formatted(folderName));
    applyEdit(edit);
  }

  /** Repairs the keys after concurrent commands. The membership must be the newest. */
  public void repairKeys() throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    edit.repairKeys();
    applyUrgentEdit(edit);
  }

  public void shareFolder(String folderName, List<String> deviceNames, boolean canWrite)
      throws IOException {
    FolderAccess folder = getAnyFolder(folderName);
    if (!membership.hasReadableMilestones(folder.id())) {
      throw new IOException("folder '" + folderName + "' is retired");
    }
    grantAccess(folder, deviceNames, canWrite);
  }

  private void grantAccess(FolderAccess folder, List<String> deviceNames, boolean canWrite)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    GrantFact.Access access = canWrite ? GrantFact.Access.READ_WRITE : GrantFact.Access.READ_ONLY;
    for (String name : resolveDeviceNames(deviceNames)) {
      if (membership.findDevice(name).orElseThrow().isRevoked()
          || membership.getLastGrant(name, folder.id()) != access) {
        edit.grantAccess(name, folder.id(), canWrite);
      }
      isEndingAccess |= !canWrite && membership.wasWriter(name, folder.id());
      messages.add(
          "folder '%s' is shared with device '%s', %s%s"
              .formatted(
                  folder.name(),
                  name,
                  canWrite ? "read-write" : "read-only",
                  membership.hasReadableMilestones(folder.id())
                      ? ""
                      : ", once it is no longer retired"));
    }
    applyEdit(edit);
  }

  /** Copies the grants of {@code modelName}, which may be revoked. */
  public void copyGrants(String modelName, List<String> deviceNames) throws IOException {
    String model = membership.resolveDeviceName(modelName);
    int messageCount = messages.size();
    for (FolderAccess folder : administrator.listFolders(membership)) {
      GrantFact.Access access = membership.getLastGrant(model, folder.id());
      if (access != GrantFact.Access.NONE) {
        grantAccess(folder, deviceNames, access == GrantFact.Access.READ_WRITE);
      }
    }
    if (messages.size() == messageCount) {
      messages.add("no folder is shared with device '%s'".formatted(model));
    }
  }

  /**
   * Also ends a grant that a revocation or a retirement suspends. Signs for a device without a
   * grant here, if {@code mayHaveUnseenGrant} holds for it.
   */
  public void unshareFolder(
      String folderName, List<String> deviceNames, BiPredicate<String, FolderId> mayHaveUnseenGrant)
      throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    FolderId folderId = getAnyFolder(folderName).id();
    for (String name : resolveDeviceNames(deviceNames)) {
      if (membership.getLastGrant(name, folderId) != GrantFact.Access.NONE
          || mayHaveUnseenGrant.test(name, folderId)) {
        edit.revokeAccess(name, folderId);
      }
      messages.add("folder '%s' is not shared with device '%s'".formatted(folderName, name));
    }
    isEndingAccess = true;
    applyUrgentEdit(edit);
  }

  public void revokeDevices(List<String> deviceNames) throws IOException {
    MembershipEdit edit = administrator.startEdit(membership);
    for (String name : resolveDeviceNames(deviceNames)) {
      edit.revokeDevice(name);
      messages.add("device '%s' is revoked, and its folders have new keys".formatted(name));
    }
    isEndingAccess = true;
    applyUrgentEdit(edit);
  }

  private void addDevice(MembershipEdit edit, EnrollmentRequest.ForDevice request)
      throws IOException {
    DeviceInfo device = new DeviceInfo(request.name(), request.identity(), false);
    if (membership.findDevice(request.name()).filter(device::equals).isEmpty()) {
      edit.addDevice(request.name(), request.identity());
    }
    messages.add("device '%s' is enrolled".formatted(request.name()));
  }

  private void addServer(MembershipEdit edit, int number, EnrollmentRequest.ForServer request)
      throws IOException {
    edit.addServer(number, request.address(), request.identity().fingerprint());
    messages.add("server %d at %s is enrolled".formatted(number, request.address()));
  }

  private boolean reportEnrolledServer(EnrollmentRequest.ForServer request) {
    Optional<ServerInfo> server = membership.findServer(request.identity().fingerprint());
    server.ifPresent(info ->
        messages.add(
            "server %d at %s is already enrolled".formatted(info.number(), info.address())));
    return server.isPresent();
  }

  private void applyEdit(MembershipEdit edit) throws IOException {
    needsMajority = true;
    applyUrgentEdit(edit);
  }

  /** Applies an end of access, or a change that a grid needs when most of its servers are lost. */
  private void applyUrgentEdit(MembershipEdit edit) throws IOException {
    if (edit.hasPurge() && !isPurgeAllowed) {
      throw new IOException(
          "the folder is not purged, because %d or more servers were not reached, and it may be in use on them"
              .formatted(Placement.HOLDER_COUNT));
    }
    edit.setSigningTime(System.currentTimeMillis());
    Membership edited = edit.toMembership();
    if (!edited.listServers().equals(membership.listServers())) {
      checkAddresses(edited.listServers());
      checkActiveServerCount(edited);
    }
    membership = edited;
  }

  private static void checkAddresses(List<ServerInfo> servers) throws IOException {
    Map<Address, Integer> numbersByAddress = new HashMap<>();
    for (ServerInfo server : servers) {
      Integer other = numbersByAddress.put(server.address(), server.number());
      if (other != null) {
        throw new IOException(
            "servers %d and %d would both be at %s; to replace a server, use 'approve --replace'"
                .formatted(other, server.number(), server.address()));
      }
    }
  }

  private void checkActiveServerCount(Membership edited) throws IOException {
    long activeCount = countActiveServers(edited);
    if (activeCount < Placement.HOLDER_COUNT && activeCount < countActiveServers(membership)) {
      throw new IOException(
          "%d active servers would remain, and writing requires %d; add a server first"
              .formatted(activeCount, Placement.HOLDER_COUNT));
    }
  }

  private static long countActiveServers(Membership membership) {
    return membership.listServers().stream().filter(server -> !server.isDraining()).count();
  }

  private ServerInfo getServer(int number) throws IOException {
    return membership
        .findServer(number)
        .orElseThrow(() -> new IOException("no server has number " + number));
  }

  private Set<String> resolveDeviceNames(List<String> names) throws IOException {
    Set<String> result = new LinkedHashSet<>();
    for (String name : names) {
      result.add(membership.resolveDeviceName(name));
    }
    return result;
  }

  private FolderAccess getFolder(String name) throws IOException {
    FolderAccess folder = getAnyFolder(name);
    if (membership.isRetired(folder.id())) {
      throw new IOException("folder '" + name + "' is retired");
    }
    return folder;
  }

  FolderAccess getAnyFolder(String name) throws IOException {
    return findFolder(Names.normalizeFolderName(name))
        .orElseThrow(() ->
            new IOException(
                "no folder is named '%s'%s"
                    .formatted(
                        name,
                        Names.describeSimilarName(
                            name,
                            administrator.listFolders(membership).stream()
                                .map(FolderAccess::name)
                                .toList()))));
  }

  private Optional<FolderAccess> findFolder(String normalizedName) {
    return administrator.listFolders(membership).stream()
        .filter(folder -> folder.name().equals(normalizedName))
        .findFirst();
  }
}
