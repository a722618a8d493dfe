package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import no.flette.core.Hash;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.placement.Sites;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.FolderFact;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.proto.GrantFact.Access;
import no.flette.grid.proto.KeyFact;
import no.flette.grid.proto.MembershipProto;
import no.flette.grid.proto.RetirementFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.FactIndex.FolderFacts;
import no.flette.grid.trust.Secrets.Purpose;
import no.flette.platform.net.Fingerprint;

/**
 * The servers, devices, folders and grants that a set of administrator statements describes.
 * Immutable, and independent of the order in which the statements arrived.
 */
public final class Membership {
  /** The limit on the size of one serialized statement. */
  public static final int MAX_STATEMENT_BYTES = SignedStatement.MAX_BYTES;

  private static final Envelope ENVELOPE = new Envelope("membership", 1, 1 << 30);

  /** The administrator's public keys. */
  record Authority(ByteString signingKey, ByteString exchangeKey) {}

  private final Authority authority;
  private final SignatureVerifier verifier;
  private final Map<Hash, SignedStatement> statements = new LinkedHashMap<>();
  private final FactIndex index;
  private final NavigableMap<Integer, ServerInfo> serversByNumber;
  private final List<ServerInfo> servers;
  private final Sites sites;
  private final Hash digest;

  Membership(Authority authority, SignatureVerifier verifier, List<SignedStatement> entries) {
    this.authority = authority;
    this.verifier = verifier;
    entries.stream()
        .sorted(SignedStatement.APPLICATION_ORDER)
        .forEachOrdered(entry -> statements.put(entry.digest(), entry));
    index = buildIndex();
    serversByNumber = index.indexServersByNumber();
    servers = List.copyOf(serversByNumber.values());
    sites = Sites.fromServers(groupServersBySite().values());
    ByteBuffer digests = ByteBuffer.allocate((statements.size() + 1) * Hash.BYTES);
    authority.signingKey().copyTo(digests);
    statements.keySet().forEach(statementDigest -> digests.put(statementDigest.toBytes()));
    digest = Hash.computeHash(digests.array());
  }

  /**
   * Reads the output of {@link #toBytes}. The bytes name the administrator, so they are trusted as
   * a whole and no signature is checked; pass statements from any other source to {@link
   * #mergeStatements}.
   */
  public static Membership parseMembership(byte[] bytes, SignatureVerifier verifier)
      throws IOException {
    MembershipProto proto = ENVELOPE.unwrapMessage(bytes, MembershipProto.parser());
    Secrets.checkKeyLength("administrator's signing key", proto.getAdministratorSigningKey());
    Secrets.checkKeyLength("administrator's exchange key", proto.getAdministratorExchangeKey());
    List<SignedStatement> entries = new ArrayList<>();
    for (Signed signed : proto.getStatementsList()) {
      entries.add(SignedStatement.parseStatement(signed, computeDigest(signed)));
    }
    return new Membership(
        new Authority(proto.getAdministratorSigningKey(), proto.getAdministratorExchangeKey()),
        verifier,
        entries);
  }

  /**
   * Reads the output of {@link #toBytes}, and checks that the keys in it signed every statement.
   */
  public static Membership parseAndVerify(byte[] bytes) throws IOException {
    Membership claimed = parseMembership(bytes, SignatureVerifier.ED25519);
    return new Membership(claimed.authority, claimed.verifier, List.of())
        .mergeStatements(claimed.listStatements());
  }

  /** Returns 16 hexadecimal digits that differ between grids, and never change. */
  public String computeGridId() {
    return HexFormat.of().formatHex(authority.signingKey().toByteArray(), 0, Long.BYTES);
  }

  public boolean hasSameAdministrator(Membership other) {
    return authority.equals(other.authority);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrapMessage(
        MembershipProto.newBuilder()
            .setAdministratorSigningKey(authority.signingKey())
            .setAdministratorExchangeKey(authority.exchangeKey())
            .addAllStatements(listStatements())
            .build());
  }

  /**
   * Returns the union with {@code additions}.
   *
   * @throws IOException if the administrator did not sign one of them
   */
  public Membership mergeStatements(List<Signed> additions) throws IOException {
    List<SignedStatement> entries = new ArrayList<>(statements.values());
    for (Signed signed : additions) {
      Hash statementDigest = computeDigest(signed);
      if (statements.containsKey(statementDigest)) {
        continue;
      }
      if (!verifier.isValid(authority.signingKey(), statementDigest, signed.getSignature())) {
        throw new IOException("membership statement is not signed by this grid's administrator");
      }
      entries.add(
          SignedStatement.parseStatement(DigestDomain.copySignedFields(signed), statementDigest));
    }
    return entries.size() == statements.size()
        ? this
        : new Membership(authority, verifier, entries);
  }

