package no.flette.grid.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.RecordId;
import no.flette.core.Version;
import no.flette.grid.proto.ChainProto;
import no.flette.grid.proto.ChangeProto;
import no.flette.grid.proto.DotProto;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.LiveRecordProto;
import no.flette.grid.proto.NodeProto;
import no.flette.grid.proto.RecordProto;
import org.jspecify.annotations.Nullable;

/** Encodes the records of one segment or entry page, which share their ancestors' chains. */
final class RecordEncoder {
  private record Ancestor(int number, String path) {}

  private static final Ancestor ROOT = new Ancestor(0, "");

  private final Map<Chain, Ancestor> ancestorsByChain = new HashMap<>();
  private final List<ChainProto> ancestors = new ArrayList<>();
  private List<RecordId> lastGuard = List.of();

  /** Returns the chains that the records so far refer to. */
  List<ChainProto> listAncestors() {
    return ancestors;
  }

  RecordProto encodeRecord(LogRecord record, long previousMillis) {
    RecordProto.Builder proto =
        RecordProto.newBuilder()
            .setChain(encodeChain(record.chain()))
            .setChange(encodeChange(record.change(), record.timeMillis()))
            .setTimeDeltaMillis(record.timeMillis() - previousMillis)
            .setIgnoresContext(!record.usesContext());
    if (record.getHomePath().equals(record.sourcePath())) {
      proto.setIsMovedFromHome(true);
    } else if (record.sourcePath() != null) {
      proto.setSourcePath(record.sourcePath());
    }
    setDots(proto::setSurvivors, record.survivors());
    setDots(proto::setExtraContext, record.extraContext());
    setDots(proto::setPredecessors, record.predecessors());
    if (!record.colocated().equals(record.survivors())) {
      proto.setColocated(WireTypes.toProto(record.colocated()));
    }
    return proto.build();
  }

  LiveRecordProto encodeLiveRecord(LiveRecord record) {
    return LiveRecordProto.newBuilder()
        .setDot(encodeDot(record.dot()))
        .setAuthor(record.author())
        .setTimeMillis(record.timeMillis())
        .setHolders(WireTypes.toProto(record.holders()))
        .setChain(encodeChain(record.chain()))
        .setChange(encodeChange(record.change(), record.timeMillis()))
        .build();
  }

  private ChainProto encodeChain(Chain chain) {
    Ancestor parent = addAncestor(chain.parent());
    Link link = chain.link();
    NodeProto.Builder node = encodeNode(link.node());
    if (link.node().homePath().equals(PathKeys.joinPath(parent.path(), link.name()))) {
      node.clearHomePath();
    }
    return ChainProto.newBuilder()
        .setParentNumber(parent.number())
        .setName(link.name())
        .setNode(node)
        .setMoveCount(link.moveCount())
        .setMoveId(link.moveId())
        .setExecutableCount(link.modes().executableCount())
        .setOwnerOnlyCount(link.modes().ownerOnlyCount())
        .setReadOnlyCount(link.modes().readOnlyCount())
        .addAllSources(encodeNodes(link.sources()))
        .build();
  }

  private Ancestor addAncestor(@Nullable Chain chain) {
    if (chain == null) {
      return ROOT;
    }
    Ancestor ancestor = ancestorsByChain.get(chain);
    if (ancestor == null) {
      ancestors.add(encodeChain(chain));
      ancestor = new Ancestor(ancestors.size(), chain.getPath());
      ancestorsByChain.put(chain, ancestor);
    }
    return ancestor;
  }

