package no.flette.testkit.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.LogRecord;
import no.flette.core.PackRange;
import no.flette.core.Segment;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.ShareSlice;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Commit;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.RangeProto;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Share;
import no.flette.grid.trust.Membership;
import no.flette.simulation.SimulatedNetwork;
import no.flette.simulation.SimulatedNode;

/** Decrypts each segment when its commit is first sent, and submits its records to the oracle. */
final class PublicationMonitor implements SimulatedNetwork.FrameObserver {
  private record PreparedSegment(
      Workstation author, long sequence, Map<Integer, List<Share>> sharesByServer) {}

  private record PublishedMove(Workstation author, FileId fileId, String path) {}

  /** A version that repeats another, which {@code holder} has not withdrawn. */
  private record Substitute(Workstation holder, FileId fileId, PublishedVersion version) {}

  private record PublishedVersion(String deviceName, Dot dot, DotSet contextDots) {
    boolean isConcurrentWith(PublishedVersion other) {
      return !contextDots.containsDot(other.dot) && !other.contextDots.containsDot(dot);
    }
  }

  private record StoredShare(SimulatedNode server, RangeProto range) {}

  private final RunContext context;
  private final Map<ByteString, PreparedSegment> preparedById = new HashMap<>();
  private final Set<ByteString> committedIds = new HashSet<>();
  private final Set<FileId> directoryIds = new HashSet<>();
  private final Map<PublishedMove, Long> sealSequencesByMove = new HashMap<>();
  private final Set<Substitute> substitutes = new HashSet<>();
  private final Map<FileId, List<PublishedVersion>> editsByFile = new HashMap<>();
  private final Set<StoredShare> storedShares = new HashSet<>();
  private final Map<String, Long> publishedBytesByPath = new HashMap<>();
  private final Map<Integer, FolderKeys> keysByEpoch = new HashMap<>();
  private long storedBytes;

  PublicationMonitor(RunContext context) {
    this.context = context;
  }

  @Override
  public void beforeSend(
      SimulatedNode sender, SimulatedNode receiver, int connectionId, MessageLite message) {
    for (Workstation workstation : context.workstations) {
      if (workstation.device.getNode().equals(sender)) {
        RunContext.runAction(
            () -> observeRequest(workstation, receiver, ((Frame) message).getRequest()));
      }
    }
  }

  /** Returns the size of the distinct shares that devices have sent. */
  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the total size of the versions that were published at {@code path}. */
  long getPublishedBytes(String path) {
    return publishedBytesByPath.getOrDefault(path, 0L);
  }

  private void observeRequest(Workstation sender, SimulatedNode server, Request request)
      throws IOException {
    countShares(server, request.getPutShares().getSharesList());
    if (request.hasPrepare()) {
      List<Share> shares = request.getPrepare().getSharesList();
      countShares(server, shares);
      preparedById
          .computeIfAbsent(
              WireTypes.toProto(Hash.computeHash(request.getPrepare().getHeader().toByteArray())),
              _ -> new PreparedSegment(sender, context.history.advanceSequence(), new TreeMap<>()))
          .sharesByServer()
          .putIfAbsent(Integer.parseInt(server.getName().substring(1)), shares);
    } else if (request.hasPutCommit()) {
      Commit commit = Commit.parseFrom(request.getPutCommit().getCommit().getPayload());
      PreparedSegment segment = preparedById.get(commit.getSegmentId());
      if (segment != null && committedIds.add(commit.getSegmentId())) {
        checkSegment(segment, decodeSegment(segment, commit));
      }
    }
  }

  /** A wait need not cover what a device publishes in reaction to a later merge. */
  private void recordReaction(Workstation author) {
    author.lastActionSequence = context.history.advanceSequence();
  }

  private void countShares(SimulatedNode server, List<Share> shares) {
    for (Share share : shares) {
      if (storedShares.add(new StoredShare(server, share.getRange()))) {
        storedBytes += share.getData().size();
      }
    }
  }

  /** A segment is atomic, so its deletes are judged after its other records. */
  private void checkSegment(PreparedSegment prepared, Segment segment) {
    for (boolean isDelete : List.of(false, true)) {
      for (int index = 0; index < segment.records().size(); index++) {
        LogRecord record = segment.records().get(index);
        if (record.isCollection()) {
          recordReaction(prepared.author());
        } else if (record.isDelete() == isDelete) {
          FileId fileId = record.lineage().getFileId(record.path(), segment.getDot(index));
          checkRecord(prepared, record, fileId);
          recordVersion(
              record,
              fileId,
              new PublishedVersion(
                  prepared.author().device.getDeviceName(),
                  segment.getDot(index),
                  segment.context()));
        }
      }
    }
  }

