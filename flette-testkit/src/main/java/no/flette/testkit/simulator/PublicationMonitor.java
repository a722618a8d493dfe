package no.flette.testkit.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.ChunkRef;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.ModeCounts;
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
import no.flette.testkit.simulator.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/** Decrypts each segment when its commit is first sent, and submits its records to the oracle. */
final class PublicationMonitor implements SimulatedNetwork.FrameObserver {
  private record PreparedSegment(
      Workstation author, long sequence, Map<Integer, List<Share>> sharesByServer) {}

  private record PublishedMove(
      Workstation author,
      Dot versionDot,
      String path,
      boolean isGuarded,
      @Nullable FileId parent) {}

  private record StoredShare(SimulatedNode server, RangeProto range) {}

  private final RunContext context;
  private final Map<ByteString, PreparedSegment> preparedById = new HashMap<>();
  private final Set<ByteString> committedIds = new HashSet<>();
  private final Set<FileId> directoryIds = new HashSet<>();
  private final Map<FileId, ModeCounts> firstModesByDirectory = new HashMap<>();
  private final Set<FileId> fileIds = new HashSet<>();
  private final Map<PublishedMove, Long> sealSequencesByMove = new HashMap<>();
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
        Segment decoded = decodeSegment(segment, commit);
        context.wire.recordPaths(
            commit.getSegmentId(),
            decoded.records().stream().map(LogRecord::getWrittenPath).collect(Collectors.toSet()));
        checkSegment(segment, decoded);
      }
    }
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
    segment.records().stream()
        .sorted(Comparator.comparing(LogRecord::isDelete))
        .forEach(record -> checkRecord(prepared, record));
  }

  private void checkRecord(PreparedSegment segment, LogRecord record) {
    Workstation author = segment.author();
    String path = record.getWrittenPath();
    Item item = record.findItem();
    List<Integer> contentIds =
        switch (item) {
          case Item.File file -> context.contents.listMatchingIds(file.content());
          case Item.Symlink link ->
              List.of(
                  ContentRegistry.parseId(link.target(), ContentRegistry.SYMLINK_TARGET_PREFIX));
          case null, default -> List.of();
        };
    String kind = record.change().getClass().getSimpleName();
    context.world.traceMessage(
        "%s publishes %s %s %s".formatted(author.name, kind, path, contentIds));
    author.publishedSequences.put(path, context.history.advanceSequence());
    PublicationOracle oracle =
        new PublicationOracle(
            context.history,
            author.name,
            segment.sequence(),
            author.removedDirectories,
            author.selectQueuedActions(),
            author.inheritedWrites,
            context.ignoreActions::mayBeIgnored,
            author::mayBeUnselected);
    Chain directory = item instanceof Item.Directory ? record.chain() : record.chain().parent();
    for (; directory != null; directory = directory.parent()) {
      directoryIds.add(directory.getNode());
      firstModesByDirectory.putIfAbsent(directory.getNode(), directory.link().modes());
    }
    if (item != null && !(item instanceof Item.Directory)) {
      fileIds.add(record.getNode());
    }
    switch (record.change()) {
      case Change.Save _ when item instanceof Item.Directory -> oracle.checkDirectory(path, false);
      // Without inode numbers, a deleted and a new empty directory look like a rename.
      case Change.Keep _ when item instanceof Item.Directory ->
          oracle.checkDirectory(
              path,
              !(author.hasInodeNumbers() ? author.ambiguousDirectories : author.removedDirectories)
                  .contains(record.sourcePath()));
      case Change.Save save -> {
        publishedBytesByPath.merge(path, save.item().getFileSize(), Long::sum);
        oracle.checkEdit(path, contentIds);
      }
      case Change.Keep _ when record.sourcePath() == null -> oracle.checkChoice(path);
      case Change.Keep keep -> {
        PublishedMove move =
            new PublishedMove(
                author,
                keep.version().dot(),
                path,
                !keep.guard().isEmpty(),
                record.chain().getParentNode());
        Long previousSequence = sealSequencesByMove.put(move, segment.sequence());
        oracle.checkMove(
            path,
            contentIds,
            !keep.guard().isEmpty(),
            Objects.requireNonNullElse(previousSequence, 0L));
      }
      // Like the SAVE of an implied directory, this needs an action below the directory.
      case Change.Attribute _ when onlyRenewsAncestorNames(record) ->
          oracle.checkDirectory(path, false);
      case Change.Attribute _ -> oracle.checkAttribute(path);
      case Change.Remove remove
          when remove.isResolution() && !directoryIds.contains(record.getNode()) ->
          oracle.checkRejection(path);
      // A rebuild gives a replaced directory a node that no other record has.
      case Change.Remove _ -> oracle.checkDelete(path, !fileIds.contains(record.getNode()));
      // The only record that needs no user's action. No wait must cover it.
      case Change.Collect _ -> author.lastActionSequence = context.history.advanceSequence();
      case Change.Claim _ -> {}
      case Change.Location _ ->
          throw new Violation(
              Invariant.I10_USER_ACTION, author.name + " publishes a format 2 move at " + path);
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

  /** Returns whether {@code record} has its directory's earlier modes, below a renamed ancestor. */
  private boolean onlyRenewsAncestorNames(LogRecord record) {
    return record.chain().link().modes().equals(firstModesByDirectory.get(record.getNode()))
        && Stream.iterate(record.chain().parent(), Objects::nonNull, Chain::parent)
            .anyMatch(ancestor -> ancestor.link().moveCount() > 0);
  }
}
