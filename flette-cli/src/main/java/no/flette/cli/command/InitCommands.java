package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import no.flette.cli.cluster.ClusterSpec;
import no.flette.cli.home.Addresses;
import no.flette.cli.home.NodeKind;
import no.flette.cli.home.ServerSettings;
import no.flette.cli.setup.NodeInitializer;
import no.flette.cli.setup.SetupFiles;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.EnrollmentRequests;
import no.flette.grid.trust.Membership;
import no.flette.platform.net.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that create the home of a server or a device. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InitCommands {
  private InitCommands() {}

  /** The JSON output of an {@code init}. */
  record InitResult(String request, String code, boolean isApproved) {}

  abstract static class InitCommand extends HomeCommand {
    @Option(
        names = "--invitation",
        required = true,
        paramLabel = "FILE",
        description = "The output of 'flette admin invite'.")
    Path invitationFile;

    @Mixin JsonOption json = new JsonOption();

    abstract EnrollmentRequest createNode(NodeInitializer initializer) throws IOException;

    @Override
    final void runCommand() throws IOException {
      Membership invitation = SetupFiles.readInvitation(invitationFile);
      EnrollmentRequest request = createNode(new NodeInitializer(getHome(), invitation));
      String code = EnrollmentRequests.computeCode(request, invitation);
      boolean isApproved = !Files.exists(getHome().getRequestFile());
      if (json.isEnabled) {
        printJson(new InitResult(EnrollmentRequests.formatRequest(request), code, isApproved));
      } else if (isApproved) {
        printLine(getHome() + " is already enrolled; its name or address is unchanged");
      } else {
        printLine("Start the daemon, and send this file to the administrator:");
        printLine("  " + getHome().getRequestFile());
        printLine("Give the administrator this code in person or by phone:");
        printLine("  " + code);
      }
    }
  }

  @Command(
      name = "init",
      description = "Create a server's key, configuration and enrollment request.")
  static final class InitServer extends InitCommand {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where devices and other servers reach this server.")
    Address address;

    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        description =
            "What to bind. Default: that port on every interface, unless HOST is loopback.")
    @Nullable Address listenAddress;

    @Override
    EnrollmentRequest createNode(NodeInitializer initializer) throws IOException {
      Address requestedAddress =
          listenAddress == null ? Addresses.getListenAddress(address) : listenAddress;
      EnrollmentRequest request =
          initializer.createServer(
              address, new ServerSettings(requestedAddress, ClusterSpec.DEFAULT_REPAIR_AFTER));
      Address configuredAddress = ServerSettings.readSettings(getHome()).listenAddress();
      if (!configuredAddress.equals(requestedAddress)) {
        printWarning(
            "%s keeps listen = %s; to bind %s, edit it and restart the server"
                .formatted(
                    getHome().getConfigFile(NodeKind.SERVER), configuredAddress, requestedAddress));
      }
      return request;
    }
  }

  @Command(
      name = "init",
      description = "Create a device's key, configuration and enrollment request.")
  static final class InitDevice extends InitCommand {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "NAME",
        description =
            "Shown in conflict copies and history. Up to 32 bytes of letters, digits, '-' and '_'."
                + " A grid never uses a name twice.")
    String name;

    @Override
    EnrollmentRequest createNode(NodeInitializer initializer) throws IOException {
      if (initializer.invitation().listServers().isEmpty()) {
        throw new IOException(
            invitationFile + " names no server; run 'flette admin invite' after approving servers");
      }
      return initializer.createDevice(name, List.of());
    }
  }
}
