package no.flette.server.service;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import no.flette.core.DotSet;
import no.flette.grid.FolderId;
import no.flette.grid.Priority;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.FeedCredit;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.Notification;
import no.flette.grid.proto.ReadLog;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Subscribe;
import no.flette.grid.rpc.RemoteException;
import no.flette.grid.rpc.RpcChannel;
import no.flette.grid.trust.AdministratorInfo;
import no.flette.grid.trust.DeviceInfo;
import no.flette.grid.trust.Member;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.ServerInfo;
import no.flette.platform.Futures;
import no.flette.platform.Lane;
import no.flette.server.balance.SpacePublisher;
import no.flette.server.feed.AnnouncerRule;
import no.flette.server.feed.KnownDots;
import no.flette.server.feed.Subscription;
import no.flette.server.store.DiskFullException;
import no.flette.server.store.DiskMonitor;

/** Authorizes and dispatches the requests of one connection, and owns its feeds. */
public final class Session implements RpcChannel.Handler {
  private static final List<Request.BodyCase> INSPECTION_REQUESTS =
      List.of(
          Request.BodyCase.GET_STATUS,
          Request.BodyCase.LIST_DEVICES,
          Request.BodyCase.LIST_SEGMENTS,
          Request.BodyCase.LIST_CHECKPOINTS,
          Request.BodyCase.LIST_MILESTONES,
          Request.BodyCase.GET_CHECKPOINT_HEADER,
          Request.BodyCase.CHECK_RANGES,
          Request.BodyCase.CHECK_SEGMENTS,
          Request.BodyCase.GET_SHARES);

  /** With these, the administrator writes the milestone of an archived folder. */
  private static final List<Request.BodyCase> ARCHIVE_REQUESTS =
      List.of(
          Request.BodyCase.FIND_COMMITS,
          Request.BodyCase.GET_COMMITS,
          Request.BodyCase.PUT_SHARES,
          Request.BodyCase.REPLICATE,
          Request.BodyCase.PUT_CHECKPOINT);

  private final ServerContext context;
  private final Member peer;
  private final RpcChannel channel;
  private final ShareService shares;
  private final SegmentService segments;
  private final InventoryService inventory;
  private final CheckpointService checkpoints;
  private final BalanceService balance;
  private final Map<FolderId, Subscription> subscriptions = new LinkedHashMap<>();
  private final Runnable membershipListener = this::closeForbiddenFeeds;

  // Completed by the end of recovery or of this session, so that no barrier outlives either.
  private final CompletableFuture<Void> recovered = new CompletableFuture<>();
  private final Runnable recoveryListener = this::releaseBarriers;
  private boolean hasReceivedCommit;

  public Session(ServerContext context, Member peer, RpcChannel channel) {
    this.context = context;
    this.peer = peer;
    this.channel = channel;
    this.shares = new ShareService(context, peer.fingerprint());
    this.segments = new SegmentService(context, peer);
    this.checkpoints = new CheckpointService(context, peer);
    this.inventory = new InventoryService(context);
    this.balance = new BalanceService(context, peer);
    context.membership().addListener(membershipListener);
    context.notices().addChannel(channel, subscriptions::containsKey);
    context.repairServices().getRecovery().addListener(recoveryListener);
    if (peer instanceof ServerInfo server) {
      context.repairServices().getFailureMonitor().addClient(channel, server.number());
    }
  }

  @Override
  public CompletableFuture<Response> onRequest(Request request) {
    try {
      authorizeRequest(request);
      hasReceivedCommit |= request.hasPutCommit();
      return dispatchRequest(new FolderId(request.getFolderId()), request)
          .exceptionallyCompose(error -> refuseRequest(Futures.requireIoException(error)));
    } catch (IOException failure) {
      return refuseRequest(failure);
    }
  }

  @Override
  public void onNotification(Notification notification) {
    FolderId folderId = new FolderId(notification.getFolderId());
    if (notification.hasNotice()
        && peer instanceof DeviceInfo device
        && context.membership().getMembership().canWrite(device.name(), folderId)) {
      context.notices().forwardNotice(channel, device.name(), folderId, notification.getNotice());
    }
    if (notification.hasDeviceReport() && peer instanceof DeviceInfo device) {
      context.contacts().recordReport(device.name(), channel, notification.getDeviceReport());
    }
    Subscription subscription = subscriptions.get(folderId);
    if (subscription != null && notification.hasFeedCredit()) {
      FeedCredit credit = notification.getFeedCredit();
      subscription.addCredit(credit.getCredit(), credit.getIsBacklogPaused());
    }
  }

  @Override
  public boolean isDiskSlow() {
    return context.store().getDiskMonitor().isSlow();
  }

