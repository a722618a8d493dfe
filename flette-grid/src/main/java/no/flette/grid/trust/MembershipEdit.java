package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import no.flette.core.Hash;
import no.flette.grid.FolderId;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DeviceFact;
import no.flette.grid.proto.EpochFact;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.FolderFact;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.proto.GrantFact.Access;
import no.flette.grid.proto.KeyFact;
import no.flette.grid.proto.MilestoneReleaseFact;
import no.flette.grid.proto.RetirementFact;
import no.flette.grid.proto.ServerFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;
import no.flette.grid.trust.FactIndex.FolderFacts;
import no.flette.grid.trust.Secrets.Purpose;
import no.flette.platform.net.Address;
import no.flette.platform.net.Fingerprint;

/**
 * A set of changes that the administrator signs together. Each change sees the earlier ones. An
 * invalid change throws an {@link IOException} that names the cause, and has no effect.
 */
public final class MembershipEdit {
  private static final int MAX_HOST_LENGTH = 253;
  private static final int MAX_PORT = 65_535;
  private static final Duration MAX_RETENTION = Duration.ofDays(36_500);
  private static final Duration REDUCTION_DELAY = Duration.ofDays(1);
  private static final int MAX_FACT_BYTES = Membership.MAX_STATEMENT_BYTES / 4;
  private static final int MAX_FACT_BYTES_WITH_KEYS = 3 * MAX_FACT_BYTES;

  private final Administrator administrator;
  private final Membership base;
  private final FactIndex index;
  private final List<Fact> facts = new ArrayList<>();
  private final Map<PublicIdentity, ByteString> sharedSecrets = new HashMap<>();
  private long minSequence;
  private long offlineStatementId;

  MembershipEdit(Administrator administrator, Membership base) {
    this.administrator = administrator;
    this.base = base;
    this.index = base.buildIndex();
  }

  /** Lets the administrator connect to servers with {@link Administrator#deriveIdentity}. */
  public void addAdministrator() {
    addFact(
        Fact.newBuilder()
            .setAdministratorFingerprint(
                PublicIdentity.encodeFingerprint(administrator.deriveIdentity().getFingerprint())));
  }

  /**
   * Returns the lowest number that no server has had, or else the lowest free one. A server that
   * takes over a number also takes over the shares that are still assigned to it.
   */
  public int findFreeServerNumber() throws IOException {
    Set<Integer> usedNumbers =
        index.servers.values().stream().map(ServerFact::getNumber).collect(Collectors.toSet());
    Set<Integer> excludedNumbers =
        usedNumbers.size() > WireTypes.MAX_SERVER_NUMBER
            ? index.indexServersByNumber().keySet()
            : usedNumbers;
    return IntStream.rangeClosed(0, WireTypes.MAX_SERVER_NUMBER)
        .filter(number -> !excludedNumbers.contains(number))
        .findFirst()
        .orElseThrow(() ->
            new IOException(
                "all server numbers 0.." + WireTypes.MAX_SERVER_NUMBER + " are in use"));
  }

  /** Enrolls a server under a {@code number} that is unused or belonged to a removed server. */
  public void addServer(int number, Address address, Fingerprint fingerprint) throws IOException {
    if (number < 0 || number > WireTypes.MAX_SERVER_NUMBER) {
      throw new IOException(
          "server number " + number + " is outside 0.." + WireTypes.MAX_SERVER_NUMBER);
    }
    if (index.indexServersByNumber().containsKey(number)) {
      throw new IOException("server number " + number + " is in use");
    }
    requireUnusedKey(fingerprint);
    ServerFact.Builder server =
        ServerFact.newBuilder()
            .setNumber(number)
            .setFingerprint(PublicIdentity.encodeFingerprint(fingerprint));
    addServerFact(server, address);
  }

  public void setServerAddress(int number, Address address) throws IOException {
    addServerFact(getServerFact(number), address);
  }

