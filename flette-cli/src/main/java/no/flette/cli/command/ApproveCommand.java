package no.flette.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import no.flette.cli.setup.AdminSession;
import no.flette.cli.setup.GridEditor;
import no.flette.cli.setup.SetupFiles;
import no.flette.grid.placement.Placement;
import no.flette.grid.placement.QuorumRule;
import no.flette.grid.rpc.ProtocolVersion;
import no.flette.grid.trust.EnrollmentRequest;
import no.flette.grid.trust.EnrollmentRequests;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.ServerInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "approve",
    sortOptions = false,
    description = {
      "Enroll servers and devices from the requests that their 'init' wrote.",
      "Get each code from the node's own screen, in person or by phone. A matching code proves that"
          + " the request is unchanged and that the node has this grid's key."
    })
final class ApproveCommand extends AdminChangeCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Files with one request per line. Servers are numbered in this order.")
  List<Path> files = List.of();

  @Option(
      names = "--code",
      paramLabel = "CODE",
      split = ",",
      description = "The code of each request, in any order.")
  List<String> codes = List.of();

  @Option(
      names = "--trust-channel",
      description =
          "Check no codes, because the invitation and the requests both went over a channel that"
              + " authenticates its ends, such as SSH.")
  boolean isChannelTrusted;

  @Option(
      names = "--share",
      paramLabel = "FOLDER",
      description = "Also share this folder read-write with the devices. Repeatable.")
  List<String> folderNames = List.of();

  @Option(
      names = "--like",
      paramLabel = "DEVICE",
      description =
          "Also give the devices the folders and access of this one, which may be revoked.")
  @Nullable String modelName;

  @Option(
      names = "--replace",
      paramLabel = "NUMBER",
      description =
          "Remove this lost server and give its number to the one in FILE, which rebuilds its"
              + " shares. Drain a server that still works instead.")
  @Nullable Integer replacedNumber;

  @Option(
      names = "--force",
      description =
          "Approve although too many servers are unreachable, because those are stopped. If they"
              + " are running, a device that reaches only them misses the saves on a new server,"
              + " and a device name may be approved twice.")
  boolean isForced;

  private boolean hasOnlyDevices;

  /** A device must be able to read the files while only 3 servers are left. */
  @Override
  boolean needsMajority(GridEditor editor) {
    return super.needsMajority(editor) && !(isForced && hasOnlyDevices);
  }

  @Override
  void editGrid(GridEditor editor, AdminSession session) throws IOException {
    List<EnrollmentRequest> requests = readRequests(session.getMembership());
    if (replacedNumber == null) {
      if (!isForced) {
        checkServersCanBeAdded(session, requests);
      }
      editor.approveRequests(requests);
    } else if (requests.size() == 1
        && requests.getFirst() instanceof EnrollmentRequest.ForServer server) {
      checkServerIsLost(session, replacedNumber, server);
      editor.replaceServer(replacedNumber, server);
    } else {
      throw createUsageError("--replace needs exactly one request, of a server");
    }
    List<String> deviceNames = new ArrayList<>();
    for (EnrollmentRequest request : requests) {
      if (request instanceof EnrollmentRequest.ForDevice device) {
        deviceNames.add(device.name());
      }
    }
    hasOnlyDevices = deviceNames.size() == requests.size();
    if (modelName != null) {
      if (deviceNames.isEmpty()) {
        throw createUsageError("--like needs the request of a device");
      }
      editor.copyGrants(modelName, deviceNames);
    }
    for (String folderName : folderNames) {
      editor.shareFolder(folderName, deviceNames, true);
    }
  }

  /** Servers that do not learn of a new one must be too few to complete a barrier by themselves. */
  private static void checkServersCanBeAdded(AdminSession session, List<EnrollmentRequest> requests)
      throws IOException {
    Membership membership = session.getPublishedMembership();
    int serverCount = membership.listServers().size();
    int unreachableCount = session.getLastExchange().failures().size();
    boolean addsServer =
        requests.stream()
            .anyMatch(request ->
                request instanceof EnrollmentRequest.ForServer server
                    && !membership.wasEnrolled(server.identity().fingerprint()));
    if (addsServer
        && serverCount >= Placement.HOLDER_COUNT
        && !membership.listDevices().isEmpty()
        && !session.isDisconnected()
        && unreachableCount >= QuorumRule.getBarrierCount(serverCount)) {
      throw new IOException(
          "%d of %d servers are unreachable, and their devices would miss the saves on a new server; reconnect them, use --replace for a lost one, or add --force if they are stopped"
              .formatted(unreachableCount, serverCount));
    }
  }

  /** A mistyped number would discard the shares of a working server. */
  private static void checkServerIsLost(AdminSession session, int number, EnrollmentRequest request)
      throws IOException {
    List<ServerInfo> runningServers = new ArrayList<>(session.getLastExchange().reachedServers());
    session
        .getLastExchange()
        .failures()
        .forEach((server, message) -> {
          if (ProtocolVersion.isMismatchMessage(message)) {
            runningServers.add(server);
          }
        });
    for (ServerInfo server : runningServers) {
      if (server.number() == number
          && !server.fingerprint().equals(request.identity().fingerprint())) {
        throw new IOException(
            "server %d at %s is running; drain it, or stop it before --replace"
                .formatted(number, server.address()));
      }
    }
  }

  /** A mismatch does not print the expected code, which would invite copying it. */
  private List<EnrollmentRequest> readRequests(Membership membership) throws IOException {
    if (codes.isEmpty() != isChannelTrusted) {
      throw createUsageError("give either --code or --trust-channel");
    }
    Set<String> normalizedCodes =
        codes.stream().map(EnrollmentRequests::normalizeCode).collect(Collectors.toSet());
    List<EnrollmentRequest> requests = new ArrayList<>();
    for (Path file : files) {
      for (EnrollmentRequest request : SetupFiles.readRequests(file)) {
        if (!isChannelTrusted
            && !normalizedCodes.contains(EnrollmentRequests.computeCode(request, membership))) {
          throw new IOException(
              "no --code matches the request of %s in %s: the code is mistyped, the request was changed, or the node has another grid's invitation"
                  .formatted(describeNode(request), file));
        }
        requests.add(request);
      }
    }
    return requests;
  }

  private static String describeNode(EnrollmentRequest request) {
    return switch (request) {
      case EnrollmentRequest.ForServer server -> "the server at " + server.address();
      case EnrollmentRequest.ForDevice device -> "device '" + device.name() + "'";
    };
  }
}
