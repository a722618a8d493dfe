package no.flette.grid.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import no.flette.core.PackRange;
import no.flette.grid.coding.Pack;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Share;

/** Builds and checks {@link Share} messages. */
final class ShareProtos {
  private ShareProtos() {}

  /** Returns, for each of {@code serverNumbers} in order, that server's share of each pack. */
  static List<List<Share>> encode(List<Pack> packs, List<Integer> serverNumbers) {
    List<List<Share>> sharesByServer = new ArrayList<>();
    serverNumbers.forEach(_ -> sharesByServer.add(new ArrayList<>(packs.size())));
    for (Pack pack : packs) {
      List<byte[]> encoded = pack.encodeShares(serverNumbers);
      for (int index = 0; index < encoded.size(); index++) {
        CRC32C checksum = new CRC32C();
        checksum.update(encoded.get(index));
        sharesByServer
            .get(index)
            .add(
                Share.newBuilder()
                    .setRange(WireTypes.toProto(pack.getRange()))
                    .setData(UnsafeByteOperations.unsafeWrap(encoded.get(index)))
                    .setCrc32C((int) checksum.getValue())
                    .build());
      }
    }
    return sharesByServer;
  }

  /** Returns whether {@code share} has the length of {@code range} and a matching checksum. */
  static boolean isIntact(Share share, PackRange range) {
    ByteString data = share.getData();
    CRC32C checksum = new CRC32C();
    checksum.update(data.asReadOnlyByteBuffer());
    return data.size() == range.length() && (int) checksum.getValue() == share.getCrc32C();
  }
}
