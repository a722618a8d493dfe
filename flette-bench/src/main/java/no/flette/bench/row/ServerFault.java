package no.flette.bench.row;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.ClusterNode;

/** A way in which a server fails during a row. */
public enum ServerFault {
  KILL,
  SUSPEND,

  /** Drops all packets. Only a topology with a network supports it. */
  CUT;

  public static List<ClusterNode> drawServers(Trial trial, int serverCount) {
    List<ClusterNode> servers = new ArrayList<>(listServers(trial));
    Collections.shuffle(servers, trial.getRandom());
    return servers.subList(0, serverCount);
  }

  /** Gives {@code faults} in turn to {@code serverCount} random servers, or none if it is empty. */
  public static Map<ClusterNode, ServerFault> failServers(
      Trial trial, int serverCount, List<ServerFault> faults) throws IOException {
    if (faults.isEmpty()) {
      return Map.of();
    }
    Map<ClusterNode, ServerFault> faultsByServer = new HashMap<>();
    for (ClusterNode server : drawServers(trial, serverCount)) {
      ServerFault fault = faults.get(faultsByServer.size() % faults.size());
      faultsByServer.put(server, fault);
      switch (fault) {
        case KILL -> server.killDaemon();
        case SUSPEND -> server.suspendProcess();
        case CUT -> setConnected(trial, server, false);
      }
    }
    return Map.copyOf(faultsByServer);
  }

  /** Ends the faults, and waits until every device reaches all servers. */
  public static void restoreServers(Trial trial, Map<ClusterNode, ServerFault> faultsByServer)
      throws IOException {
    for (Map.Entry<ClusterNode, ServerFault> entry : faultsByServer.entrySet()) {
      switch (entry.getValue()) {
        case KILL -> entry.getKey().spawnProcess();
        case SUSPEND -> entry.getKey().continueProcess();
        case CUT -> setConnected(trial, entry.getKey(), true);
      }
    }
    if (!faultsByServer.isEmpty()) {
      trial.startDevices(trial.getTopology().deviceCount());
    }
  }

  private static void setConnected(Trial trial, ClusterNode server, boolean isConnected)
      throws IOException {
    Objects.requireNonNull(trial.getTopology().network())
        .setServerConnected(listServers(trial).indexOf(server), isConnected);
  }

  private static List<ClusterNode> listServers(Trial trial) {
    return ((FletteSystem) trial.getSystem()).getServers();
  }
}
