package no.flette.server.service;

import static no.flette.grid.format.FormatException.checkRange;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.core.PackRange;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PackRanges;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.CheckRanges;
import no.flette.grid.proto.GetShares;
import no.flette.grid.proto.MissingRanges;
import no.flette.grid.proto.PutShares;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Replicate;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Shares;
import no.flette.platform.Lane;
import no.flette.platform.net.Fingerprint;
import no.flette.server.store.ShareData;
import no.flette.server.store.ShareStore;
import no.flette.server.store.WriteOrigin;

/** Answers authorized requests for shares. */
final class ShareService {
  static final int MAX_RANGE_COUNT = 65_536;
  static final int MAX_TRANSFER_BYTES = 8 << 20;

  private final ServerContext context;
  private final ShareStore store;
  private final Fingerprint peer;

  ShareService(ServerContext context, Fingerprint peer) {
    this.peer = peer;
    this.context = context;
    this.store = context.store();
  }

  CompletableFuture<Response> putShares(Lane lane, FolderId folderId, PutShares request)
      throws FormatException {
    List<ShareData> shares = parseShares(request.getSharesList());
    WriteOrigin origin =
        WriteOrigin.ofRequest(peer, shares.stream().map(ShareData::range).toList());
    return store
        .putShares(lane, origin, folderId, shares)
        .thenApply(_ -> {
          // A refused upload must not keep the orphans whose space it needs.
          context.collector().recordUpload(folderId);
          return Response.getDefaultInstance();
        });
  }

  CompletableFuture<Response> getShares(Lane lane, FolderId folderId, GetShares request)
      throws FormatException {
    List<PackRange> ranges = parseTransferRanges(request.getRangesList());
    return store
        .getDiskMonitor()
        .runRead(() -> store.readShares(lane, folderId, ranges))
        .thenApply(data -> createSharesResponse(ranges, data));
  }

  /** The sender may choose this server as a source, so a stalled one refuses. */
  Response checkRanges(FolderId folderId, CheckRanges request) throws IOException {
    store.getDiskMonitor().requireReadable();
    return createMissingResponse(
        store.getExtents().findMissingRanges(folderId, parseRanges(request.getRangesList())));
  }

  CompletableFuture<Response> replicateRanges(Lane lane, FolderId folderId, Replicate request)
      throws FormatException {
    List<PackRange> ranges = parseTransferRanges(request.getRangesList());
    context.collector().recordUpload(folderId);
    return context
        .repairServices()
        .getRebuilder()
        .rebuildRanges(
            lane,
            WriteOrigin.ofRequest(peer, ranges).asCopy(),
            folderId,
            ranges,
            WireTypes.toServerSet(request.getSourceServers()))
        .thenApply(ShareService::createMissingResponse);
  }

  static List<ShareData> parseShares(List<Share> shares) throws FormatException {
    checkRange("share count", shares.size(), 0, MAX_RANGE_COUNT);
    List<ShareData> result = new ArrayList<>(shares.size());
    for (Share share : shares) {
      PackRange range = WireTypes.fromProto(share.getRange());
      if (!ShareMessages.isIntact(share, range)) {
        throw new FormatException(
            "the %d data bytes of %s do not match its length or crc32c"
                .formatted(share.getData().size(), range));
      }
      result.add(new ShareData(range, share.getData()));
    }
    return result;
  }

  static Response createMissingResponse(List<PackRange> missing) {
    return Response.newBuilder()
        .setMissingRanges(MissingRanges.newBuilder().addAllRanges(WireTypes.toRangeProtos(missing)))
        .build();
  }

  private Response createSharesResponse(List<PackRange> ranges, List<ByteString> data) {
    Shares.Builder shares = Shares.newBuilder();
    for (int index = 0; index < ranges.size(); index++) {
      shares.addShares(ShareMessages.createShare(ranges.get(index), data.get(index)));
    }
    return Response.newBuilder()
        .setShares(shares)
        .setIsServingSaves(context.repairServices().getPacer().getOwnSaves().isActive())
        .build();
  }

  private static List<PackRange> parseRanges(List<RangeProto> ranges) throws FormatException {
    checkRange("range count", ranges.size(), 0, MAX_RANGE_COUNT);
    return WireTypes.fromRangeProtos(ranges);
  }

  private static List<PackRange> parseTransferRanges(List<RangeProto> protos)
      throws FormatException {
    List<PackRange> ranges = parseRanges(protos);
    checkRange("total length of the ranges", PackRanges.sumLengths(ranges), 0, MAX_TRANSFER_BYTES);
    return ranges;
  }
}
