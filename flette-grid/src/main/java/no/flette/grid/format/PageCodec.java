package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.CheckpointEntry;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.PackRange;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.EntryPage;
import no.flette.grid.proto.LegacyVersionProto;
import no.flette.grid.proto.LiveRecordProto;
import no.flette.grid.proto.ReferencePage;

/** Encodes the plaintext of a checkpoint's pages. */
public final class PageCodec {
  public static final int MAX_CHUNK_COUNT = 64;
  public static final int MAX_ENCODED_BYTES = MAX_CHUNK_COUNT * ChunkSalts.MAX_PAYLOAD_BYTES;

  /** The all-zero key of reference pages, which makes them ordinary chunks that a server reads. */
  public static final FolderKeys PUBLIC_KEYS =
      new FolderKeys() {
        @Override
        public int getCurrentEpoch() {
          return 0;
        }

        @Override
        public byte[] getKey(int epoch) {
          return new byte[32];
        }
      };

  private static final Envelope ENTRIES = new Envelope("entry page", 3, MAX_ENCODED_BYTES);
  private static final Envelope REFERENCES = new Envelope("reference page", 1, MAX_ENCODED_BYTES);

  /** The content of live versions whose commits list {@code holders}. */
  public record ReferenceGroup(ServerSet holders, List<PackRange> ranges) {
    public static final int PART_RANGE_COUNT = 256;
    private static final int PART_BYTES = 256 << 20;

    /** Returns the parts that servers pin and number. Each bounds a loop task and a repair task. */
    public List<ReferenceGroup> splitIntoParts() {
      return PackRanges.partitionRanges(ranges, PART_BYTES, PART_RANGE_COUNT).stream()
          .map(part -> new ReferenceGroup(holders, part))
          .toList();
    }
  }

  private PageCodec() {}

  /** Returns the approximate encoded size of {@code entry}, without encoding it. */
  public static long estimateBytes(CheckpointEntry entry) {
    long byteCount =
        entry.path().length()
            + 11L * (entry.state().pending().countIntervals() + entry.departed().countIntervals());
    for (LiveRecord record : entry.state().live()) {
      Version version = record.findVersion();
      byteCount +=
          80
              + record.chain().link().name().length()
              + 60L * record.getGuard().size()
              + switch (version == null ? null : version.item()) {
                case Item.File file ->
                    65L * file.content().chunks().size()
                        + 27L * file.content().manifestRanges().size();
                case Item.Symlink symlink -> symlink.target().length();
                case null, default -> 0;
              };
    }
    return byteCount;
  }

  /**
   * Encodes {@code entries}, which are in index order.
   *
   * @throws FormatException if they exceed {@link #MAX_ENCODED_BYTES}
   */
  public static byte[] encodeEntries(List<CheckpointEntry> entries) throws FormatException {
    EntryPage.Builder page = EntryPage.newBuilder();
    RecordEncoder encoder = new RecordEncoder();
    Map<DotSet, Integer> pendingNumbers = new LinkedHashMap<>();
    for (CheckpointEntry entry : entries) {
      EntryPage.Entry.Builder proto = EntryPage.Entry.newBuilder().setPath(entry.path());
      entry.state().live().forEach(record -> proto.addLive(encoder.encodeLiveRecord(record)));
      proto
          .setPendingNumber(assignNumber(entry.state().pending(), pendingNumbers))
          .setDepartedNumber(assignNumber(entry.departed(), pendingNumbers));
      page.addEntries(proto);
    }
    pendingNumbers.keySet().forEach(pending -> page.addPendingSets(WireTypes.toProto(pending)));
    EntryPage built = page.addAllAncestors(encoder.listAncestors()).build();
    checkRange(
        "entry page size in bytes", built.getSerializedSize(), 0, ENTRIES.getMaxMessageBytes());
    return ENTRIES.wrapMessage(built);
  }