  /** Returns the membership without the statements that have {@code ids}. */
  public Membership omitStatements(Collection<Long> ids) {
    return new Membership(
        authority,
        verifier,
        statements.values().stream().filter(entry -> !ids.contains(entry.getId())).toList());
  }

  /** Returns whether the offline statement {@code id}, or one that settles it, is included. */
  public boolean hasSettledStatement(long id) {
    return statements.values().stream()
        .anyMatch(entry -> entry.getId() == id || entry.statement().getOfflineStatementId() == id);
  }

  /** Returns a digest that is equal exactly for equal sets of statements of one administrator. */
  public Hash getDigest() {
    return digest;
  }

  /** Returns all statements in the order in which they apply. */
  public List<Signed> listStatements() {
    return statements.values().stream().map(SignedStatement::signed).toList();
  }

  public List<Long> listStatementIds() {
    return statements.values().stream().map(SignedStatement::getId).toList();
  }

  /** Returns the statements whose IDs are not in {@code knownIds}, in application order. */
  public List<Signed> listStatementsExcept(Collection<Long> knownIds) {
    Set<Long> missingIds = new HashSet<>(listStatementIds());
    knownIds.forEach(missingIds::remove);
    return statements.values().stream()
        .filter(entry -> missingIds.contains(entry.getId()))
        .map(SignedStatement::signed)
        .toList();
  }

  /** Returns the first statement that enrolls the node with {@code fingerprint}. */
  public Optional<Signed> findEnrollment(Fingerprint fingerprint) {
    ByteString key = PublicIdentity.encodeFingerprint(fingerprint);
    Predicate<Fact> isEnrollment =
        fact ->
            key.equals(fact.getServer().getFingerprint())
                || key.equals(fact.getDevice().getIdentity().getFingerprint());
    return statements.values().stream()
        .filter(entry -> entry.statement().getFactsList().stream().anyMatch(isEnrollment))
        .map(SignedStatement::signed)
        .findFirst();
  }

  /** Returns the servers that are not removed, including draining ones, ordered by number. */
  public List<ServerInfo> listServers() {
    return servers;
  }

  /** Returns the number of each removed or replaced server, in the order of the removals. */
  public List<Integer> listRemovedNumbers() {
    return Collections.unmodifiableList(index.removedNumbers);
  }

  /** Returns the servers of each named site, ordered by its name. */
  public Map<String, ServerSet> groupServersBySite() {
    return servers.stream()
        .filter(server -> !server.site().isEmpty())
        .collect(
            Collectors.groupingBy(
                ServerInfo::site,
                TreeMap::new,
                Collectors.mapping(
                    ServerInfo::number,
                    Collectors.collectingAndThen(Collectors.toList(), ServerSet::new))));
  }

  public Sites getSites() {
    return sites;
  }

  public Optional<ServerInfo> findServer(int number) {
    return Optional.ofNullable(serversByNumber.get(number));
  }

  public Optional<ServerInfo> findServer(Fingerprint fingerprint) {
    return Optional.ofNullable(index.servers.get(fingerprint))
        .flatMap(fact -> findServer(fact.getNumber()))
        .filter(server -> server.fingerprint().equals(fingerprint));
  }

  /** Returns all devices, including revoked ones, ordered by name. */
  public List<DeviceInfo> listDevices() {
    return index.devices.keySet().stream().flatMap(name -> findDevice(name).stream()).toList();
  }

  /** Returns the device, even if it is revoked. */
  public Optional<DeviceInfo> findDevice(String name) {
    return index.findDevice(name);
  }

  /** Returns the device, even if it is revoked. */
  public Optional<DeviceInfo> findDevice(Fingerprint fingerprint) {
    return Optional.ofNullable(index.deviceNames.get(fingerprint))
        .flatMap(index::findDevice)
        .filter(device -> device.fingerprint().equals(fingerprint));
  }

  /** Returns the enrolled or revoked device that a user means by {@code name}. */
  public String resolveDeviceName(String name) throws IOException {
    return findDevice(Names.normalizeDeviceName(name))
        .orElseThrow(() ->
            new IOException(
                "no device is named '%s'%s"
                    .formatted(
                        name,
                        Names.describeSimilarName(
                            name, listDevices().stream().map(DeviceInfo::name).toList()))))
        .name();
  }

