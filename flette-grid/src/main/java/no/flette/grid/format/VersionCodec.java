package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.List;
import java.util.Optional;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.KeptSave;
import no.flette.core.Lineage;
import no.flette.core.PackRange;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.core.Version;
import no.flette.grid.proto.FileItemProto;
import no.flette.grid.proto.ItemProto;
import no.flette.grid.proto.LineageProto;
import no.flette.grid.proto.LocationProto;
import no.flette.grid.proto.ModifiedTimeProto;
import no.flette.grid.proto.VersionProto;

/** Converts versions and items to and from protobuf. Conversions from protobuf validate. */
public final class VersionCodec {
  public static final int MAX_SYMLINK_TARGET_BYTES = PathKeys.MAX_PATH_BYTES;

  private static final long MAX_FILE_BYTES =
      (long) ManifestCodec.MAX_CHUNK_COUNT * Content.MAX_CHUNK_BYTES;

  private VersionCodec() {}

  public static VersionProto toProto(Version version) {
    VersionProto.Builder proto =
        VersionProto.newBuilder()
            .setReplicaId(version.dot().replicaId())
            .setCounter(version.dot().counter())
            .setAuthor(version.author())
            .setTimeMillis(version.timeMillis())
            .setRankDelta(version.rank() - version.timeMillis())
            .setItem(toProto(version.item()))
            .setHolders(WireTypes.toProto(version.holders()));
    if (!version.lineage().equals(Lineage.NONE)) {
      proto.setLineage(toProto(version.lineage()));
    }
    return proto.build();
  }

