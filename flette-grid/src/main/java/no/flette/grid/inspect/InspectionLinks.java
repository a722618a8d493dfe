package no.flette.grid.inspect;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import no.flette.grid.FolderId;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.milestone.MilestoneReports;
import no.flette.grid.placement.UnreadRemovals;
import no.flette.grid.proto.GetStatus;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.rpc.ServerLink;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Environment;
import no.flette.platform.Futures;
import no.flette.platform.Scheduler;
import no.flette.platform.net.Fingerprint;
import no.flette.platform.net.Network;

/** The connections of one inspection, to every server of the membership. */
final class InspectionLinks implements ServerLink.Listener {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** A response, or the default response and the reason why there is none. */
  record Answer(Response response, String failure) {
    boolean isFailure() {
      return !failure.isEmpty();
    }
  }

  private final Environment environment;
  private final Network network;
  private final Fingerprint self;
  private final MembershipStore membership;
  private final NavigableMap<Integer, ServerLink> links = new TreeMap<>();
  private final Map<Integer, Integer> failureCountsByServer = new TreeMap<>();
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private int maxAttemptCount;

  InspectionLinks(
      Environment environment, Network network, Fingerprint self, MembershipStore membership) {
    this.environment = environment;
    this.network = network;
    this.self = self;
    this.membership = membership;
  }

  /**
   * Completes when every server is connected or has failed {@code maxAttemptCount} times, or after
   * a timeout.
   */
  CompletableFuture<Void> connectServers(int maxAttemptCount) {
    this.maxAttemptCount = maxAttemptCount;
    Scheduler.Timer timer =
        environment.scheduler().scheduleTask(CONNECT_TIMEOUT, () -> connected.complete(null));
    addLinks();
    return connected.thenRun(timer::cancel);
  }

  List<Integer> listNumbers() {
    return links.keySet().stream()
        .filter(number -> membership.getMembership().findServer(number).isPresent())
        .toList();
  }

  /** Sends {@code request} to each of {@code servers}, and returns their answers in order. */
  CompletableFuture<List<Answer>> sendToEach(
      List<Integer> servers, IntFunction<Request.Builder> request) {
    List<CompletableFuture<Answer>> answers =
        servers.stream()
            .map(server ->
                Objects.requireNonNull(links.get(server))
                    .sendRequest(request.apply(server).build())
                    .thenApply(response -> new Answer(response, ""))
                    .exceptionally(InspectionLinks::describeFailure))
            .toList();
    return Futures.collectResults(answers);
  }

  /** Returns the default response if the server fails. */
  CompletableFuture<Response> sendRequest(int server, Request.Builder request) {
    return sendToEach(List.of(server), _ -> request)
        .thenApply(answers -> answers.getFirst().response());
  }

  CompletableFuture<UnreadRemovals> readUnreadRemovals() {
    return sendToEach(
            listNumbers(), _ -> Request.newBuilder().setGetStatus(GetStatus.getDefaultInstance()))
        .thenApply(InspectionLinks::mergeRemovals);
  }

  static UnreadRemovals mergeRemovals(List<Answer> statusAnswers) {
    UnreadRemovals removals = UnreadRemovals.NONE;
    for (Answer answer : statusAnswers) {
      removals = removals.mergeReport(answer.response().getUnreadRemovalCountsMap());
    }
    return removals;
  }

  ReferenceReader createReferenceReader(FolderId folderId) {
    return new ReferenceReader(environment.scheduler(), folderId, listNumbers(), this::sendRequest);
  }

  CompletableFuture<MilestoneReports> collectMilestones(FolderId folderId) {
    return MilestoneReports.collectReports(folderId, listNumbers(), this::sendRequest);
  }

  /** Returns the milestones of {@code reports} of which no server may have dropped any part. */
  List<SignedCheckpoint> listKeptMilestones(MilestoneReports reports) {
    Membership current = membership.getMembership();
    return reports.listSaved().stream()
        .filter(saved -> !reports.isExpired(saved, current) && !reports.isReleased(saved, current))
        .toList();
  }

  void close() {
    connected.complete(null);
    links.values().forEach(link -> link.setEnabled(false));
  }

  @Override
  public void onUp(RpcChannel channel) {
    if (!connected.isDone()) {
      addLinks();
    }
  }

  @Override
  public void onDown(IOException cause) {
    // The link reconnects by itself, and its pending requests report the failure.
  }

  @Override
  public void onConnectFailure(int serverNumber) {
    failureCountsByServer.merge(serverNumber, 1, Integer::sum);
    if (!connected.isDone()) {
      addLinks();
    }
  }

  private boolean isSettled(Map.Entry<Integer, ServerLink> link) {
    return link.getValue().isUp()
        || membership.getMembership().findServer(link.getKey()).isEmpty()
        || failureCountsByServer.getOrDefault(link.getKey(), 0) >= maxAttemptCount;
  }

  /** A handshake can add servers to the membership. */
  private void addLinks() {
    for (ServerInfo server : membership.getMembership().listServers()) {
      if (!links.containsKey(server.number())) {
        ServerLink link =
            new ServerLink(environment, network, self, membership, server.number(), this);
        links.put(server.number(), link);
        link.setEnabled(true);
      }
    }
    if (links.entrySet().stream().allMatch(this::isSettled)) {
      environment.scheduler().execute(() -> connected.complete(null));
    }
  }

  static Answer describeFailure(Throwable error) {
    IOException failure = Futures.requireIoException(error);
    return new Answer(
        Response.getDefaultInstance(), Objects.toString(failure.getMessage(), failure.toString()));
  }
}