  /** Returns the administrator, a server that is not removed or a device that is not revoked. */
  public Optional<Member> findMember(Fingerprint fingerprint) {
    if (index.administratorKeys.contains(fingerprint)) {
      return Optional.of(new AdministratorInfo(fingerprint));
    }
    return findServer(fingerprint)
        .<Member>map(server -> server)
        .or(() -> findDevice(fingerprint).filter(device -> !device.isRevoked()));
  }

  /**
   * Returns whether any statement enrolls {@code fingerprint}, even if it is no longer a member.
   */
  public boolean wasEnrolled(Fingerprint fingerprint) {
    return index.servers.containsKey(fingerprint) || index.deviceNames.containsKey(fingerprint);
  }

  public List<FolderInfo> listFolders() {
    return index.folders.keySet().stream()
        .flatMap(id -> findFolder(new FolderId(id)).stream())
        .toList();
  }

  /** Returns the folders that the device with {@code identity} may read and has keys for. */
  public List<FolderAccess> listFolders(Identity identity) {
    return listGrantedFolders(identity, id -> !isRetired(id));
  }

  /** Like {@link #listFolders(Identity)}, and includes the archived and the purged folders. */
  public List<FolderAccess> listFoldersWithArchives(Identity identity) {
    return listGrantedFolders(identity, this::hasReadableMilestones);
  }

  /** Returns the names of the retired folders that were shared with the device {@code identity}. */
  public List<String> listRetiredNames(Identity identity) {
    return listGrantedFolders(identity, this::isRetired).stream().map(FolderAccess::name).toList();
  }

  private List<FolderAccess> listGrantedFolders(Identity identity, Predicate<FolderId> isSelected) {
    Optional<DeviceInfo> device = findDevice(identity.getFingerprint());
    if (device.isEmpty()) {
      return List.of();
    }
    ByteString sharedSecret = identity.computeSharedSecret(authority.exchangeKey());
    return index.folders.values().stream()
        .flatMap(facts -> unlockFolder(facts, device.get().name(), sharedSecret).stream())
        .filter(access -> isSelected.test(access.id()))
        .toList();
  }

  public Optional<FolderInfo> findFolder(FolderId id) {
    FolderFacts facts = index.folders.get(id.value());
    if (facts == null || facts.folder == null) {
      return Optional.empty();
    }
    return Optional.of(FolderInfo.fromFact(facts.folder, facts.getEpoch()));
  }

  /**
   * Returns the retention at {@code wallMillis}; unlimited if the folder's fact has not arrived.
   */
  public Duration getRetention(FolderId id, long wallMillis) {
    return findFolder(id)
        .map(folder -> folder.getRetention(wallMillis))
        .orElse(Duration.ofMillis(Long.MAX_VALUE / 2));
  }

  /** Returns when {@code folder} was retired, or 0 if it is in use. */
  public long getRetirementMillis(FolderId folder) {
    return getRetirement(folder).getTimeMillis();
  }

  /** Returns whether the grants of {@code folder} are suspended. */
  public boolean isRetired(FolderId folder) {
    return getRetirementMillis(folder) != 0;
  }

  /** Returns whether {@code folder} is retired permanently, so that servers delete its data. */
  public boolean isPurged(FolderId folder) {
    return getRetirement(folder).getIsPurged();
  }

  /** Returns whether {@code folder} is retired, and its milestones stay readable. */
  public boolean isArchived(FolderId folder) {
    return getRetirement(folder).getIsArchived();
  }

  /** Returns, by milestone ID, when the administrator signed each release that is not cancelled. */
  public Map<Hash, Long> getMilestoneReleases(FolderId folder) {
    FolderFacts facts = index.folders.get(folder.value());
    return facts == null ? Map.of() : Collections.unmodifiableMap(facts.releaseMillisByMilestone);
  }

  /** A retirement suspends the reading of milestones only while it can be cancelled. */
  public boolean hasReadableMilestones(FolderId folder) {
    return !isRetired(folder) || isArchived(folder) || isPurged(folder);
  }

  /** Returns whether the administrator saved {@code milestone} since its folder was last closed. */
  public boolean isCurrentArchive(SignedCheckpoint milestone) {
    FolderFacts facts = index.folders.get(milestone.folder().value());
    return facts != null
        && facts.retirement.getIsArchived()
        && milestone.device().equals(Checkpoints.ADMINISTRATOR_NAME)
        && (!facts.hasEarlierArchiving
            || milestone.timeMillis() >= facts.retirement.getTimeMillis());
  }

  public boolean canReadMilestones(String device, FolderId folder) {
    return hasReadableMilestones(folder) && index.getAccess(device, folder.value()) != Access.NONE;
  }