  /** An empty {@code site} removes the server from its site. */
  public void setServerSite(int number, String site) throws IOException {
    String normalized = site.isEmpty() ? site : Names.normalizeSiteName(site);
    for (ServerInfo server : index.indexServersByNumber().values()) {
      if (server.site().equalsIgnoreCase(normalized) && !server.site().equals(normalized)) {
        throw new IOException(
            "site name '%s' differs from '%s' only in letter case".formatted(site, server.site()));
      }
    }
    addFact(Fact.newBuilder().setServer(getServerFact(number).setSite(normalized)));
  }

  public void setServerDraining(int number, boolean isDraining) throws IOException {
    ServerFact.State state = isDraining ? ServerFact.State.DRAINING : ServerFact.State.ACTIVE;
    addFact(Fact.newBuilder().setServer(getServerFact(number).setState(state)));
  }

  /** Removes a server permanently and frees its number. */
  public void removeServer(int number) throws IOException {
    addFact(Fact.newBuilder().setServer(getServerFact(number).setState(ServerFact.State.REMOVED)));
  }

  public void addDevice(String name, PublicIdentity identity) throws IOException {
    String normalized = Names.normalizeDeviceName(name);
    for (String existing : index.devices.keySet()) {
      if (existing.equalsIgnoreCase(normalized)) {
        throw new IOException(
            "device name '" + name + "' is taken by '" + existing + "'; names are never reused");
      }
    }
    requireUnusedKey(identity.fingerprint());
    if (getSharedSecret(identity).equals(ByteString.copyFrom(new byte[Secrets.KEY_BYTES]))) {
      throw new IOException("device '" + name + "' has an invalid X25519 public key");
    }
    addFact(
        Fact.newBuilder()
            .setDevice(
                DeviceFact.newBuilder().setName(normalized).setIdentity(identity.toProto())));
  }

  /**
   * Revokes a device permanently and rotates the key of every folder that it could read. A
   * repetition rotates the keys that concurrent statements have given it.
   */
  public void revokeDevice(String name) throws IOException {
    String device = index.revokedDevices.contains(name) ? name : getDevice(name).name();
    List<Long> folderIds =
        index.folders.keySet().stream()
            .filter(id -> index.getAccess(device, id) != Access.NONE || hasCurrentKey(device, id))
            .toList();
    if (!index.revokedDevices.contains(device)) {
      addFact(Fact.newBuilder().setRevokedDevice(device));
    }
    folderIds.forEach(this::addEpoch);
  }

  public FolderId createFolder(String name, Duration retention, RandomGenerator random)
      throws IOException {
    String normalized = Names.normalizeFolderName(name);
    requireUnusedFolderName(normalized);
    long folderId = random.nextLong();
    while (index.folders.containsKey(folderId)) {
      folderId = random.nextLong();
    }
    addFolderFact(
        FolderFact.newBuilder()
            .setFolderId(folderId)
            .setEncryptedName(administrator.encryptName(folderId, normalized)),
        retention);
    return new FolderId(folderId);
  }

  /** Sets the retention at once, and cancels a pending reduction. */
  public void setRetention(FolderId folder, Duration retention) throws IOException {
    addFolderFact(
        getFolderFact(folder).toBuilder().clearReducedRetentionMillis().clearReductionTimeMillis(),
        retention);
  }

  /** Like {@link #setRetention}, but a reduction waits a day, in which a mistake can be undone. */
  public void scheduleRetention(FolderId folder, Duration retention, long wallMillis)
      throws IOException {
    scheduleRetention(folder, retention, wallMillis, /* isReductionApplied= */ false);
  }

