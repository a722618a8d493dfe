package no.flette.grid.transfer;

import static no.flette.grid.coding.ReedSolomon.FRAGMENT_COUNT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Share;
import no.flette.grid.transfer.ShareDecoding.ReceivedShare;

/**
 * The shares of small packs that came with one folder's announcements, until a read uses them. They
 * only save requests: a read verifies what it decodes, and asks servers for whatever is missing.
 */
public final class AnnouncedShares {
  static final int MAX_TOTAL_BYTES = 512 << 10;

  /** Also bounds the number of entries. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private record Entry(int serverNumber, PackRange range, ByteString data) {
    int getChargedBytes() {
      return range.length() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private final SequencedMap<PackId, List<Entry>> entriesByPack = new LinkedHashMap<>();
  private int totalBytes;

  /** Keeps {@code share} if it is intact and needed, in place of the oldest packs if necessary. */
  public void addShare(int serverNumber, Share share) {
    PackRange range;
    try {
      range = WireTypes.fromProto(share.getRange());
    } catch (FormatException _) {
      return;
    }
    List<Entry> entries = entriesByPack.getOrDefault(range.packId(), new ArrayList<>());
    if (entries.size() == FRAGMENT_COUNT
        || entries.stream().anyMatch(entry -> entry.serverNumber() == serverNumber)
        || !ShareMessages.isIntact(share, range)) {
      return;
    }
    // The copy releases the frame, which the share would otherwise keep in memory.
    entries.add(
        new Entry(
            serverNumber, range, ByteString.copyFrom(share.getData().asReadOnlyByteBuffer())));
    entriesByPack.put(range.packId(), entries);
    totalBytes += entries.getLast().getChargedBytes();
    while (totalBytes > MAX_TOTAL_BYTES) {
      removePack(entriesByPack.firstEntry().getKey());
    }
  }

  /** Returns the shares of {@code range}, from distinct servers. */
  List<ReceivedShare> listShares(PackRange range) {
    List<ReceivedShare> shares = new ArrayList<>();
    for (Entry entry : entriesByPack.getOrDefault(range.packId(), List.of())) {
      int start = range.offset() - entry.range().offset();
      if (start >= 0 && range.getEnd() <= entry.range().getEnd()) {
        shares.add(
            new ReceivedShare(
                entry.serverNumber(), entry.data().substring(start, start + range.length())));
      }
    }
    return shares;
  }

  void removePack(PackId packId) {
    List<Entry> entries = entriesByPack.remove(packId);
    if (entries != null) {
      totalBytes -= entries.stream().mapToInt(Entry::getChargedBytes).sum();
    }
  }
}
