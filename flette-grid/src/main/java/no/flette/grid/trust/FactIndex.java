package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.Hash;
import no.flette.grid.proto.DeviceFact;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.FolderFact;
import no.flette.grid.proto.GrantFact;
import no.flette.grid.proto.GrantFact.Access;
import no.flette.grid.proto.KeyFact;
import no.flette.grid.proto.MilestoneReleaseFact;
import no.flette.grid.proto.RetirementFact;
import no.flette.grid.proto.ServerFact;
import no.flette.platform.net.Address;
import no.flette.platform.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** The state that results from applying facts in order. */
final class FactIndex {
  /** The facts about one folder, which may arrive before the folder's own fact. */
  static final class FolderFacts {
    @Nullable FolderFact folder;
    RetirementFact retirement = RetirementFact.getDefaultInstance();
    boolean hasEarlierArchiving;
    final Map<String, GrantFact> grants = new TreeMap<>();
    final Map<String, KeyFact> newestKeys = new HashMap<>();
    final Set<String> pastWriters = new HashSet<>();
    final Map<Hash, Long> releaseMillisByMilestone = new LinkedHashMap<>();
    final NavigableMap<Integer, ByteString> wrappedPreviousKeys = new TreeMap<>();

    int getEpoch() {
      return wrappedPreviousKeys.isEmpty() ? 0 : wrappedPreviousKeys.lastKey();
    }
  }

  /** Every server ever enrolled, in the order of enrollment. */
  final Map<Fingerprint, ServerFact> servers = new LinkedHashMap<>();

  /**
   * The identities enrolled under each name. Concurrent administration can enroll several; the
   * first is the member, and the commits of all stay verifiable.
   */
  final Map<String, List<PublicIdentity>> devices = new TreeMap<>();

  final List<Integer> removedNumbers = new ArrayList<>();
  final Map<Fingerprint, String> deviceNames = new HashMap<>();
  final Set<Fingerprint> administratorKeys = new HashSet<>();
  final Set<String> revokedDevices = new HashSet<>();
  final Map<Long, FolderFacts> folders = new LinkedHashMap<>();

  void applyFact(Fact fact) {
    switch (fact.getBodyCase()) {
      case SERVER -> applyServer(fact.getServer());
      case DEVICE -> applyDevice(fact.getDevice());
      case REVOKED_DEVICE -> revokedDevices.add(fact.getRevokedDevice());
      case FOLDER -> ensureFolder(fact.getFolder().getFolderId()).folder = fact.getFolder();
      case GRANT -> applyGrant(fact.getGrant());
      case RETIREMENT -> applyRetirement(fact.getRetirement());
      case MILESTONE_RELEASE -> applyRelease(fact.getMilestoneRelease());
      case EPOCH ->
          ensureFolder(fact.getEpoch().getFolderId())
              .wrappedPreviousKeys
              .put(fact.getEpoch().getEpoch(), fact.getEpoch().getWrappedPreviousKey());
      case KEY -> applyKey(fact.getKey());
      case ADMINISTRATOR_FINGERPRINT ->
          administratorKeys.add(
              PublicIdentity.decodeFingerprint(fact.getAdministratorFingerprint()));
      case BODY_NOT_SET -> {} // A later release added this kind; the statement is still forwarded.
    }
  }

  /**
   * Returns the servers that are not removed. Of two with one number, the first enrolled counts.
   */
  NavigableMap<Integer, ServerInfo> indexServersByNumber() {
    NavigableMap<Integer, ServerInfo> result = new TreeMap<>();
    servers.forEach((fingerprint, fact) -> {
      if (fact.getState() != ServerFact.State.REMOVED) {
        Address address = new Address(fact.getHost(), fact.getPort());
        boolean isDraining = fact.getState() == ServerFact.State.DRAINING;
        result.putIfAbsent(
            fact.getNumber(),
            new ServerInfo(fact.getNumber(), address, fingerprint, isDraining, fact.getSite()));
      }
    });
    return result;
  }

  Optional<DeviceInfo> findDevice(String name) {
    return Optional.ofNullable(devices.get(name))
        .map(identities ->
            new DeviceInfo(name, identities.getFirst(), revokedDevices.contains(name)));
  }

  Access getAccess(String device, long folderId) {
    return revokedDevices.contains(device) ? Access.NONE : getLastGrant(device, folderId);
  }

  Access getLastGrant(String device, long folderId) {
    FolderFacts facts = folders.get(folderId);
    GrantFact grant = facts == null ? null : facts.grants.get(device);
    return grant == null ? Access.NONE : grant.getAccess();
  }

  FolderFacts ensureFolder(long folderId) {
    return folders.computeIfAbsent(folderId, _ -> new FolderFacts());
  }

  private void applyServer(ServerFact fact) {
    Fingerprint fingerprint = PublicIdentity.decodeFingerprint(fact.getFingerprint());
    ServerFact previous = servers.get(fingerprint);
    if (previous == null || previous.getState() != ServerFact.State.REMOVED) {
      servers.put(fingerprint, fact);
      if (fact.getState() == ServerFact.State.REMOVED) {
        removedNumbers.add(fact.getNumber());
      }
    }
  }

  private void applyDevice(DeviceFact fact) {
    PublicIdentity identity = PublicIdentity.fromProto(fact.getIdentity());
    devices.computeIfAbsent(fact.getName(), _ -> new ArrayList<>(1)).add(identity);
    deviceNames.putIfAbsent(identity.fingerprint(), fact.getName());
  }

  private void applyRetirement(RetirementFact retirement) {
    FolderFacts facts = ensureFolder(retirement.getFolderId());
    if (!facts.retirement.getIsPurged()) {
      facts.hasEarlierArchiving |=
          facts.retirement.getIsArchived()
              && facts.retirement.getTimeMillis() != retirement.getTimeMillis();
      facts.retirement = retirement;
    }
  }

  private void applyRelease(MilestoneReleaseFact release) {
    ensureFolder(release.getFolderId())
        .releaseMillisByMilestone
        .compute(
            Hash.readHash(release.getMilestoneId().asReadOnlyByteBuffer()),
            (_, _) -> release.getTimeMillis() == 0 ? null : release.getTimeMillis());
  }

  private void applyGrant(GrantFact grant) {
    FolderFacts facts = ensureFolder(grant.getFolderId());
    if (isMemberKey(grant.getDevice(), grant.getDeviceFingerprint())) {
      facts.grants.merge(
          grant.getDevice(),
          grant,
          (previous, next) -> isOverriding(next, previous) ? next : previous);
    }
    if (grant.getAccess() == Access.READ_WRITE) {
      facts.pastWriters.add(grant.getDevice());
    }
  }

  private void applyKey(KeyFact key) {
    if (isMemberKey(key.getDevice(), key.getDeviceFingerprint())) {
      ensureFolder(key.getFolderId())
          .newestKeys
          .merge(
              key.getDevice(),
              key,
              (previous, next) -> next.getEpoch() > previous.getEpoch() ? next : previous);
    }
  }

  /** Returns whether a fact for {@code fingerprint}, or for any key if empty, is the member's. */
  private boolean isMemberKey(String device, ByteString fingerprint) {
    return fingerprint.isEmpty()
        || findDevice(device)
            .filter(
                info -> PublicIdentity.encodeFingerprint(info.fingerprint()).equals(fingerprint))
            .isPresent();
  }

  private static boolean isOverriding(GrantFact next, GrantFact previous) {
    return next.getGeneration() != previous.getGeneration()
        ? next.getGeneration() > previous.getGeneration()
        : next.getAccess() != Access.NONE;
  }
}