  public boolean canRead(String device, FolderId folder) {
    return !isRetired(folder) && index.getAccess(device, folder.value()) != Access.NONE;
  }

  public boolean canWrite(String device, FolderId folder) {
    return !isRetired(folder) && index.getAccess(device, folder.value()) == Access.READ_WRITE;
  }

  /** Returns the last grant of {@code device}, even if the device is revoked. */
  public Access getLastGrant(String device, FolderId folder) {
    return index.getLastGrant(device, folder.value());
  }

  /** Returns the generation of the grant of {@code device}, which each end of access increments. */
  public int getGrantGeneration(String device, FolderId folder) {
    FolderFacts facts = index.folders.get(folder.value());
    return facts == null
        ? 0
        : facts.grants.getOrDefault(device, GrantFact.getDefaultInstance()).getGeneration();
  }

  /** Returns whether {@code device} has or once had write access, so that it may have commits. */
  public boolean wasWriter(String device, FolderId folder) {
    FolderFacts facts = index.folders.get(folder.value());
    return facts != null && facts.pastWriters.contains(device);
  }

  boolean isSignedBy(String device, Hash signedDigest, ByteString signature) {
    return index.devices.getOrDefault(device, List.of()).stream()
        .anyMatch(identity -> verifier.isValid(identity.signingKey(), signedDigest, signature));
  }

  boolean isSignedByAdministrator(Hash signedDigest, ByteString signature) {
    return verifier.isValid(authority.signingKey(), signedDigest, signature);
  }

  Authority getAuthority() {
    return authority;
  }

  long getNextSequence() {
    return statements.values().stream()
            .mapToLong(entry -> entry.statement().getSequence())
            .max()
            .orElse(0)
        + 1;
  }

  /** Returns a new, mutable index of all facts. */
  FactIndex buildIndex() {
    FactIndex result = new FactIndex();
    statements
        .values()
        .forEach(entry -> entry.statement().getFactsList().forEach(result::applyFact));
    return result;
  }

  /** Returns the facts of the statements that neither are in {@code view} nor settle one of it. */
  List<Fact> listFactsUnseenBy(Membership view) {
    Set<Long> seenIds = new HashSet<>(view.listStatementIds());
    return statements.values().stream()
        .filter(entry -> !seenIds.contains(entry.getId()))
        .filter(entry -> !seenIds.contains(entry.statement().getOfflineStatementId()))
        .flatMap(entry -> entry.statement().getFactsList().stream())
        .toList();
  }

  private RetirementFact getRetirement(FolderId folder) {
    FolderFacts facts = index.folders.get(folder.value());
    return facts == null ? RetirementFact.getDefaultInstance() : facts.retirement;
  }

  private static Hash computeDigest(Signed statement) {
    return DigestDomain.STATEMENT.computeDigest(statement.getPayload());
  }

  private Optional<FolderAccess> unlockFolder(
      FolderFacts facts, String device, ByteString sharedSecret) {
    FolderFact folder = facts.folder;
    KeyFact newest = facts.newestKeys.get(device);
    if (folder == null
        || newest == null
        || index.getAccess(device, folder.getFolderId()) == Access.NONE) {
      return Optional.empty();
    }
    FolderId id = new FolderId(folder.getFolderId());
    NavigableMap<Integer, ByteString> keys = new TreeMap<>();
    ByteString key =
        Secrets.applyKeystream(
            sharedSecret,
            Purpose.FOLDER_KEY,
            id.value(),
            newest.getEpoch(),
            newest.getWrappedKey());
    for (int epoch = newest.getEpoch(); epoch > 0; epoch--) {
      keys.put(epoch, key);
      ByteString wrapped = facts.wrappedPreviousKeys.get(epoch);
      if (wrapped == null) {
        return Optional.empty(); // The statement that started this epoch has not arrived.
      }
      key = Secrets.applyKeystream(key, Purpose.PREVIOUS_KEY, id.value(), epoch, wrapped);
    }
    keys.put(0, key);
    String name =
        Secrets.applyKeystream(key, Purpose.FOLDER_NAME, id.value(), 0, folder.getEncryptedName())
            .toStringUtf8();
    // A revoked device could decrypt anything written under an older key.
    boolean canWrite = canWrite(device, id) && newest.getEpoch() == facts.getEpoch();
    return Optional.of(
        new FolderAccess(
            id,
            name,
            canWrite,
            new KeyChain(id, keys),
            FolderInfo.fromFact(folder, facts.getEpoch()).retention()));
  }
}
