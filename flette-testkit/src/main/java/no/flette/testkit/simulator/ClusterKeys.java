package no.flette.testkit.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import no.flette.grid.FolderId;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipEdit;
import no.flette.platform.net.Address;

/** Keys and memberships that all simulated clusters share, because generating them is slow. */
final class ClusterKeys {
  static final Administrator ADMINISTRATOR = Administrator.generateKeys(new SplittableRandom(0));

  private static final int SERVER_PORT = 7000;
  private static final Map<String, Identity> IDENTITIES = new ConcurrentHashMap<>();
  private static final Map<Shape, Membership> MEMBERSHIPS = new ConcurrentHashMap<>();

  private record Shape(int serverCount, int siteCount, int deviceCount, Duration retention) {}

  private ClusterKeys() {}

  static String getServerName(int number) {
    return String.format(Locale.ROOT, "s%03d", number);
  }

  static String getDeviceName(int index) {
    return String.format(Locale.ROOT, "d%03d", index);
  }

  static Identity getIdentity(String nodeName) {
    return IDENTITIES.computeIfAbsent(
        nodeName, _ -> Identity.generateIdentity(new SplittableRandom(nodeName.hashCode())));
  }

  /** Returns a membership with one folder that every device can write. */
  static Membership getMembership(
      int serverCount, int siteCount, int deviceCount, Duration retention) {
    return MEMBERSHIPS.computeIfAbsent(
        new Shape(serverCount, siteCount, deviceCount, retention),
        _ -> createMembership(serverCount, siteCount, deviceCount, retention));
  }

  static void addServer(MembershipEdit edit, int number) throws IOException {
    String name = getServerName(number);
    edit.addServer(number, new Address(name, SERVER_PORT), getIdentity(name).getFingerprint());
  }

  private static Membership createMembership(
      int serverCount, int siteCount, int deviceCount, Duration retention) {
    try {
      MembershipEdit edit = ADMINISTRATOR.startEdit(ADMINISTRATOR.createMembership());
      for (int number = 0; number < serverCount; number++) {
        addServer(edit, number);
      }
      for (int number = 0; number < siteCount * SimulatedCluster.SITE_SIZE; number++) {
        edit.setServerSite(number, "site-" + number / SimulatedCluster.SITE_SIZE);
      }
      FolderId folder =
          edit.createFolder(SimulatedCluster.FOLDER, retention, new SplittableRandom(0));
      for (int index = 0; index < deviceCount; index++) {
        String name = getDeviceName(index);
        edit.addDevice(name, getIdentity(name).getPublicIdentity());
        edit.grantAccess(name, folder, true);
      }
      return edit.toMembership();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
