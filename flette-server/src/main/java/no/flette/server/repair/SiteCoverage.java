package no.flette.server.repair;

import no.flette.grid.placement.Sites;
import org.slf4j.Logger;
import no.flette.server.store.ShareStore;
import java.util.Map;
import no.flette.grid.format.WireTypes;
import java.util.List;
import java.util.ArrayList;
import java.util.TreeMap;
import com.google.protobuf.ByteString;
import no.flette.core.ServerSet;
import no.flette.grid.placement.QuorumRule;
import java.util.Set;
import org.slf4j.LoggerFactory;
/**
 * The strict sites that this server <em>covers</em> for the {@link QuorumRule}. Of the commits that
 * were acknowledged with 8 or more holders at such a site, it has those that list it or that list 8
 * servers of the site, or a checkpoint that covers them. No more such commits can arise.
 *
 * <p>The result is stored after the commits, so it is lost or rolled back together with them.
 */
public final class SiteCoverage {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteCoverage.class);

  private final Peers peers;
  private final ShareStore store;
  private final Runnable onChange;
  private final Map<Integer, ServerSet> strictSitesByPeer = new TreeMap<>();
  private final Map<Integer, List<ServerSet>> coveredSitesByPeer = new TreeMap<>();
  private QuorumRule rule;
  private List<ServerSet> coveredSites;

  SiteCoverage(Peers peers, ShareStore store, Runnable onChange) {
    this.peers = peers;
    this.store = store;
    this.onChange = onChange;
    this.rule = peers.getMembership().getQuorumRule();
    this.coveredSites = store.getRepairProgress().listCoveredSites();
  }

  public List<ByteString> encodeCoveredSites() {
    return WireTypes.toServerSetProtos(coveredSites);
  }

  /** Returns the servers of this server's site if that is strict, and otherwise none. */
  public ByteString encodeStrictSite() {
    return WireTypes.toProto(rule.getStrictSite(peers.getSelfNumber()));
  }

  /** Records that the whole log of {@code peer} is imported, filtered with the present sites. */
  void addEvidence(int peer, RecoveryRule.Evidence evidence, ServerSet strictSite) {
    coveredSitesByPeer.put(peer, evidence.coveredSites());
    if (!evidence.isRecovering()) {
      strictSitesByPeer.put(peer, strictSite);
    }
    if (!rule.coversOtherSites(peers.getSelfNumber(), coveredSites)) {
      updateCoveredSites();
    }
  }

  /** Returns whether the rule has changed, which invalidates the evidence. */
  boolean applyMembership() {
    QuorumRule previous = rule;
    rule = peers.getMembership().getQuorumRule();
    boolean hasChanged = !rule.equals(previous);
    if (hasChanged) {
      strictSitesByPeer.clear();
      coveredSitesByPeer.clear();
      onChange.run();
    }
    updateCoveredSites();
    return hasChanged;
  }

  private void updateCoveredSites() {
    List<ServerSet> candidates = new ArrayList<>(rule.strictSites().stream().filter(this::isRead).toList());
    candidates.addAll(coveredSites);
    candidates.addAll(rule.listDispensableSites(coveredSitesByPeer));
    List<ServerSet> sites = new ArrayList<>();
    for (ServerSet site : candidates) {
      if (rule.isEnforced(site) && !site.numbers().contains(peers.getSelfNumber()) && !QuorumRule.includesSite(sites, site)) {
        sites.add(site);
      }
    }
    if (!Set.copyOf(sites).equals(Set.copyOf(coveredSites))) {
      LOGGER.info("Covering the sites {}", sites.stream().map(ServerSet::numbers).toList());
      coveredSites = List.copyOf(sites);
      store.getRepairProgress().saveCoveredSites(sites);
      store.syncIndex();
      onChange.run();
    }
  }

  /** Returns whether any 8 servers of {@code site} include one that was read and enforces it. */
  private boolean isRead(ServerSet site) {
    return site.numbers().stream().filter(number -> !site.equals(strictSitesByPeer.get(number))).count() <= Sites.MAX_HOLDER_COUNT;
  }
}
