package no.flette.device.index.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Lineage;
import no.flette.core.Link;
import no.flette.core.ModeCounts;
import no.flette.core.PathKeys;
import no.flette.core.RecordId;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The encoding of chains and changes. docs/formats/device-state.md has the layout. */
public final class RecordRows {
  // The flags of a link.
  private static final int HAS_NAME = 1;
  private static final int HAS_MOVE = 1 << 1;
  private static final int HAS_MODES = 1 << 2;
  private static final int HAS_SOURCES = 1 << 3;

  // The kinds of changes.
  private static final int SAVE = 0;
  private static final int EXTENDED_SAVE = 1;
  private static final int LEGACY_CREATION = 2;
  private static final int KEEP = 3;
  private static final int ATTRIBUTE = 4;
  private static final int REMOVE = 5;
  private static final int COLLECT = 6;

  // The flags of a REMOVE.
  private static final int IS_RESOLUTION = 1;
  private static final int IS_RESTORE = 2;

  private static final int LOCATION = 7;
  private static final int CLAIM = 8;

  private RecordRows() {}

  /** Writes every link, root first. An entry refers to the {@code DirectoryTable} instead. */
  public static void writeChain(RowWriter row, Chain chain) {
    Deque<Chain> prefixes = new ArrayDeque<>();
    for (Chain prefix = chain; prefix != null; prefix = prefix.parent()) {
      prefixes.addFirst(prefix);
    }
    row.writeList(
        prefixes, (_, prefix) -> writeLink(row, prefix.link(), getHomePath(prefix.parent())));
  }

  public static Chain readChain(RowReader row) throws IOException {
    long linkCount =
        FormatException.checkRange("link count", row.readCount(), 1, Integer.MAX_VALUE);
    Chain chain = new Chain(null, readLink(row, ""));
    for (int level = 1; level < linkCount; level++) {
      chain = new Chain(chain, readLink(row, getHomePath(chain)));
    }
    return chain;
  }

  public static void writeGuard(RowWriter row, List<RecordId> guard) {
    row.writeList(guard, RecordRows::writeRecordId);
  }

  public static List<RecordId> readGuard(RowReader row) throws IOException {
    return row.readList(RecordRows::readRecordId);
  }

  /** Stores a rank relative to {@code timeMillis}, the time of the record or operation. */
  public static void writeChange(RowWriter row, Change change, long timeMillis) {
    switch (change) {
      case Change.Save save -> writeSave(row, save, timeMillis);
      case Change.Keep keep -> {
        row.writeNumber(KEEP);
        VersionRows.writeVersion(row, keep.version());
        row.writeList(keep.peers(), VersionRows::writeNode);
        writeGuard(row, keep.guard());
        VersionRows.writeDots(row, keep.rivals());
      }
      case Change.Attribute attribute -> {
        row.writeNumber(ATTRIBUTE);
        row.writeOptional(attribute.versionDot(), VersionRows::writeDot);
        row.writeSignedNumber(attribute.modifiedNanos());
      }
      case Change.Remove remove -> {
        row.writeNumber(REMOVE);
        row.writeNumber(
            (remove.isResolution() ? IS_RESOLUTION : 0) | (remove.isRestore() ? IS_RESTORE : 0));
      }
      case Change.Collect _ -> row.writeNumber(COLLECT);
      case Change.Claim claim -> {
        row.writeNumber(CLAIM);
        VersionRows.writeNode(row, claim.file());
        row.writePath(claim.path());
        row.writeSignedNumber(claim.expiryMillis());
        row.writeText(claim.note());
      }
      case Change.Location location -> {
        row.writeNumber(LOCATION);
        row.writePath(location.sourcePath());
        row.writeNumber(location.renameCount());
        row.writeNumber(location.depth());
        VersionRows.writeDots(row, location.shownDots());
        row.writeSignedNumber(location.rank() - timeMillis);
      }
    }
  }

  public static Change readChange(RowReader row, long timeMillis) throws IOException {
    int kind = row.readInt();
    return switch (kind) {
      case SAVE, EXTENDED_SAVE, LEGACY_CREATION -> readSave(row, kind, timeMillis);
      case KEEP ->
          new Change.Keep(
              VersionRows.readVersion(row),
              row.readList(VersionRows::readNode),
              readGuard(row),
              VersionRows.readDots(row));
      case ATTRIBUTE ->
          new Change.Attribute(row.readOptional(VersionRows::readDot), row.readSignedNumber());
      case REMOVE -> {
        long flags = row.readNumber();
        yield new Change.Remove((flags & IS_RESOLUTION) != 0, 0, (flags & IS_RESTORE) != 0);
      }
      case COLLECT -> new Change.Collect();
      case CLAIM ->
          new Change.Claim(
              VersionRows.readNode(row), row.readPath(), row.readSignedNumber(), row.readText());
      case LOCATION ->
          new Change.Location(
              row.readPath(),
              row.readInt(),
              row.readInt(),
              VersionRows.readDots(row),
              timeMillis + row.readSignedNumber());
      default -> throw new FormatException("change kind " + kind + " is unknown");
    };
  }

