package no.flette.core;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Translates the records of log formats 1 and 2, which have paths instead of chains. A decoder
 * gives each record a chain by itself. The projection then needs the decisions that depend on a
 * node's other live records.
 */
public final class LegacyRecords {
  private static final Comparator<LiveRecord> RANK_ORDER =
      Comparator.comparingLong(LegacyRecords::getRank).thenComparing(LiveRecord::dot);

  /** The order of format 2. With another one, an upgrade could move a file. */
  private static final Comparator<LiveRecord> LOCATION_ORDER =
      Comparator.<LiveRecord>comparingInt(record -> getLocation(record).renameCount())
          .thenComparingInt(record -> getLocation(record).depth())
          .thenComparing(LiveRecord::author)
          .thenComparing(RANK_ORDER);

  private LegacyRecords() {}

  /** Returns the stored chain of the old record {@code dot}. */
  public static Chain createChain(String homePath, Dot dot, Lineage lineage, Change change) {
    Chain chain = createChain(lineage.getFileId(homePath, dot), lineage.getWrittenPath(homePath));
    return change instanceof Change.Save save
        ? chain.withLink(chain.link().applyPermissions(save.item().permissions()))
        : chain;
  }

  /** Returns the chain that puts {@code node} at {@code path}, whose ancestors have no other ID. */
  public static Chain createChain(FileId node, String path) {
    return new Chain(
        Chain.ofLegacyDirectory(PathKeys.getParent(path)),
        Link.ofNewNode(node, PathKeys.getName(path)));
  }

  /**
   * Returns the {@code live} records of one home path with the chains that the projection uses. A
   * record's result depends only on the records with the same stored node.
   */
  public static List<LiveRecord> translateLive(List<LiveRecord> live) {
    for (LiveRecord record : live) {
      if (isMove(record) || isUnmovedDirectory(record)) {
        return live.stream().map(other -> translateRecord(other, live)).toList();
      }
    }
    return live;
  }

  /** Returns the ID that the projection has for the stored {@code node} of {@code live} records. */
  public static FileId translateNode(FileId node, List<LiveRecord> live) {
    return live.stream()
        .filter(record -> record.getNode().equals(node))
        .map(record -> translateRecord(record, live).getNode())
        .findAny()
        .orElse(node);
  }

  private static LiveRecord translateRecord(LiveRecord record, List<LiveRecord> live) {
    FileId node = record.getNode();
    List<LiveRecord> records = live.stream().filter(other -> other.getNode().equals(node)).toList();
    if (records.stream().allMatch(LegacyRecords::isUnmovedDirectory)) {
      // Its children name it by its path. A moved directory needs an ID that a later one at its old
      // path does not have, and retains it for as long as any other record names it.
      return replaceLink(record, FileId.ofLegacyDirectory(node.homePath()), 0, 0);
    }
    if (!isMove(record)) {
      return record;
    }
    if (!record.dot().equals(findWinningMove(records))) {
      return replaceLink(record, node, 0, 0);
    }
    // A new SAVE copies this link and replaces the location. The rank lets a later location win
    // against that copy, and no old content. Any new rename has a higher count.
    long moveId = record.change() instanceof Change.Location ? Math.max(1, getRank(record)) : 0;
    return replaceLink(record, node, 1, moveId);
  }

  private static @Nullable Dot findWinningMove(List<LiveRecord> records) {
    List<LiveRecord> locations =
        records.stream().filter(record -> record.change() instanceof Change.Location).toList();
    return locations.stream()
        .filter(
            location -> locations.stream().noneMatch(other -> supersedesFollowUp(other, location)))
        .max(LOCATION_ORDER)
        .or(() -> records.stream().filter(LegacyRecords::isMove).max(RANK_ORDER))
        .map(LiveRecord::dot)
        .orElse(null);
  }

  /** Returns whether a user's {@code move} starts where a concurrent {@code followUp} ends. */
  private static boolean supersedesFollowUp(LiveRecord move, LiveRecord followUp) {
    Change.Location first = getLocation(followUp);
    Change.Location second = getLocation(move);
    return first.shownDots().isEmpty()
        && !second.shownDots().isEmpty()
        && second.renameCount() >= first.renameCount()
        && second.depth() >= first.depth()
        && second.sourcePath().equals(followUp.chain().getPath());
  }

  /** Returns whether {@code record} is a location, or old content away from its home path. */
  private static boolean isMove(LiveRecord record) {
    return record.change() instanceof Change.Location
        || (record.change() instanceof Change.Save save
            && save.lineage() != null
            && save.lineage().writtenPath() != null);
  }

  private static boolean isUnmovedDirectory(LiveRecord record) {
    return record.change() instanceof Change.Save save
        && save.item() instanceof Item.Directory
        && save.lineage() != null
        && save.lineage().writtenPath() == null;
  }

  private static Change.Location getLocation(LiveRecord record) {
    return (Change.Location) record.change();
  }

  private static long getRank(LiveRecord record) {
    return record.change() instanceof Change.Location location
        ? location.rank()
        : Objects.requireNonNull(record.findVersion()).rank();
  }

  private static LiveRecord replaceLink(
      LiveRecord record, FileId node, long moveCount, long moveId) {
    Link link = record.chain().link();
    Chain chain =
        record.chain().withLink(new Link(node, link.name(), moveCount, moveId, link.modes()));
    return record.withChain(chain);
  }
}