  @Override
  public void onClose(IOException cause) {
    if (peer instanceof ServerInfo) {
      context.repairServices().getFailureMonitor().removeClient(channel);
    }
    context.membership().removeListener(membershipListener);
    context.notices().removeChannel(channel);
    context.rebalancer().getPublisher().removeSubscriber(channel);
    if (peer instanceof DeviceInfo device) {
      context.contacts().recordDisconnect(device.name(), channel);
    }
    context.repairServices().getRecovery().removeListener(recoveryListener);
    context.repairServices().getNotifier().removeChannel(channel);
    if (hasReceivedCommit) {
      context.repairServices().getNotifier().reportWriterDisconnect();
    }
    recovered.completeExceptionally(cause);
    subscriptions.values().forEach(subscription -> subscription.close(cause));
    subscriptions.clear();
  }

  /** Servers hold every folder's shares. A device needs a grant for the request's folder. */
  private void authorizeRequest(Request request) throws RemoteException {
    if (context.repairServices().isRemoved()) {
      throw new RemoteException(Failure.Code.UNAVAILABLE, "the server was removed from this grid");
    }
    Membership membership = context.membership().getMembership();
    FolderId folderId = new FolderId(request.getFolderId());
    if (peer instanceof AdministratorInfo
        && !INSPECTION_REQUESTS.contains(request.getBodyCase())
        && !(membership.isArchived(folderId) && ARCHIVE_REQUESTS.contains(request.getBodyCase()))) {
      throw new RemoteException(
          Failure.Code.FORBIDDEN, "the administrator may not send " + request.getBodyCase());
    }
    if (!(peer instanceof DeviceInfo device)) {
      return;
    }
    boolean isAllowed =
        switch (request.getBodyCase()) {
          case GET_STATUS -> true;
          case CHECK_SEGMENTS ->
              membership.canRead(device.name(), folderId)
                  && request.getCheckSegments().getKeysList().stream()
                      .allMatch(key -> key.getFolderId() == folderId.value());
          case PUT_SHARES, PREPARE, REPLICATE, ABORT, PUT_CHECKPOINT, LIST_PREPARED ->
              membership.canWrite(device.name(), folderId);
          case GET_SHARES, CHECK_RANGES, FIND_HOLDERS, LIST_MILESTONES, GET_CHECKPOINT_HEADER ->
              membership.canReadMilestones(device.name(), folderId);
          case PUT_COMMIT,
              SUBSCRIBE,
              BARRIER,
              GET_COMMITS,
              FIND_COMMITS,
              LIST_CHECKPOINTS,
              LIST_SEGMENTS ->
              membership.canRead(device.name(), folderId);
          default -> false;
        };
    if (!isAllowed) {
      throw new RemoteException(
          Failure.Code.FORBIDDEN,
          "device '%s' may not send %s for folder %s"
              .formatted(device.name(), request.getBodyCase(), folderId));
    }
  }

  private CompletableFuture<Response> dispatchRequest(FolderId folderId, Request request)
      throws IOException {
    Lane lane = Priority.fromProto(request.getPriority()).getLane();
    DiskMonitor disk = context.store().getDiskMonitor();
    return switch (request.getBodyCase()) {
      case PUT_SHARES ->
          disk.trackRequest(shares.putShares(lane, folderId, request.getPutShares()));
      case GET_SHARES -> shares.getShares(lane, folderId, request.getGetShares());
      case REPLICATE -> shares.replicateRanges(lane, folderId, request.getReplicate());
      case PREPARE -> disk.trackRequest(segments.prepareSegment(folderId, request.getPrepare()));
      case PUT_COMMIT -> disk.trackRequest(segments.putCommit(folderId, request.getPutCommit()));
      case ABORT -> segments.abortSegment(folderId, request.getAbort());
      case PUT_CHECKPOINT -> checkpoints.putCheckpoint(folderId, request.getPutCheckpoint());
      case BARRIER -> awaitBarrier(folderId, request.getBarrier().getIsPartial());
      case FIND_COMMITS -> CommitSearch.findCommits(context, folderId, request.getFindCommits());
      case GET_STATUS -> inventory.getStatus();
      case GET_SPACE -> disk.runRead(balance::getSpace);
      case REQUEST_MOVE -> balance.grantMove(request.getRequestMove());
      case CHECK_SEGMENTS -> {
        disk.requireReadable();
        yield disk.limitDuration(inventory.checkSegments(request.getCheckSegments()));
      }
      default -> CompletableFuture.completedFuture(answerFromIndex(folderId, request));
    };
  }