  private ChangeProto.Builder encodeChange(Change change, long timeMillis) {
    ChangeProto.Builder proto = ChangeProto.newBuilder();
    return switch (change) {
      case Change.Save save -> proto.setSave(encodeSave(save, timeMillis));
      case Change.Keep keep -> proto.setKeep(encodeKeep(keep));
      case Change.Attribute attribute -> proto.setAttribute(encodeAttribute(attribute));
      case Change.Remove remove ->
          proto.setRemove(
              ChangeProto.Remove.newBuilder()
                  .setIsResolution(remove.isResolution())
                  .setIsRestore(remove.isRestore())
                  .setRankDelta(remove.rank() - timeMillis));
      case Change.Collect _ -> proto.setCollect(true);
      case Change.Claim claim ->
          proto.setClaim(
              ChangeProto.Claim.newBuilder()
                  .setFile(encodeNode(claim.file()))
                  .setPath(claim.path())
                  .setExpiryMillis(claim.expiryMillis())
                  .setNote(claim.note()));
      case Change.Location location ->
          proto.setLocation(
              ChangeProto.Location.newBuilder()
                  .setMove(LegacyCodec.encodeLocation(location))
                  .setRankDelta(location.rank() - timeMillis));
    };
  }

  private static ChangeProto.Save.Builder encodeSave(Change.Save save, long timeMillis) {
    ChangeProto.Save.Builder proto =
        ChangeProto.Save.newBuilder()
            .setItem(ItemCodec.toProto(save.item()))
            .setRankDelta(save.rank() - timeMillis)
            .setEditCount(save.editCount())
            .addAllAbsorbed(encodeNodes(save.absorbed()));
    setDots(proto::setSpared, save.spared());
    if (save.origin() != null) {
      proto.setOriginAuthor(save.origin().author()).setOriginTimeMillis(save.origin().timeMillis());
    }
    if (save.lineage() != null) {
      proto.setLineage(LegacyCodec.encodeLineage(save.lineage()));
    }
    return proto;
  }

  private ChangeProto.Keep.Builder encodeKeep(Change.Keep keep) {
    Version version = keep.version();
    ChangeProto.Keep.Builder proto =
        ChangeProto.Keep.newBuilder()
            .setDot(encodeDot(version.dot()))
            .setAuthor(version.author())
            .setTimeMillis(version.timeMillis())
            .setVersionRankDelta(version.rank() - version.timeMillis())
            .setItem(ItemCodec.toProto(version.item()))
            .setEditCount(version.editCount())
            .addAllAbsorbed(encodeNodes(version.absorbed()))
            .setResolver(Objects.requireNonNullElse(version.resolver(), ""))
            .addAllPeers(encodeNodes(keep.peers()));
    setDots(proto::setRivals, keep.rivals());
    if (keep.guard().isEmpty() || keep.guard().equals(lastGuard)) {
      return proto.setRepeatsGuard(!keep.guard().isEmpty());
    }
    lastGuard = keep.guard();
    for (RecordId guard : keep.guard()) {
      proto.addGuard(
          ChangeProto.Keep.Guard.newBuilder()
              .setNode(encodeNode(guard.node()))
              .setDot(encodeDot(guard.dot())));
    }
    return proto;
  }

  private static ChangeProto.Attribute.Builder encodeAttribute(Change.Attribute attribute) {
    ChangeProto.Attribute.Builder proto =
        ChangeProto.Attribute.newBuilder().setModifiedNanos(attribute.modifiedNanos());
    Dot versionDot = attribute.versionDot();
    return versionDot == null ? proto : proto.setVersion(encodeDot(versionDot));
  }

  private static List<NodeProto> encodeNodes(List<FileId> nodes) {
    return nodes.isEmpty()
        ? List.of()
        : nodes.stream().map(node -> encodeNode(node).build()).toList();
  }

  private static NodeProto.Builder encodeNode(FileId node) {
    return NodeProto.newBuilder()
        .setHomePath(node.homePath())
        .setNonce(node.nonce().replicaId())
        .setCreationCounter(node.nonce().counter());
  }

  private static DotProto.Builder encodeDot(Dot dot) {
    return DotProto.newBuilder().setReplicaId(dot.replicaId()).setCounter(dot.counter());
  }

  private static void setDots(Consumer<DotSetProto> setter, DotSet dots) {
    if (!dots.isEmpty()) {
      setter.accept(WireTypes.toProto(dots));
    }
  }
}
