package no.flette.server.service;

import java.util.concurrent.CompletableFuture;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.placement.HolderSet;
import no.flette.grid.proto.FindHolders;
import no.flette.grid.proto.HolderSetPage;
import no.flette.grid.proto.ListAssignments;
import no.flette.grid.proto.ListHolderSet;
import no.flette.grid.proto.LogPage;
import no.flette.grid.proto.RequestMove;
import no.flette.grid.proto.Response;
import no.flette.grid.trust.Member;
import no.flette.grid.trust.ServerInfo;
import no.flette.server.store.HolderSetIndex;

/** Answers authorized requests about holder sets and their assignments. */
record BalanceService(ServerContext context, Member peer) {
  private static final int PAGE_ENTRY_COUNT = 256;

  CompletableFuture<Response> getSpace() {
    return context
        .rebalancer()
        .answerPoll(((ServerInfo) peer).number())
        .thenApply(space ->
            Response.newBuilder()
                .setSpace(space)
                .setIsServingSaves(context.repairServices().getPacer().getOwnSaves().isActive())
                .build());
  }

  CompletableFuture<Response> grantMove(RequestMove request) {
    return context
        .rebalancer()
        .grantMove(((ServerInfo) peer).number(), request)
        .thenApply(granted -> Response.newBuilder().setAssignments(granted).build());
  }

  Response listAssignments(ListAssignments request) {
    return Response.newBuilder()
        .setAssignments(context.store().getAssignments().readPage(request.getAfter()))
        .build();
  }

  Response listHolderSet(FolderId folderId, ListHolderSet request) throws FormatException {
    HolderSet set = new HolderSet(folderId, WireTypes.toServerSet(request.getListed()));
    HolderSetPage.Builder page = HolderSetPage.newBuilder();
    for (HolderSetIndex.Member member :
        context
            .store()
            .getHolderSets()
            .listSegments(set, request.getAfterSequence(), PAGE_ENTRY_COUNT)) {
      page.addEntries(
              LogPage.Entry.newBuilder()
                  .setKey(member.key().toProto())
                  .setHolders(request.getListed()))
          .setLastSequence(member.getSequence());
    }
    return Response.newBuilder().setHolderSetPage(page).build();
  }

  Response findHolders(FolderId folderId, FindHolders request) throws FormatException {
    HolderSet set = new HolderSet(folderId, WireTypes.toServerSet(request.getListed()));
    return Response.newBuilder()
        .setHolders(WireTypes.toProto(context.store().getAssignments().getHolders(set)))
        .build();
  }
}
