package no.flette.grid.transfer;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import no.flette.core.ChunkRef;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.CorruptChunkException;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.ShareMessages;

/**
 * The search for 3 shares that decode to a chunk.
 *
 * @param rejectedCount the length of the prefix of {@code shares} in which no 3 shares decode
 */
public record ShareDecoding(ChunkRef chunk, List<ReceivedShare> shares, int rejectedCount) {
  /** One server's share of one chunk. */
  public record ReceivedShare(int serverNumber, ByteString data) {}

  /** Returns the size of the chunk times the number of combinations of 3 shares. */
  long estimateDecodedBytes() {
    long count = shares.size();
    return chunk.size() * (count * (count - 1) * (count - 2) / 6);
  }

  /**
   * Returns the verified plaintext. Requires at least 3 shares from distinct servers.
   *
   * @throws CorruptChunkException if no combination decodes
   */
  public byte[] decodeShares(ChunkDecoder decoder) throws IOException {
    List<ShareSlice> slices = listSlices();
    CorruptChunkException lastMismatch = null;
    for (int third = Math.max(2, rejectedCount); third < slices.size(); third++) {
      for (int second = 1; second < third; second++) {
        for (int first = 0; first < second; first++) {
          try {
            return decoder.decodeChunk(
                chunk, List.of(slices.get(first), slices.get(second), slices.get(third)));
          } catch (CorruptChunkException e) {
            lastMismatch = e;
          }
        }
      }
    }
    throw Objects.requireNonNull(lastMismatch);
  }

  /** Returns the unverified fragments of {@code shares} that cover only a stripe of the chunk. */
  byte[] decodeStripe() {
    return ReedSolomon.decodeShares(
        listSlices().subList(0, ReedSolomon.FRAGMENT_COUNT), shares.getFirst().data().size());
  }

  private List<ShareSlice> listSlices() {
    return shares.stream()
        .map(share -> ShareMessages.createSlice(share.serverNumber(), share.data()))
        .toList();
  }
}