  /** Decodes a page of the checkpoint with {@code vector}. The result is not empty. */
  public static List<CheckpointEntry> decodeEntries(byte[] bytes, DotSet vector)
      throws FormatException {
    EntryPage page = ENTRIES.unwrapMessage(bytes, EntryPage.parser());
    checkRange("page entry count", page.getEntriesCount(), 1, Integer.MAX_VALUE);
    List<DotSet> pendingSets = new ArrayList<>(List.of(DotSet.EMPTY));
    for (DotSetProto pending : page.getPendingSetsList()) {
      pendingSets.add(WireTypes.fromProto(pending));
    }
    RecordDecoder decoder = new RecordDecoder(page.getAncestorsList());
    List<CheckpointEntry> entries = new ArrayList<>(page.getEntriesCount());
    for (EntryPage.Entry proto : page.getEntriesList()) {
      String path = WireTypes.checkPath("entry path", proto.getPath());
      if (!entries.isEmpty() && PathKeys.compareInIndexOrder(entries.getLast().path(), path) >= 0) {
        throw new FormatException("entry " + entries.size() + " is not in index order");
      }
      checkRange("pending number", proto.getPendingNumber(), 0, pendingSets.size() - 1);
      PathState state =
          new PathState(
              decodeRecords(proto, decoder, vector), pendingSets.get(proto.getPendingNumber()));
      checkRange("departed number", proto.getDepartedNumber(), 0, pendingSets.size() - 1);
      entries.add(new CheckpointEntry(path, state, pendingSets.get(proto.getDepartedNumber())));
    }
    return entries;
  }

  /** Groups the content ranges of the SAVEs and KEEPs of {@code entries} by their holders. */
  public static List<ReferenceGroup> listReferences(List<CheckpointEntry> entries) {
    Map<ServerSet, List<PackRange>> groups = new LinkedHashMap<>();
    for (CheckpointEntry entry : entries) {
      for (LiveRecord record : entry.state().live()) {
        Version version = record.findVersion();
        if (version != null
            && version.item() instanceof Item.File file
            && !file.content().chunks().isEmpty()) {
          groups
              .computeIfAbsent(version.holders(), _ -> new ArrayList<>())
              .addAll(file.content().listRanges());
        }
      }
    }
    return groups.entrySet().stream()
        .map(group ->
            new ReferenceGroup(group.getKey(), PackRanges.coalesceRanges(group.getValue())))
        .toList();
  }

  /** Encodes the references of one entry page, which take less space than the page. */
  public static byte[] encodeReferences(List<ReferenceGroup> groups) {
    ReferencePage.Builder page = ReferencePage.newBuilder();
    for (ReferenceGroup group : groups) {
      page.addGroups(
          ReferencePage.Group.newBuilder()
              .setHolders(WireTypes.toProto(group.holders()))
              .addAllRanges(WireTypes.toRangeProtos(group.ranges())));
    }
    return REFERENCES.wrapMessage(page.build());
  }

  public static List<ReferenceGroup> decodeReferences(byte[] bytes) throws FormatException {
    List<ReferenceGroup> groups = new ArrayList<>();
    for (ReferencePage.Group group :
        REFERENCES.unwrapMessage(bytes, ReferencePage.parser()).getGroupsList()) {
      groups.add(
          new ReferenceGroup(
              WireTypes.toServerSet(group.getHolders()),
              WireTypes.fromRangeProtos(group.getRangesList())));
    }
    return groups;
  }

  private static List<LiveRecord> decodeRecords(
      EntryPage.Entry entry, RecordDecoder decoder, DotSet vector) throws FormatException {
    List<LiveRecord> live = new ArrayList<>(entry.getLegacyLiveCount() + entry.getLiveCount());
    for (LegacyVersionProto proto : entry.getLegacyLiveList()) {
      live.add(LegacyCodec.decodeVersion(proto, entry.getPath()));
    }
    for (LiveRecordProto proto : entry.getLiveList()) {
      live.add(decoder.decodeLiveRecord(proto, entry.getPath()));
    }
    for (int index = 0; index < live.size(); index++) {
      Dot dot = live.get(index).dot();
      if (!vector.containsDot(dot)) {
        throw new FormatException("record " + dot + " is not in the vector");
      }
      if (index > 0 && live.get(index - 1).dot().compareTo(dot) >= 0) {
        throw new FormatException("record " + dot + " is not in dot order");
      }
    }
    return List.copyOf(live);
  }

  private static int assignNumber(DotSet dots, Map<DotSet, Integer> numbers) {
    return dots.isEmpty() ? 0 : numbers.computeIfAbsent(dots, _ -> numbers.size() + 1);
  }
}