  /** Only the servers know {@code isReductionApplied}: whether an earlier one is in effect. */
  public void scheduleRetention(
      FolderId folder, Duration retention, long wallMillis, boolean isReductionApplied)
      throws IOException {
    FolderFact fact = getFolderFact(folder);
    FolderInfo info = FolderInfo.fromFact(fact, 0);
    Duration current = isReductionApplied ? info.retention() : info.previousRetention();
    if (retention.isNegative() || retention.compareTo(current) >= 0) {
      setRetention(folder, retention);
    } else {
      addFolderFact(
          fact.toBuilder()
              .setReducedRetentionMillis(retention.toMillis())
              .setReductionTimeMillis(wallMillis + REDUCTION_DELAY.toMillis()),
          current);
    }
  }

  /** Suspends all grants of a folder. Nothing is deleted. */
  public void retireFolder(FolderId folder, long wallMillis) throws IOException {
    addRetirement(folder, RetirementFact.newBuilder().setTimeMillis(wallMillis));
  }

  /** Like {@link #retireFolder}, but the folder's devices may still read its milestones. */
  public void archiveFolder(FolderId folder, long wallMillis) throws IOException {
    addRetirement(
        folder, RetirementFact.newBuilder().setTimeMillis(wallMillis).setIsArchived(true));
  }

  /** Makes the servers drop a milestone after a day. A {@code wallMillis} of 0 cancels that. */
  public void setMilestoneRelease(FolderId folder, Hash milestoneId, long wallMillis) {
    addFact(
        Fact.newBuilder()
            .setMilestoneRelease(
                MilestoneReleaseFact.newBuilder()
                    .setFolderId(folder.value())
                    .setMilestoneId(WireTypes.toProto(milestoneId))
                    .setTimeMillis(wallMillis)));
  }

  public void cancelRetirement(FolderId folder) throws IOException {
    addRetirement(folder, RetirementFact.newBuilder());
  }

  /**
   * Makes the servers delete a retired folder. This is a statement of its own and not a deadline,
   * because a server that missed a cancellation would act on a deadline.
   */
  public void purgeFolder(FolderId folder) throws IOException {
    RetirementFact retirement = index.ensureFolder(folder.value()).retirement;
    if (retirement.getTimeMillis() == 0) {
      throw new IOException("the folder is in use; run 'flette admin retire-folder' first");
    }
    addRetirement(folder, retirement.toBuilder().setIsPurged(true));
  }

  /** Sets a device's access to a folder and gives it the keys of all epochs so far. */
  public void grantAccess(String name, FolderId folder, boolean canWrite) throws IOException {
    DeviceInfo device = getDevice(name);
    long folderId = getFolderFact(folder).getFolderId();
    addKey(device, folderId);
    addGrant(device, folderId, canWrite ? Access.READ_WRITE : Access.READ_ONLY);
  }

  /**
   * Ends a device's access to a folder, also by a concurrent grant, and rotates its key. The device
   * may be revoked, because a replacement can still inherit its grants.
   */
  public void revokeAccess(String name, FolderId folder) throws IOException {
    addGrant(getAnyDevice(name), getFolderFact(folder).getFolderId(), Access.NONE);
    addEpoch(folder.value());
  }

  /**
   * Gives each folder's current key to exactly its devices, which concurrent grants and rotations
   * do not. Needs the newest membership.
   */
  public void repairKeys() {
    index.folders.forEach((folderId, folder) -> {
      Predicate<String> hasAccess = name -> index.getAccess(name, folderId) != Access.NONE;
      if (folder.newestKeys.keySet().stream()
          .anyMatch(hasAccess.negate().and(name -> hasCurrentKey(name, folderId)))) {
        addEpoch(folderId);
      }
      for (String name : folder.grants.keySet()) {
        if (hasAccess.test(name) && !hasCurrentKey(name, folderId)) {
          index.findDevice(name).ifPresent(device -> addKey(device, folderId));
        }
      }
    });
  }

  /** Starts a key epoch that only the folder's current devices can read. */
  public void rotateKey(FolderId folder) throws IOException {
    addEpoch(getFolderFact(folder).getFolderId());
  }

