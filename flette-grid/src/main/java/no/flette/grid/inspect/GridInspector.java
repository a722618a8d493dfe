package no.flette.grid.inspect;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import no.flette.core.ServerSet;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.inspect.GridStatus.State;
import no.flette.grid.inspect.InspectionLinks.Answer;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.grid.proto.DeviceContact;
import no.flette.grid.proto.GetStatus;
import no.flette.grid.proto.ListDevices;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.ServerStatus;
import no.flette.grid.proto.SpaceReport;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.FolderInfo;
import no.flette.grid.trust.Identity;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.net.Network;

/**
 * Inspects the grid with the identity of any enrolled node, and needs no folder key. Each call
 * opens and closes its own connections. Confined to the event loop.
 */
public final class GridInspector {
  /** The second attempt follows a change of the server's address or key during the first. */
  private static final int STATUS_ATTEMPT_COUNT = 2;

  /** How far a verification has come. */
  public record Progress(
      int finishedFolderCount, int folderCount, long segmentCount, long shareBytes) {}

  private final Environment environment;
  private final Network network;
  private final Identity identity;
  private final MembershipStore membership;

  public GridInspector(
      Environment environment, Network network, Identity identity, MembershipStore membership) {
    this.environment = environment;
    this.network = network;
    this.identity = identity;
    this.membership = membership;
  }

  /**
   * Asks each server for its state and space. The cost depends on the stored data only while a
   * server is draining.
   */
  public CompletableFuture<GridStatus> readStatus() {
    Request.Builder request = Request.newBuilder().setGetStatus(GetStatus.getDefaultInstance());
    return runInspection(
        STATUS_ATTEMPT_COUNT,
        links -> {
          List<ServerInfo> servers =
              links.listNumbers().stream()
                  .flatMap(number -> membership.getMembership().findServer(number).stream())
                  .toList();
          Map<Integer, SpaceReport> reports = new TreeMap<>();
          return links
              .sendToEach(servers.stream().map(ServerInfo::number).toList(), _ -> request)
              .thenCompose(answers -> {
                for (int index = 0; index < servers.size(); index++) {
                  reports.put(
                      servers.get(index).number(),
                      answers.get(index).response().getStatus().getSpace());
                }
                List<GridStatus.Server> described = describeServers(servers, answers);
                return findDrainedServers(links, described)
                    .thenApply(drained ->
                        GridStatus.summarizeServers(
                            described,
                            reports,
                            membership.getMembership(),
                            InspectionLinks.mergeRemovals(answers),
                            drained));
              });
        });
  }

  /**
   * Returns the time for which most servers have known the retirement of {@code folderId}. A server
   * that does not answer counts as 0.
   */
  public CompletableFuture<Duration> readRetirementAge(FolderId folderId) {
    return readMajorityValue(status -> status.getRetirementAgeMillisOrDefault(folderId.value(), 0))
        .thenApply(Duration::ofMillis);
  }

  public CompletableFuture<UnreadRemovals> readUnreadRemovals() {
    return runInspection(STATUS_ATTEMPT_COUNT, InspectionLinks::readUnreadRemovals);
  }

  /** Returns whether most servers have applied the delayed reduction of the folder's retention. */
  public CompletableFuture<Boolean> isReductionApplied(FolderId folderId) {
    return readMajorityValue(
            status -> status.getReducedFoldersList().contains(folderId.value()) ? 1 : 0)
        .thenApply(value -> value > 0);
  }

  /** Returns the largest value that most servers reach. A failure counts as an empty status. */
  private CompletableFuture<Long> readMajorityValue(ToLongFunction<ServerStatus> getValue) {
    Request.Builder request = Request.newBuilder().setGetStatus(GetStatus.getDefaultInstance());
    return runInspection(
            STATUS_ATTEMPT_COUNT, links -> links.sendToEach(links.listNumbers(), _ -> request))
        .thenApply(answers ->
            answers.stream()
                .map(answer -> answer.response().getStatus())
                .mapToLong(getValue)
                .sorted()
                .skip(Math.max(0, answers.size() - 1) / 2)
                .findFirst()
                .orElse(0));
  }

  /** Returns, by device name, the latest contact that any server reports. Fails if none answers. */
  public CompletableFuture<Map<String, DeviceContact>> readContacts() {
    Request.Builder request = Request.newBuilder().setListDevices(ListDevices.getDefaultInstance());
    return runInspection(
            STATUS_ATTEMPT_COUNT, links -> links.sendToEach(links.listNumbers(), _ -> request))
        .thenCompose(answers ->
            answers.stream().allMatch(Answer::isFailure)
                ? CompletableFuture.failedFuture(
                    new IOException("none of the %d servers answered".formatted(answers.size())))
                : CompletableFuture.completedFuture(mergeContacts(answers)));
  }

  /**
   * Reads every share of every retained version: of all folders for a server, of its own for a
   * device.
   */
  public CompletableFuture<VerifyReport> verifyShares() {
    return verifyShares(_ -> {});
  }

  /** Like {@link #verifyShares()}, and calls {@code onProgress} before each batch of segments. */
  public CompletableFuture<VerifyReport> verifyShares(Consumer<Progress> onProgress) {
    // A verification is long, so it waits the whole timeout for a server that is restarting.
    return runInspection(
        Integer.MAX_VALUE,
        links -> {
          Membership current = membership.getMembership();
          List<FolderId> folderIds = listReadableFolders();
          int skippedCount = countSkippedFolders();
          return new Verification(
                  environment.scheduler(),
                  links,
                  folderIds,
                  skippedCount,
                  current.groupServersBySite(),
                  onProgress)
              .startVerification(listMilestoneFolders());
        });
  }