  /** Stores the node's home path relative to {@code referencePath}. */
  public static void writeLink(RowWriter row, Link link, String referencePath) {
    boolean hasName = !link.name().equals(PathKeys.getName(link.node().homePath()));
    boolean hasMove = link.moveCount() != 0 || link.moveId() != 0;
    boolean hasModes = !link.modes().equals(ModeCounts.ZERO);
    VersionRows.writeRelativeNode(row, link.node(), referencePath);
    row.writeNumber(
        (hasName ? HAS_NAME : 0)
            | (hasMove ? HAS_MOVE : 0)
            | (hasModes ? HAS_MODES : 0)
            | (link.sources().isEmpty() ? 0 : HAS_SOURCES));
    if (hasName) {
      row.writePath(link.name());
    }
    if (hasMove) {
      row.writeNumber(link.moveCount());
      row.writeLong(link.moveId());
    }
    if (hasModes) {
      writeModes(row, link.modes());
    }
    if (!link.sources().isEmpty()) {
      row.writeList(link.sources(), VersionRows::writeNode);
    }
  }

  public static Link readLink(RowReader row, String referencePath) throws IOException {
    FileId node = VersionRows.readRelativeNode(row, referencePath);
    int flags = row.readInt();
    return new Link(
        node,
        (flags & HAS_NAME) != 0 ? row.readPath() : PathKeys.getName(node.homePath()),
        (flags & HAS_MOVE) != 0 ? row.readNumber() : 0,
        (flags & HAS_MOVE) != 0 ? row.readLong() : 0,
        (flags & HAS_MODES) != 0 ? readModes(row) : ModeCounts.ZERO,
        (flags & HAS_SOURCES) != 0 ? row.readList(VersionRows::readNode) : List.of());
  }

  public static void writeModes(RowWriter row, ModeCounts modes) {
    row.writeNumber(modes.executableCount());
    row.writeNumber(modes.ownerOnlyCount());
    row.writeNumber(modes.readOnlyCount());
  }

  public static ModeCounts readModes(RowReader row) throws FormatException {
    return new ModeCounts(row.readNumber(), row.readNumber(), row.readNumber());
  }

  public static void writeRecordId(RowWriter row, RecordId id) {
    VersionRows.writeNode(row, id.node());
    VersionRows.writeDot(row, id.dot());
  }

  public static RecordId readRecordId(RowReader row) throws IOException {
    return new RecordId(VersionRows.readNode(row), VersionRows.readDot(row));
  }

  /** Returns the home path of the last node of {@code chain}; the root if that is null. */
  public static String getHomePath(@Nullable Chain chain) {
    return chain == null ? "" : chain.getNode().homePath();
  }

  private static void writeSave(RowWriter row, Change.Save save, long timeMillis) {
    boolean isLegacyCreation = Lineage.NONE.equals(save.lineage());
    boolean isExtended =
        !save.spared().isEmpty()
            || !save.absorbed().isEmpty()
            || save.origin() != null
            || (save.lineage() != null && !isLegacyCreation);
    row.writeNumber(isExtended ? EXTENDED_SAVE : isLegacyCreation ? LEGACY_CREATION : SAVE);
    VersionRows.writeItem(row, save.item());
    row.writeSignedNumber(save.rank() - timeMillis);
    row.writeNumber(save.editCount());
    if (isExtended) {
      VersionRows.writeDots(row, save.spared());
      row.writeList(save.absorbed(), VersionRows::writeNode);
      row.writeOptional(
          save.origin(),
          (_, origin) -> {
            row.writeText(origin.author());
            row.writeSignedNumber(origin.timeMillis());
          });
      row.writeOptional(save.lineage(), RecordRows::writeLineage);
    }
  }

  private static Change.Save readSave(RowReader row, int kind, long timeMillis) throws IOException {
    Item item = VersionRows.readItem(row);
    long rank = timeMillis + row.readSignedNumber();
    long editCount = row.readNumber();
    return kind == EXTENDED_SAVE
        ? new Change.Save(
            item,
            rank,
            editCount,
            VersionRows.readDots(row),
            row.readList(VersionRows::readNode),
            row.readOptional(_ -> new Change.Save.Origin(row.readText(), row.readSignedNumber())),
            row.readOptional(RecordRows::readLineage))
        : new Change.Save(
            item, rank, editCount, DotSet.EMPTY, List.of(), kind == SAVE ? null : Lineage.NONE);
  }

  private static void writeLineage(RowWriter row, Lineage lineage) {
    row.writeOptional(lineage.creationDot(), VersionRows::writeDot);
    row.writeOptional(lineage.writtenPath(), RowWriter::writePath);
    row.writeOptional(lineage.originalDot(), VersionRows::writeDot);
    row.writeOptional(
        lineage.keptSave(),
        (_, kept) -> {
          row.writeText(kept.author());
          row.writeSignedNumber(kept.timeMillis());
          row.writeOptional(kept.replacedDot(), VersionRows::writeDot);
          row.writeNumber(kept.isChoice() ? 1 : 0);
        });
  }

  private static Lineage readLineage(RowReader row) throws IOException {
    return Lineage.of(
        row.readOptional(VersionRows::readDot),
        row.readOptional(RowReader::readPath),
        row.readOptional(VersionRows::readDot),
        row.readOptional(_ ->
            new KeptSave(
                row.readText(),
                row.readSignedNumber(),
                row.readOptional(VersionRows::readDot),
                row.readNumber() != 0)));
  }
}