  static LineageProto toProto(Lineage lineage) {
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

  public static ItemProto toProto(Item item) {
    ItemProto.Builder proto =
        ItemProto.newBuilder().setIsOwnerOnly(item.permissions().isOwnerOnly());
    switch (item) {
      case Item.File file -> proto.setFile(encodeFile(file));
      case Item.Directory _ -> proto.setDirectory(true);
      case Item.Symlink symlink -> proto.setSymlinkTarget(symlink.target());
      case Item.Location location ->
          proto.setLocation(
              LocationProto.newBuilder()
                  .setSourcePath(location.sourcePath())
                  .setRenameCount(location.renameCount())
                  .setDepth(location.depth())
                  .setShownDots(WireTypes.toProto(location.shownDots())));
      case Item.ModifiedTime time ->
          proto.setModifiedTime(
              ModifiedTimeProto.newBuilder()
                  .setVersionReplicaId(time.versionDot().replicaId())
                  .setVersionCounter(time.versionDot().counter())
                  .setModifiedNanos(time.modifiedNanos()));
    }
    return proto.build();
  }

  public static Version fromProto(VersionProto proto) throws FormatException {
    return new Version(
        WireTypes.toDot(proto.getReplicaId(), proto.getCounter()),
        proto.getAuthor(),
        proto.getTimeMillis(),
        proto.getTimeMillis() + proto.getRankDelta(),
        fromProto(proto.getItem()),
        WireTypes.toServerSet(proto.getHolders()),
        fromProto(proto.getLineage()),
        null);
  }

  static Lineage fromProto(LineageProto proto) throws FormatException {
    return Lineage.of(
        proto.getCreationCounter() == 0
            ? null
            : WireTypes.toDot(proto.getCreationReplicaId(), proto.getCreationCounter()),
        proto.getWrittenPath().isEmpty() ? null : checkPath("written path", proto.getWrittenPath()),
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

  public static Item fromProto(ItemProto proto) throws FormatException {
    return switch (proto.getKindCase()) {
      case FILE ->
          new Item.File(
              decodeContent(proto.getFile()),
              proto.getFile().getModifiedNanos(),
              Permissions.of(
                  proto.getFile().getIsExecutable(),
                  proto.getIsOwnerOnly(),
                  proto.getFile().getIsReadOnly()));
      case DIRECTORY -> new Item.Directory(Permissions.of(false, proto.getIsOwnerOnly(), false));
      case SYMLINK_TARGET -> decodeSymlink(proto);
      case LOCATION -> decodeLocation(proto.getLocation());
      case MODIFIED_TIME ->
          new Item.ModifiedTime(
              WireTypes.toDot(
                  proto.getModifiedTime().getVersionReplicaId(),
                  proto.getModifiedTime().getVersionCounter()),
              proto.getModifiedTime().getModifiedNanos());
      case KIND_NOT_SET -> throw new FormatException("item has no known kind");
    };
  }

  private static FileItemProto encodeFile(Item.File file) {
    Content content = file.content();
    FileItemProto.Builder proto =
        FileItemProto.newBuilder()
            .setModifiedNanos(file.modifiedNanos())
            .setIsExecutable(file.permissions().isExecutable())
            .setIsReadOnly(file.permissions().isReadOnly());
    content.chunks().forEach(chunk -> proto.addChunks(WireTypes.toProto(chunk)));
    content.manifestRanges().forEach(range -> proto.addManifestRanges(WireTypes.toProto(range)));
    if (!canDeriveSizeAndHash(content.chunks(), content.manifestRanges())
        || !content.equals(deriveContent(content.chunks()))) {
      proto.setSize(content.size()).setHash(WireTypes.toProto(content.hash()));
    }
    return proto.build();
  }

  private static Content decodeContent(FileItemProto proto) throws FormatException {
    List<ChunkRef> chunks = WireTypes.fromChunkProtos(proto.getChunksList());
    List<PackRange> manifestRanges = WireTypes.fromRangeProtos(proto.getManifestRangesList());
    if (proto.getHash().isEmpty()
        && proto.getSize() == 0
        && canDeriveSizeAndHash(chunks, manifestRanges)) {
      return deriveContent(chunks);
    }
    long chunkBytes = chunks.stream().mapToLong(ChunkRef::size).sum();
    if (manifestRanges.isEmpty()) {
      checkRange("file size", proto.getSize(), chunkBytes, chunkBytes);
    } else {
      checkRange("file size", proto.getSize(), Content.MAX_CHUNK_BYTES + 1, MAX_FILE_BYTES);
      checkRange("manifest size", chunkBytes, 1, ManifestCodec.MAX_ENCODED_BYTES);
    }
    return new Content(proto.getSize(), WireTypes.toHash(proto.getHash()), chunks, manifestRanges);
  }

  private static boolean canDeriveSizeAndHash(
      List<ChunkRef> chunks, List<PackRange> manifestRanges) {
    return chunks.size() <= 1 && manifestRanges.isEmpty();
  }

  private static Content deriveContent(List<ChunkRef> chunks) {
    return chunks.isEmpty()
        ? Content.EMPTY
        : new Content(chunks.getFirst().size(), chunks.getFirst().hash(), chunks, List.of());
  }

  private static Item decodeSymlink(ItemProto proto) throws FormatException {
    int targetBytes = proto.getSymlinkTargetBytes().size();
    checkRange("symlink target length in bytes", targetBytes, 1, MAX_SYMLINK_TARGET_BYTES);
    if (proto.getSymlinkTarget().indexOf('\0') >= 0) {
      throw new FormatException("symlink target contains a NUL character");
    }
    return new Item.Symlink(proto.getSymlinkTarget());
  }

  private static Item decodeLocation(LocationProto proto) throws FormatException {
    checkRange("rename count", proto.getRenameCount(), 0, Integer.MAX_VALUE);
    checkRange("location depth", proto.getDepth(), 0, PathKeys.MAX_DEPTH);
    return new Item.Location(
        checkPath("source path", proto.getSourcePath()),
        proto.getRenameCount(),
        proto.getDepth(),
        WireTypes.fromProto(proto.getShownDots()));
  }

  private static String checkPath(String fieldName, String path) throws FormatException {
    Optional<String> problem = PathKeys.findProblem(path);
    if (problem.isPresent()) {
      throw new FormatException(fieldName + ": " + problem.get());
    }
    return path;
  }
}