  /**
   * Orders the changes after concurrent ones that were signed before {@code wallMillis}, so that an
   * outdated membership does not displace their servers, devices and folders.
   */
  public void setSigningTime(long wallMillis) {
    minSequence = wallMillis;
  }

  /** Records that the changes, even if there are none, settle the offline statement {@code id}. */
  public void setOfflineStatementId(long id) {
    offlineStatementId = id;
  }

  /** Returns whether the changes include a purge. */
  public boolean hasPurge() {
    return facts.stream().anyMatch(fact -> fact.getRetirement().getIsPurged());
  }

  /** Returns the signed changes: one statement, unless they exceed the size limit of one. */
  public List<Signed> signStatements() {
    List<Signed> statements = new ArrayList<>();
    for (int next = 0; next < facts.size() || (statements.isEmpty() && offlineStatementId != 0); ) {
      Statement.Builder statement =
          Statement.newBuilder()
              .setFormatVersion(SignedStatement.FORMAT_VERSION)
              .setOfflineStatementId(offlineStatementId)
              .setSequence(Math.max(base.getNextSequence(), minSequence) + statements.size());
      // A device that has an epoch without its key loses write access until the key arrives.
      for (int size = 0;
          next < facts.size()
              && size < (facts.get(next).hasKey() ? MAX_FACT_BYTES_WITH_KEYS : MAX_FACT_BYTES);
          next++) {
        statement.addFacts(facts.get(next));
        size += facts.get(next).getSerializedSize();
      }
      statements.add(administrator.signStatement(statement.build()));
    }
    return statements;
  }

  /** Returns the base membership merged with the signed changes. */
  public Membership toMembership() throws IOException {
    return base.mergeStatements(signStatements());
  }

  Membership getBase() {
    return base;
  }

  /** Returns the base's facts with the changes so far. */
  FactIndex getIndex() {
    return index;
  }

  boolean hasRotatedKey(long folderId) {
    return facts.stream()
        .anyMatch(fact -> fact.hasEpoch() && fact.getEpoch().getFolderId() == folderId);
  }

  void requireUnusedFolderName(String name) throws IOException {
    for (FolderFacts existing : index.folders.values()) {
      if (existing.folder != null
          && administrator.decryptName(existing.folder).equalsIgnoreCase(name)) {
        throw new IOException("a folder named '" + name + "' already exists");
      }
    }
  }

  void addFact(Fact.Builder builder) {
    Fact fact = builder.build();
    facts.add(fact);
    index.applyFact(fact);
  }

  private void addServerFact(ServerFact.Builder server, Address address) throws IOException {
    if (address.host().isBlank()
        || address.host().length() > MAX_HOST_LENGTH
        || address.port() < 1
        || address.port() > MAX_PORT) {
      throw new IOException(
          "server address '" + address + "' needs a host name and a port in 1.." + MAX_PORT);
    }
    addFact(Fact.newBuilder().setServer(server.setHost(address.host()).setPort(address.port())));
  }

  private void addFolderFact(FolderFact.Builder folder, Duration retention) throws IOException {
    if (retention.isNegative() || retention.compareTo(MAX_RETENTION) > 0) {
      throw new IOException(
          "retention " + retention + " is outside 0.." + MAX_RETENTION.toDays() + " days");
    }
    addFact(Fact.newBuilder().setFolder(folder.setRetentionMillis(retention.toMillis())));
  }

  private void addRetirement(FolderId folder, RetirementFact.Builder retirement)
      throws IOException {
    long folderId = getFolderFact(folder).getFolderId();
    if (index.ensureFolder(folderId).retirement.getIsPurged()) {
      throw new IOException("the folder is purged, which cannot be undone");
    }
    addFact(Fact.newBuilder().setRetirement(retirement.setFolderId(folderId)));
  }

