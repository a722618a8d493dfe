package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.ArrayList;
import java.util.List;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.ModeCounts;
import no.flette.core.RecordId;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.grid.proto.ChainProto;
import no.flette.grid.proto.ChangeProto;
import no.flette.grid.proto.DotProto;
import no.flette.grid.proto.DotSetProto;
import no.flette.grid.proto.LiveRecordProto;
import no.flette.grid.proto.NodeProto;
import no.flette.grid.proto.RecordProto;

/** Decodes and validates the records of one segment or entry page. */
final class RecordDecoder {
  private final List<Chain> ancestors = new ArrayList<>();
  private List<RecordId> lastGuard = List.of();

  RecordDecoder(List<ChainProto> ancestorProtos) throws FormatException {
    for (ChainProto proto : ancestorProtos) {
      ancestors.add(decodeChain(proto));
    }
  }

  LogRecord decodeRecord(RecordProto proto, long previousMillis) throws FormatException {
    long timeMillis = previousMillis + proto.getTimeDeltaMillis();
    Chain chain = decodeChain(proto.getChain());
    DotSet survivors = decodeDots(proto.getSurvivors());
    String sourcePath =
        proto.getIsMovedFromHome() ? chain.getNode().homePath() : proto.getSourcePath();
    return new LogRecord(
        chain,
        decodeChange(proto.getChange(), chain.getNode(), timeMillis),
        timeMillis,
        !proto.getIgnoresContext(),
        survivors,
        decodeDots(proto.getExtraContext()),
        proto.hasColocated() ? decodeDots(proto.getColocated()) : survivors,
        decodeDots(proto.getPredecessors()),
        sourcePath.isEmpty() ? null : WireTypes.checkPath("source path", sourcePath));
  }

  LiveRecord decodeLiveRecord(LiveRecordProto proto, String homePath) throws FormatException {
    Dot dot = decodeDot(proto.getDot());
    Chain chain = decodeChain(proto.getChain());
    Change change = decodeChange(proto.getChange(), chain.getNode(), proto.getTimeMillis());
    if (!change.canBeLive()) {
      throw new FormatException("live record " + dot + " is a REMOVE or COLLECT");
    }
    if (!chain.getNode().homePath().equals(homePath)) {
      throw new FormatException("live record " + dot + " is not at its node's home path");
    }
    ServerSet holders = WireTypes.toServerSet(proto.getHolders());
    return new LiveRecord(dot, proto.getAuthor(), proto.getTimeMillis(), holders, chain, change);
  }

  private Chain decodeChain(ChainProto proto) throws FormatException {
    checkRange("parent number", proto.getParentNumber(), 0, ancestors.size());
    Chain parent = proto.getParentNumber() == 0 ? null : ancestors.get(proto.getParentNumber() - 1);
    String name = proto.getName();
    String path =
        WireTypes.checkPath("chain", parent == null ? name : parent.getPath() + "/" + name);
    if (name.indexOf('/') >= 0) {
      throw new FormatException("the name of a link contains '/'");
    }
    NodeProto nodeProto = proto.getNode();
    FileId node =
        nodeProto.getHomePath().isEmpty()
            ? new FileId(path, decodeNonce(nodeProto))
            : decodeNode(nodeProto);
    if (parent != null && parent.findPrefix(node) != null) {
      throw new FormatException("a chain has the same node twice");
    }
    ModeCounts modes =
        new ModeCounts(
            checkCount("executable count", proto.getExecutableCount()),
            checkCount("owner-only count", proto.getOwnerOnlyCount()),
            checkCount("read-only count", proto.getReadOnlyCount()));
    long moveCount = checkCount("move count", proto.getMoveCount());
    ModeCounts sharedModes = modes.equals(ModeCounts.ZERO) ? ModeCounts.ZERO : modes;
    List<FileId> sources =
        decodeNodes("source count", proto.getSourcesList(), Link.MAX_SOURCE_COUNT);
    return new Chain(
        parent, new Link(node, name, moveCount, proto.getMoveId(), sharedModes, sources));
  }

  private Change decodeChange(ChangeProto proto, FileId node, long timeMillis)
      throws FormatException {
    return switch (proto.getKindCase()) {
      case SAVE -> decodeSave(proto.getSave(), timeMillis);
      case KEEP -> decodeKeep(proto.getKeep(), node);
      case ATTRIBUTE -> decodeAttribute(proto.getAttribute());
      case REMOVE ->
          new Change.Remove(
              proto.getRemove().getIsResolution(),
              timeMillis + proto.getRemove().getRankDelta(),
              proto.getRemove().getIsRestore());
      case COLLECT -> new Change.Collect();
      case LOCATION ->
          LegacyCodec.decodeLocation(
              proto.getLocation().getMove(), timeMillis + proto.getLocation().getRankDelta());
      case CLAIM -> decodeClaim(proto.getClaim(), node);
      case KIND_NOT_SET -> throw new FormatException("change has no known kind");
    };
  }

