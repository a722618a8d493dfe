package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.List;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.KeptSave;
import no.flette.core.LegacyRecords;
import no.flette.core.Lineage;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.grid.proto.ItemProto;
import no.flette.grid.proto.LegacyRecordProto;
import no.flette.grid.proto.LegacyVersionProto;
import no.flette.grid.proto.LineageProto;
import no.flette.grid.proto.LocationProto;
import no.flette.grid.proto.ModifiedTimeProto;

/**
 * Decodes the records of format versions 1 and 2, each by itself. They replace the same dots as in
 * the releases that wrote them. {@link no.flette.core.LegacyRecords} translates their merged state.
 */
final class LegacyCodec {
  private LegacyCodec() {}

  static LogRecord decodeRecord(LegacyRecordProto proto, Dot dot, long previousMillis)
      throws FormatException {
    if (proto.getIsCollection() && proto.hasItem()) {
      throw new FormatException("a collection record has an item");
    }
    String homePath = WireTypes.checkPath("home path", proto.getPath());
    long timeMillis = previousMillis + proto.getTimeDeltaMillis();
    long rank = timeMillis + proto.getRankDelta();
    Lineage lineage = decodeLineage(proto.getLineage());
    Change change;
    if (proto.hasItem()) {
      change = decodeChange(proto.getItem(), rank, lineage);
    } else if (proto.getIsCollection()) {
      change = new Change.Collect();
    } else {
      change = new Change.Remove(lineage.keptSave() != null, rank);
    }
    DotSet survivors = WireTypes.fromProto(proto.getSurvivors());
    return new LogRecord(
        LegacyRecords.createChain(homePath, dot, lineage, change),
        change,
        timeMillis,
        change instanceof Change.Save || change instanceof Change.Remove,
        survivors,
        WireTypes.fromProto(proto.getExtraContext()),
        proto.hasColocated() ? WireTypes.fromProto(proto.getColocated()) : survivors,
        DotSet.EMPTY,
        change instanceof Change.Location location ? location.sourcePath() : null);
  }

  static LiveRecord decodeVersion(LegacyVersionProto proto, String homePath)
      throws FormatException {
    Dot dot = WireTypes.toDot(proto.getReplicaId(), proto.getCounter());
    Lineage lineage = decodeLineage(proto.getLineage());
    Change change =
        decodeChange(proto.getItem(), proto.getTimeMillis() + proto.getRankDelta(), lineage);
    return new LiveRecord(
        dot,
        proto.getAuthor(),
        proto.getTimeMillis(),
        WireTypes.toServerSet(proto.getHolders()),
        LegacyRecords.createChain(homePath, dot, lineage, change),
        change);
  }

  static LocationProto encodeLocation(Change.Location location) {
    return LocationProto.newBuilder()
        .setSourcePath(location.sourcePath())
        .setRenameCount(location.renameCount())
        .setDepth(location.depth())
        .setShownDots(WireTypes.toProto(location.shownDots()))
        .build();
  }

  static Change decodeLocation(LocationProto proto, long rank) throws FormatException {
    checkRange("rename count", proto.getRenameCount(), 0, Integer.MAX_VALUE);
    checkRange("location depth", proto.getDepth(), 0, PathKeys.MAX_DEPTH);
    return new Change.Location(
        WireTypes.checkPath("source path", proto.getSourcePath()),
        proto.getRenameCount(),
        proto.getDepth(),
        WireTypes.fromProto(proto.getShownDots()),
        rank);
  }

  static LineageProto encodeLineage(Lineage lineage) {
    LineageProto.Builder proto = LineageProto.newBuilder();
    if (lineage.creationDot() != null) {
      proto
          .setCreationReplicaId(lineage.creationDot().replicaId())
          .setCreationCounter(lineage.creationDot().counter());
    }
    if (lineage.originalDot() != null) {
      proto
          .setOriginalReplicaId(lineage.originalDot().replicaId())
          .setOriginalCounter(lineage.originalDot().counter());
    }
    KeptSave kept = lineage.keptSave();
    if (kept != null) {
      proto.setKeptAuthor(kept.author()).setKeptTimeMillis(kept.timeMillis());
      if (kept.replacedDot() != null) {
        proto
            .setSubstitutedReplicaId(kept.replacedDot().replicaId())
            .setSubstitutedCounter(kept.replacedDot().counter())
            .setIsChoice(kept.isChoice());
      }
    }
    return proto.setWrittenPath(lineage.getWrittenPath("")).build();
  }

  static Lineage decodeLineage(LineageProto proto) throws FormatException {
    return Lineage.of(
        proto.getCreationCounter() == 0
            ? null
            : WireTypes.toDot(proto.getCreationReplicaId(), proto.getCreationCounter()),
        proto.getWrittenPath().isEmpty()
            ? null
            : WireTypes.checkPath("written path", proto.getWrittenPath()),
        proto.getOriginalCounter() == 0
            ? null
            : WireTypes.toDot(proto.getOriginalReplicaId(), proto.getOriginalCounter()),
        proto.getKeptAuthor().isEmpty() ? null : decodeKeptSave(proto));
  }

  private static KeptSave decodeKeptSave(LineageProto proto) throws FormatException {
    return new KeptSave(
        proto.getKeptAuthor(),
        proto.getKeptTimeMillis(),
        proto.getSubstitutedCounter() == 0
            ? null
            : WireTypes.toDot(proto.getSubstitutedReplicaId(), proto.getSubstitutedCounter()),
        proto.getSubstitutedCounter() != 0 && proto.getIsChoice());
  }

  private static Change decodeChange(ItemProto proto, long rank, Lineage lineage)
      throws FormatException {
    ModifiedTimeProto time = proto.getModifiedTime();
    return switch (proto.getKindCase()) {
      case LOCATION -> decodeLocation(proto.getLocation(), rank);
      case MODIFIED_TIME ->
          new Change.Attribute(
              WireTypes.toDot(time.getVersionReplicaId(), time.getVersionCounter()),
              time.getModifiedNanos());
      default ->
          new Change.Save(ItemCodec.fromProto(proto), rank, 0, DotSet.EMPTY, List.of(), lineage);
    };
  }
}
