package no.flette.grid.format;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import no.flette.core.PackRange;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.proto.Share;
import no.flette.grid.proto.Shares;

/** Builds and checks {@link Share} messages. */
public final class ShareMessages {
  private ShareMessages() {}

  public static Share createShare(PackRange range, ByteString data) {
    return Share.newBuilder()
        .setRange(WireTypes.toProto(range))
        .setData(data)
        .setCrc32C(computeChecksum(data))
        .build();
  }

  /** Returns {@code length} bytes of {@code share}, starting at {@code offset} in its data. */
  public static Share sliceShare(Share share, int offset, int length) {
    ByteString data = share.getData().substring(offset, offset + length);
    return Share.newBuilder()
        .setRange(
            share.getRange().toBuilder()
                .setOffset(share.getRange().getOffset() + offset)
                .setLength(length))
        .setData(data)
        .setCrc32C(computeChecksum(data))
        .build();
  }

  /** Returns whether {@code share} has the length of {@code range} and a matching checksum. */
  public static boolean isIntact(Share share, PackRange range) {
    return share.getData().size() == range.length()
        && computeChecksum(share.getData()) == share.getCrc32C();
  }

  /** Returns the intact shares at {@code index} of {@code answers}, which match {@code servers}. */
  public static List<ShareSlice> collectSlices(
      List<Integer> servers, List<Shares> answers, int index, PackRange range) {
    List<ShareSlice> slices = new ArrayList<>();
    for (int source = 0; source < servers.size(); source++) {
      Shares answer = answers.get(source);
      if (index < answer.getSharesCount() && isIntact(answer.getShares(index), range)) {
        slices.add(
            new ShareSlice(servers.get(source), answer.getShares(index).getData().toByteArray()));
      }
    }
    return slices;
  }

  /** Returns a view of {@code data} as the share of one server. */
  public static ShareSlice createSlice(int serverNumber, ByteString data) {
    ByteBuffer view = ByteStrings.getArrayView(data);
    return new ShareSlice(
        serverNumber, view.array(), view.arrayOffset() + view.position(), view.remaining());
  }

  /** Returns the CRC-32C of {@code data}. */
  public static int computeChecksum(ByteString data) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteStrings.getArrayView(data));
    return (int) checksum.getValue();
  }
}
