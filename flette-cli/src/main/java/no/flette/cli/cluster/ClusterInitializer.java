package no.flette.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import no.flette.cli.home.Addresses;
import no.flette.cli.home.Home;
import no.flette.cli.home.ServerSettings;
import no.flette.cli.setup.AdminHome;
import no.flette.cli.setup.GridEditor;
import no.flette.cli.setup.NodeInitializer;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.Membership;
import no.flette.platform.net.Address;

/** Sets up a cluster by the same steps as an administrator, without the network. */
public final class ClusterInitializer {
  private ClusterInitializer() {}

  /** Creates all homes. Fails if the directory has any entry, so that no key is overwritten. */
  public static void createCluster(ClusterLayout layout, ClusterSpec spec) throws IOException {
    createCluster(layout, spec, spec::listFolderNames);
  }

  /** Creates all homes, and gives each device index the folders of {@code listFolderNames}. */
  public static void createCluster(
      ClusterLayout layout, ClusterSpec spec, IntFunction<List<String>> listFolderNames)
      throws IOException {
    if (!layout.isEmpty()) {
      throw new IOException(layout.directory() + " is not empty; a cluster needs a new directory");
    }
    AdminHome adminHome = new AdminHome(new Home(layout.getAdministratorDirectory()));
    Membership invitation = adminHome.createGrid();
    GridEditor editor = new GridEditor(adminHome.loadKey(), invitation);
    editor.approveRequests(createNodes(layout, spec, listFolderNames, invitation));
    for (String site : new LinkedHashSet<>(spec.serverSites())) {
      editor.setSite(spec.listServersAtSite(site), site);
    }
    editor.createFolders(spec.folderNames(), spec.retention());
    for (String folderName : spec.folderNames()) {
      List<String> deviceNames =
          IntStream.range(0, spec.deviceCount())
              .filter(index -> listFolderNames.apply(index).contains(folderName))
              .mapToObj(index -> layout.getDevice(index).getName())
              .toList();
      editor.shareFolder(folderName, deviceNames, true);
    }
    adminHome.saveMembership(editor.getMembership());
    for (NodeProcess node : layout.listNodes()) {
      NodeInitializer.completeEnrollment(node.home(), editor.getMembership());
    }
  }

  private static List<EnrollmentRequest> createNodes(
      ClusterLayout layout,
      ClusterSpec spec,
      IntFunction<List<String>> listFolderNames,
      Membership invitation)
      throws IOException {
    List<EnrollmentRequest> requests = new ArrayList<>();
    for (int index = 0; index < spec.serverCount(); index++) {
      Address address = spec.getServerAddress(index);
      requests.add(
          new NodeInitializer(layout.getServer(index).home(), invitation)
              .createServer(
                  address,
                  new ServerSettings(Addresses.getListenAddress(address), spec.repairAfter())));
    }
    for (int index = 0; index < spec.deviceCount(); index++) {
      NodeProcess device = layout.getDevice(index);
      requests.add(
          new NodeInitializer(device.home(), invitation)
              .createDevice(device.getName(), listFolderNames.apply(index)));
    }
    return requests;
  }
}