  /** A device that may not read every folder lacks the evidence, and finds none. */
  private CompletableFuture<Set<Integer>> findDrainedServers(
      InspectionLinks links, List<GridStatus.Server> servers) {
    if (countSkippedFolders() > 0) {
      return CompletableFuture.completedFuture(Set.of());
    }
    List<Integer> drainingServers = new ArrayList<>();
    List<Integer> activeServers = new ArrayList<>();
    for (GridStatus.Server server : servers) {
      if (server.state() == State.DRAINING) {
        drainingServers.add(server.number());
      } else if (server.state() != State.UNREACHABLE
          && server.isActiveIn(membership.getMembership())) {
        activeServers.add(server.number());
      }
    }
    return new DrainCheck(
            environment.scheduler(),
            links,
            membership.getMembership(),
            drainingServers,
            activeServers)
        .findDrainedServers(listMilestoneFolders(), membership.getMembership()::isPurged);
  }

  /** A purged folder counts too, because it may have milestones. */
  private int countSkippedFolders() {
    Membership current = membership.getMembership();
    return current.listFolders().size()
        - listReadableFolders().size()
        - (int) listMilestoneFolders().stream().filter(current::isPurged).count();
  }

  private List<FolderId> listStoredFolders() {
    Membership current = membership.getMembership();
    return current.listFolders().stream()
        .map(FolderInfo::id)
        .filter(id -> !current.isPurged(id))
        .toList();
  }

  private List<FolderId> listReadableFolders() {
    Membership current = membership.getMembership();
    Optional<DeviceInfo> device = current.findDevice(identity.getFingerprint());
    return listStoredFolders().stream()
        .filter(id -> device.isEmpty() || current.canRead(device.get().name(), id))
        .toList();
  }

  /** Milestones outlast a purge. */
  private List<FolderId> listMilestoneFolders() {
    Membership current = membership.getMembership();
    Optional<DeviceInfo> device = current.findDevice(identity.getFingerprint());
    return current.listFolders().stream()
        .map(FolderInfo::id)
        .filter(id -> device.isEmpty() || current.canReadMilestones(device.get().name(), id))
        .toList();
  }

  private <T> CompletableFuture<T> runInspection(
      int maxAttemptCount, Function<InspectionLinks, CompletableFuture<T>> inspection) {
    InspectionLinks links =
        new InspectionLinks(environment, network, identity.getFingerprint(), membership);
    return links
        .connectServers(maxAttemptCount)
        .thenCompose(_ -> inspection.apply(links))
        .whenComplete((_, _) -> links.close());
  }

  private static Map<String, DeviceContact> mergeContacts(List<Answer> answers) {
    Comparator<DeviceContact> order =
        Comparator.comparing(DeviceContact::getIsConnected)
            .thenComparingLong(DeviceContact::getTimeMillis);
    return answers.stream()
        .flatMap(answer -> answer.response().getDevices().getEntriesList().stream())
        .collect(
            Collectors.toMap(
                DeviceContact::getDevice, contact -> contact, BinaryOperator.maxBy(order)));
  }

  private static List<GridStatus.Server> describeServers(
      List<ServerInfo> servers, List<Answer> answers) {
    List<Integer> reachableServers =
        IntStream.range(0, servers.size())
            .filter(index -> !answers.get(index).isFailure())
            .mapToObj(index -> servers.get(index).number())
            .toList();
    return IntStream.range(0, servers.size())
        .mapToObj(index -> describeServer(servers.get(index), answers.get(index), reachableServers))
        .toList();
  }

  private static GridStatus.Server describeServer(
      ServerInfo server, Answer answer, List<Integer> reachableServers) {
    ServerStatus status = answer.response().getStatus();
    ServerSet replacedServers;
    try {
      replacedServers = WireTypes.toServerSet(status.getReplacedServers());
    } catch (FormatException failure) {
      return describeServer(server, InspectionLinks.describeFailure(failure), reachableServers);
    }
    // The log of a running peer that the server cannot reach may list work for it.
    int pendingRepairCount =
        Math.max(
            status.getPendingRepairCount(),
            status.getFailure().isEmpty()
                    && Collections.disjoint(status.getUnreadServersList(), reachableServers)
                ? 0
                : 1);
    return new GridStatus.Server(
        server.number(),
        server.address(),
        answer.isFailure() ? State.UNREACHABLE : getState(server, status, pendingRepairCount),
        status.getShareBytes(),
        status.getUsableBytes(),
        (int)
            Math.round(
                100.0
                    * status.getSpace().getUsedBytes()
                    / Math.max(1, status.getSpace().getCapacityBytes())),
        status.getCommitCount(),
        pendingRepairCount,
        replacedServers,
        answer.isFailure() ? answer.failure() : status.getFailure());
  }

  private static State getState(ServerInfo server, ServerStatus status, int pendingRepairCount) {
    if (status.getIsRecovering()) {
      return State.RECOVERING;
    }
    if (server.isDraining()) {
      return State.DRAINING;
    }
    if (!status.getFailure().isEmpty()) {
      return State.FAILING;
    }
    if (status.getIsFull()) {
      return State.FULL;
    }
    return pendingRepairCount > 0 ? State.REPAIRING : State.READY;
  }
}