  private static Change decodeSave(ChangeProto.Save proto, long timeMillis) throws FormatException {
    return new Change.Save(
        ItemCodec.fromProto(proto.getItem()),
        timeMillis + proto.getRankDelta(),
        checkCount("edit count", proto.getEditCount()),
        decodeDots(proto.getSpared()),
        decodeNodes("absorbed node count", proto.getAbsorbedList(), Version.MAX_ABSORBED_COUNT),
        proto.getOriginAuthor().isEmpty()
            ? null
            : new Change.Save.Origin(proto.getOriginAuthor(), proto.getOriginTimeMillis()),
        proto.hasLineage() ? LegacyCodec.decodeLineage(proto.getLineage()) : null);
  }

  private Change decodeKeep(ChangeProto.Keep proto, FileId node) throws FormatException {
    Version version =
        new Version(
            decodeDot(proto.getDot()),
            proto.getAuthor(),
            proto.getTimeMillis(),
            proto.getTimeMillis() + proto.getVersionRankDelta(),
            ItemCodec.fromProto(proto.getItem()),
            ServerSet.EMPTY,
            node,
            checkCount("edit count", proto.getEditCount()),
            decodeNodes("absorbed node count", proto.getAbsorbedList(), Version.MAX_ABSORBED_COUNT),
            proto.getResolver().isEmpty() ? null : proto.getResolver());
    List<FileId> peers = decodeNodes("peer count", proto.getPeersList(), Integer.MAX_VALUE);
    return new Change.Keep(
        version, List.copyOf(peers), decodeGuard(proto), decodeDots(proto.getRivals()));
  }

  private List<RecordId> decodeGuard(ChangeProto.Keep proto) throws FormatException {
    if (proto.getRepeatsGuard()) {
      if (lastGuard.isEmpty() || proto.getGuardCount() > 0) {
        throw new FormatException("repeats_guard requires an earlier guard, and none of its own");
      }
      return lastGuard;
    }
    if (proto.getGuardCount() == 0) {
      return List.of();
    }
    List<RecordId> guard = new ArrayList<>();
    for (ChangeProto.Keep.Guard id : proto.getGuardList()) {
      guard.add(new RecordId(decodeNode(id.getNode()), decodeDot(id.getDot())));
    }
    lastGuard = List.copyOf(guard);
    return lastGuard;
  }

  private static Change decodeAttribute(ChangeProto.Attribute proto) throws FormatException {
    return new Change.Attribute(
        proto.hasVersion() ? decodeDot(proto.getVersion()) : null, proto.getModifiedNanos());
  }

  private static Change decodeClaim(ChangeProto.Claim proto, FileId node) throws FormatException {
    if (!node.homePath().equals(Change.Claim.HOME_PATH)) {
      throw new FormatException("the home path of a CLAIM is not " + Change.Claim.HOME_PATH);
    }
    if (!Change.Claim.isValidNote(proto.getNote())) {
      throw new FormatException("the note of a CLAIM is too long or has a control character");
    }
    return new Change.Claim(
        decodeNode(proto.getFile()),
        WireTypes.checkPath("claim", proto.getPath()),
        proto.getExpiryMillis(),
        proto.getNote());
  }

  private static List<FileId> decodeNodes(String countName, List<NodeProto> protos, int maxCount)
      throws FormatException {
    checkRange(countName, protos.size(), 0, maxCount);
    FileId[] nodes = new FileId[protos.size()];
    for (int index = 0; index < nodes.length; index++) {
      nodes[index] = decodeNode(protos.get(index));
    }
    return List.of(nodes);
  }

  private static FileId decodeNode(NodeProto proto) throws FormatException {
    return new FileId(WireTypes.checkPath("home path", proto.getHomePath()), decodeNonce(proto));
  }

  private static Dot decodeNonce(NodeProto proto) throws FormatException {
    return new Dot(proto.getNonce(), checkCount("creation counter", proto.getCreationCounter()));
  }

  private static Dot decodeDot(DotProto proto) throws FormatException {
    return checkSealed(WireTypes.toDot(proto.getReplicaId(), proto.getCounter()));
  }

  private static DotSet decodeDots(DotSetProto proto) throws FormatException {
    DotSet dots = WireTypes.fromProto(proto);
    for (DotSet.Interval interval : dots.listIntervals()) {
      checkSealed(new Dot(interval.replicaId(), interval.last()));
    }
    return dots;
  }

  /** On the reader, a provisional dot would name one of its own queued operations. */
  private static Dot checkSealed(Dot dot) throws FormatException {
    if (dot.isProvisional()) {
      throw new FormatException("dot " + dot + " is provisional");
    }
    return dot;
  }

  private static long checkCount(String fieldName, long count) throws FormatException {
    return checkRange(fieldName, count, 0, WireTypes.MAX_COUNTER);
  }
}
