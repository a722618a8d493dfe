package no.flette.server.repair;

import no.flette.core.ServerSet;
import no.flette.server.store.ShareStore;

/**
 * The peers that this server has written off: they were missing, and have not been present since.
 * The set is stored, so that a restart of the remaining servers does not stop barriers for another
 * repair delay.
 */
final class WriteOffs {
  private final Peers peers;
  private final ShareStore store;
  private ServerSet servers;

  WriteOffs(Peers peers, ShareStore store) {
    this.peers = peers;
    this.store = store;
    this.servers = store.getRepairProgress().getWrittenOffServers();
  }

  ServerSet getServers() {
    return servers;
  }

  /** Returns whether the set has changed. */
  boolean updateServers() {
    ServerSet current = peers.findMissingServers(servers);
    if (current.equals(servers)) {
      return false;
    }
    servers = current;
    store.getRepairProgress().saveWrittenOffServers(current);
    store.syncIndex();
    return true;
  }
}