  private void recordVersion(LogRecord record, FileId fileId, PublishedVersion version) {
    KeptSave kept = record.lineage().keptSave();
    if (!record.isDelete()
        && (record.lineage().originalDot() != null
            || (kept != null && kept.replacedDot() != null))) {
      context.workstations.forEach(
          holder -> substitutes.add(new Substitute(holder, fileId, version)));
    } else if (kept == null
        && (record.item() instanceof Item.File || record.item() instanceof Item.Symlink)) {
      editsByFile.computeIfAbsent(fileId, _ -> new ArrayList<>()).add(version);
    }
  }

  /**
   * Returns whether {@code delete} keeps another version in place of a substitute. After a
   * concurrent edit, the authors of both versions do that by themselves, once each.
   */
  private boolean tryWithdrawSubstitute(Workstation author, LogRecord delete, FileId fileId) {
    String deviceName = author.device.getDeviceName();
    return delete.lineage().keptSave() != null
        && substitutes.removeIf(substitute ->
            substitute.holder().equals(author)
                && substitute.fileId().equals(fileId)
                && !delete.survivors().containsDot(substitute.version().dot())
                && editsByFile.getOrDefault(fileId, List.of()).stream()
                    .filter(substitute.version()::isConcurrentWith)
                    .anyMatch(edit ->
                        deviceName.equals(edit.deviceName())
                            || deviceName.equals(substitute.version().deviceName())));
  }

  private void checkRecord(PreparedSegment segment, LogRecord record, FileId fileId) {
    Workstation author = segment.author();
    String path = record.getWrittenPath();
    Item item = record.item();
    List<Integer> contentIds =
        switch (item) {
          case Item.File file -> context.contents.listMatchingIds(file.content());
          case Item.Symlink link ->
              List.of(
                  ContentRegistry.parseId(link.target(), ContentRegistry.SYMLINK_TARGET_PREFIX));
          case null, default -> List.of();
        };
    String kind = item == null ? "Delete" : item.getClass().getSimpleName();
    context.world.traceMessage(
        "%s publishes %s %s %s".formatted(author.name, kind, path, contentIds));
    author.publishedSequences.put(path, context.history.advanceSequence());
    publishedBytesByPath.merge(path, item == null ? 0 : item.getFileSize(), Long::sum);
    PublicationOracle oracle =
        new PublicationOracle(
            context.history,
            author.name,
            segment.sequence(),
            author.removedDirectories,
            author.inheritedWrites,
            context.ignoreActions::mayBeIgnored,
            author::mayBeUnselected);
    if (switch (item) {
      case Item.Location move -> move.shownDots().isEmpty();
      case Item.Directory _ -> record.lineage().writtenPath() != null;
      case null, default -> record.lineage().originalDot() != null;
    }) {
      recordReaction(author);
    }
    if (item == null && tryWithdrawSubstitute(author, record, fileId)) {
      recordReaction(author);
    } else if (item == null) {
      oracle.checkDelete(path, directoryIds.contains(fileId));
    } else if (item instanceof Item.Directory) {
      directoryIds.add(fileId);
    } else if (item instanceof Item.Location move
        && !move.shownDots().isEmpty()
        && !directoryIds.contains(fileId)) {
      Long previousSequence =
          sealSequencesByMove.put(new PublishedMove(author, fileId, path), segment.sequence());
      oracle.checkMove(path, move.depth(), Objects.requireNonNullElse(previousSequence, 0L));
    } else if (item instanceof Item.File || item instanceof Item.Symlink) {
      if (record.lineage().originalDot() == null) {
        oracle.checkEdit(path, contentIds);
      } else {
        oracle.checkRepublication(path, contentIds);
      }
    }
  }

  /** A run's segments are small: each is one chunk, and has no base vector. */
  private Segment decodeSegment(PreparedSegment segment, Commit commit) throws IOException {
    ChunkRef body = WireTypes.fromProto(commit.getBody(0));
    List<ShareSlice> slices = new ArrayList<>();
    for (Map.Entry<Integer, List<Share>> server : segment.sharesByServer().entrySet()) {
      for (Share share : server.getValue()) {
        PackRange range = WireTypes.fromProto(share.getRange());
        if (range.packId().equals(body.range().packId())) {
          int offset = body.range().offset() - range.offset();
          slices.add(new ShareSlice(server.getKey(), share.getData().toByteArray(), offset));
        }
      }
    }
    FolderKeys keys = keysByEpoch.computeIfAbsent(body.keyEpoch(), _ -> loadKeys());
    byte[] plaintext = new ChunkDecoder(keys).decodeChunk(body, slices.subList(0, 3));
    SegmentCodec.Parsed parsed = SegmentCodec.parseSegment(ChunkSalts.removeSalts(plaintext));
    return SegmentCodec.decodeSegment(parsed, DotSet.EMPTY).additions();
  }

  /** The faults never restrict the spare device, and a script restricts only one device. */
  private FolderKeys loadKeys() {
    Membership membership = context.cluster.getLatestMembership();
    return context.cluster.getDevices().stream()
        .flatMap(device -> membership.listFolders(device.getIdentity()).stream())
        .findFirst()
        .orElseThrow()
        .keys();
  }
}
