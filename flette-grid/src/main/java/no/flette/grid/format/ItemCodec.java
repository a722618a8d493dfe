package no.flette.grid.format;

import static no.flette.grid.format.FormatException.checkRange;

import java.util.List;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.PackRange;
import no.flette.core.PathKeys;
import no.flette.core.Permissions;
import no.flette.grid.proto.FileItemProto;
import no.flette.grid.proto.ItemProto;

/** Converts items to and from protobuf. Conversions from protobuf validate. */
public final class ItemCodec {
  public static final int MAX_SYMLINK_TARGET_BYTES = PathKeys.MAX_PATH_BYTES;

  private static final long MAX_FILE_BYTES =
      (long) ManifestCodec.MAX_CHUNK_COUNT * Content.MAX_CHUNK_BYTES;

  private ItemCodec() {}

  public static ItemProto toProto(Item item) {
    ItemProto.Builder proto =
        ItemProto.newBuilder().setIsOwnerOnly(item.permissions().isOwnerOnly());
    switch (item) {
      case Item.File file -> proto.setFile(encodeFile(file));
      case Item.Directory _ -> proto.setDirectory(true);
      case Item.Symlink symlink -> proto.setSymlinkTarget(symlink.target());
    }
    return proto.build();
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
      case LOCATION, MODIFIED_TIME, KIND_NOT_SET ->
          throw new FormatException("item has no known kind");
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
}
