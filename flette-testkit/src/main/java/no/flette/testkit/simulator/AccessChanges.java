package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Membership;
import no.flette.platform.Scheduler;

/** The administrator's changes of the devices' access to the folder. */
final class AccessChanges {
  private final RunContext context;
  private final FolderId folder;
  private final Set<String> restrictedNames = new HashSet<>();
  private boolean hasChanges;

  AccessChanges(RunContext context, FolderId folder) {
    this.context = context;
    this.folder = folder;
  }

  /** Makes a device and its clones read-only, or unshares the folder. */
  void restrictAccess(Workstation workstation) throws IOException {
    String name = workstation.device.getDeviceName();
    if (!restrictedNames.add(name)) {
      return;
    }
    boolean canRead = context.drawChance(0.5);
    context.world.traceMessage(name + " loses write access; can read " + canRead);
    context.cluster.signChange(edit -> {
      if (canRead) {
        edit.grantAccess(name, folder, false);
      } else {
        edit.revokeAccess(name, folder);
      }
    });
    for (Workstation other : context.workstations) {
      if (other.device.getDeviceName().equals(name)) {
        other.restrictedSequence = context.history.advanceSequence();
        other.excuseHiddenDeletes();
      }
    }
    hasChanges = true;
    publishChanges();
  }

  void restoreAccess(Workstation workstation) throws IOException {
    String name = workstation.device.getDeviceName();
    if (restrictedNames.remove(name)) {
      context.world.traceMessage(name + " regains write access");
      context.cluster.signChange(edit -> edit.grantAccess(name, folder, true));
      publishChanges();
    }
  }

  /** Returns whether the running device has write access, and has every statement about that. */
  boolean hasWriteAccess(Workstation workstation) throws IOException {
    return !restrictedNames.contains(workstation.device.getDeviceName())
        && hasAllStatements(workstation.device);
  }

  /** Gives the statements to the running servers that lack some. A server can lose them again. */
  void publishChanges() throws IOException {
    Membership latest = context.cluster.getLatestMembership();
    for (SimulatedServer server :
        hasChanges ? context.cluster.getServers() : List.<SimulatedServer>of()) {
      if (server.isRunning() && !hasAllStatements(server)) {
        Scheduler scheduler = server.getEnvironment().scheduler();
        var store = server.getMembershipStore();
        scheduler.execute(() ->
            scheduler.observeFuture(
                store.mergeStatements(latest.listStatements()), _ -> {}, _ -> {}));
      }
    }
  }

  private boolean hasAllStatements(SimulatedHost<?> host) throws IOException {
    Membership membership = host.getMembershipStore().getMembership();
    return membership.getDigest().equals(context.cluster.getLatestMembership().getDigest());
  }
}