  private void addGrant(DeviceInfo device, long folderId, Access access) {
    GrantFact previous = index.ensureFolder(folderId).grants.get(device.name());
    int generation =
        (previous == null ? 0 : previous.getGeneration()) + (access == Access.NONE ? 1 : 0);
    addFact(
        Fact.newBuilder()
            .setGrant(
                GrantFact.newBuilder()
                    .setFolderId(folderId)
                    .setDevice(device.name())
                    .setDeviceFingerprint(PublicIdentity.encodeFingerprint(device.fingerprint()))
                    .setAccess(access)
                    .setGeneration(generation)));
  }

  private boolean hasCurrentKey(String device, long folderId) {
    FolderFacts folder = index.ensureFolder(folderId);
    KeyFact key = folder.newestKeys.get(device);
    return key != null && key.getEpoch() >= folder.getEpoch();
  }

  private void addEpoch(long folderId) {
    FolderFacts folder = index.ensureFolder(folderId);
    int epoch = folder.getEpoch() + 1;
    ByteString wrapped =
        Secrets.applyKeystream(
            administrator.deriveFolderKey(folderId, epoch),
            Purpose.PREVIOUS_KEY,
            folderId,
            epoch,
            administrator.deriveFolderKey(folderId, epoch - 1));
    addFact(
        Fact.newBuilder()
            .setEpoch(
                EpochFact.newBuilder()
                    .setFolderId(folderId)
                    .setEpoch(epoch)
                    .setWrappedPreviousKey(wrapped)));
    for (String name : folder.grants.keySet()) {
      if (index.getAccess(name, folderId) != Access.NONE) {
        index.findDevice(name).ifPresent(device -> addKey(device, folderId));
      }
    }
  }

  private void addKey(DeviceInfo device, long folderId) {
    int epoch = index.ensureFolder(folderId).getEpoch();
    ByteString wrapped =
        Secrets.applyKeystream(
            getSharedSecret(device.identity()),
            Purpose.FOLDER_KEY,
            folderId,
            epoch,
            administrator.deriveFolderKey(folderId, epoch));
    addFact(
        Fact.newBuilder()
            .setKey(
                KeyFact.newBuilder()
                    .setFolderId(folderId)
                    .setDevice(device.name())
                    .setDeviceFingerprint(PublicIdentity.encodeFingerprint(device.fingerprint()))
                    .setEpoch(epoch)
                    .setWrappedKey(wrapped)));
  }

  private ByteString getSharedSecret(PublicIdentity identity) {
    return sharedSecrets.computeIfAbsent(identity, administrator::computeSharedSecret);
  }

  private ServerFact.Builder getServerFact(int number) throws IOException {
    ServerInfo server = index.indexServersByNumber().get(number);
    if (server == null) {
      throw new IOException("no server has number " + number);
    }
    return Objects.requireNonNull(index.servers.get(server.fingerprint())).toBuilder();
  }

  private DeviceInfo getAnyDevice(String name) throws IOException {
    return index
        .findDevice(Names.toNfc(name))
        .orElseThrow(() -> new IOException("no device is named '" + name + "'"));
  }

  private DeviceInfo getDevice(String name) throws IOException {
    DeviceInfo device = getAnyDevice(name);
    if (device.isRevoked()) {
      throw new IOException("device '" + name + "' is revoked");
    }
    return device;
  }

  private FolderFact getFolderFact(FolderId id) throws IOException {
    FolderFacts folder = index.folders.get(id.value());
    if (folder == null || folder.folder == null) {
      throw new IOException("no folder has ID " + id);
    }
    return folder.folder;
  }

  private void requireUnusedKey(Fingerprint fingerprint) throws IOException {
    if (index.servers.containsKey(fingerprint)
        || index.deviceNames.containsKey(fingerprint)
        || index.administratorKeys.contains(fingerprint)) {
      throw new IOException("key " + fingerprint.hex() + " was already enrolled");
    }
  }
}