  private Response answerFromIndex(FolderId folderId, Request request) throws IOException {
    return switch (request.getBodyCase()) {
      case CHECK_RANGES -> shares.checkRanges(folderId, request.getCheckRanges());
      case SUBSCRIBE -> openFeed(folderId, request.getSubscribe());
      case GET_COMMITS -> segments.getCommits(folderId, request.getGetCommits());
      case LIST_CHECKPOINTS -> checkpoints.listCheckpoints(folderId, request.getListCheckpoints());
      case LIST_MILESTONES -> checkpoints.listMilestones(folderId, request.getListMilestones());
      case GET_CHECKPOINT_HEADER ->
          checkpoints.getHeader(folderId, request.getGetCheckpointHeader());
      case LIST_PREPARED -> segments.listPrepared(folderId);
      case LIST_DEVICES -> context.contacts().listContacts(context.membership().getMembership());
      case READ_LOG -> readLog(request.getReadLog());
      case LIST_RECENT_COMMITS -> inventory.listRecentCommits(request.getListRecentCommits());
      case GET_SEGMENTS -> inventory.getSegments(request.getGetSegments());
      case LIST_SEGMENTS -> inventory.listSegments(folderId, request.getListSegments());

      case LIST_ASSIGNMENTS -> balance.listAssignments(request.getListAssignments());
      case LIST_HOLDER_SET -> balance.listHolderSet(folderId, request.getListHolderSet());
      case FIND_HOLDERS -> balance.findHolders(folderId, request.getFindHolders());
      default -> throw new FormatException("request type " + request.getBodyCase() + " is unknown");
    };
  }

  private Response openFeed(FolderId folderId, Subscribe request) throws IOException {
    DotSet checkpointDots =
        request.getKnownCheckpointId().isEmpty()
            ? DotSet.EMPTY
            : checkpoints
                .requireCheckpoint(folderId, request.getKnownCheckpointId())
                .parsed()
                .vector();
    KnownDots known = new KnownDots(checkpointDots, WireTypes.fromProto(request.getKnown()));
    Subscription subscription =
        new Subscription(
            context.scheduler(),
            context.commitLog(),
            context.store().getCommits(),
            channel,
            folderId,
            known,
            new AnnouncerRule(context.serverNumber(), peer.fingerprint()));
    Subscription replaced = subscriptions.put(folderId, subscription);
    if (replaced != null) {
      replaced.close(new RemoteException(Failure.Code.UNAVAILABLE, "the feed was opened again"));
    }
    context.checkpointLog().announceCheckpoints(folderId, subscription);
    subscription.addCredit(request.getCredit(), request.getIsBacklogPaused());
    SpacePublisher publisher = context.rebalancer().getPublisher();
    publisher.addSubscriber(channel);
    return Response.newBuilder().setSpace(publisher.getReport()).build();
  }

  private CompletableFuture<Response> awaitBarrier(FolderId folderId, boolean isPartial) {
    CompletableFuture<Void> ready = isPartial ? CompletableFuture.completedFuture(null) : recovered;
    return ready.thenCompose(_ -> {
      Subscription subscription = subscriptions.get(folderId);
      Response response =
          Response.newBuilder()
              .setWrittenOffServers(context.repairServices().encodeWriteOffs())
              .setBarrierServerCount(context.repairServices().countBarrierServers())
              .putAllUnreadRemovalCounts(context.repairServices().countUnreadRemovals())
              .build();
      return subscription == null
          ? RpcChannel.refuseRequest(
              Failure.Code.MALFORMED, "Barrier needs a subscription to folder " + folderId)
          : subscription.awaitBarrier().thenApply(_ -> response);
    });
  }

  private Response readLog(ReadLog request) throws FormatException {
    LogPage page = inventory.readLog(((ServerInfo) peer).number(), request);
    if (page.getIsComplete()) {
      context.repairServices().getNotifier().addChannel(channel);
    }
    return Response.newBuilder().setLogPage(page).build();
  }

  private void releaseBarriers() {
    recovered.complete(null);
  }

  /**
   * Also ends the connection. A device that receives a revocation together with a later grant would
   * otherwise never subscribe again.
   */
  private void closeForbiddenFeeds() {
    for (FolderId folderId : List.copyOf(subscriptions.keySet())) {
      if (peer instanceof DeviceInfo device
          && !context.membership().getMembership().canRead(device.name(), folderId)) {
        IOException cause =
            new RemoteException(
                Failure.Code.FORBIDDEN, "access to folder " + folderId + " was revoked");
        Objects.requireNonNull(subscriptions.remove(folderId)).close(cause);
        channel.close(cause);
      }
    }
  }

  private static CompletableFuture<Response> refuseRequest(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case FormatException _ -> RpcChannel.refuseRequest(Failure.Code.MALFORMED, message);
      case DiskFullException _ -> RpcChannel.refuseRequest(Failure.Code.DISK_FULL, message);
      default -> CompletableFuture.failedFuture(failure);
    };
  }
}
