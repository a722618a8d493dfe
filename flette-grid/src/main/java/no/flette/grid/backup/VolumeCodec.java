package no.flette.grid.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Hash;
import no.flette.grid.coding.ChunkDecoder;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.coding.PackBuilder;
import no.flette.grid.coding.ReedSolomon;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.VolumeContents;
import no.flette.grid.proto.VolumeHeader;
import no.flette.platform.fs.FileHandle;

/** Encodes and decodes the volumes of a backup; see docs/formats/backup.md. Blocking. */
final class VolumeCodec {
  private static final int MAX_HEADER_BYTES = 1 << 16;
  private static final Envelope ENVELOPE = new Envelope("backup volume", 1, MAX_HEADER_BYTES);

  /** Encrypted chunks of one new pack, and their concatenated frames. */
  record Frames(List<ChunkRef> chunks, ByteString bytes) {}

  /** A volume's table of contents, and the file position of its first chunk. */
  record Table(VolumeContents contents, long dataPosition) {}

  private VolumeCodec() {}

  static int getFrameLength(ChunkRef chunk) {
    return ReedSolomon.FRAGMENT_COUNT * chunk.range().length();
  }

  static VolumeContents createSummary(VolumeContents contents) {
    return contents.toBuilder().clearChunks().setIsSummary(true).build();
  }

  static Frames encryptChunks(Map<Hash, byte[]> plaintexts, FolderKeys keys, RandomGenerator random)
      throws IOException {
    PackBuilder builder = new PackBuilder(random, keys);
    builder.reserveCapacity(
        plaintexts.size(), plaintexts.values().stream().mapToInt(bytes -> bytes.length).sum());
    List<ChunkRef> chunks = new ArrayList<>();
    plaintexts.forEach(
        (hash, bytes) -> chunks.add(builder.appendChunk(bytes, 0, bytes.length, hash)));
    return new Frames(
        chunks, UnsafeByteOperations.unsafeWrap(builder.buildPack().copyFrames(chunks)));
  }

  static byte[] encodeVolume(
      VolumeContents contents, ByteString frames, FolderKeys keys, RandomGenerator random)
      throws IOException {
    PackBuilder builder = new PackBuilder(random, keys);
    List<ChunkRef> chunks =
        builder.appendSplit(ChunkSalts.insertSalts(contents.toByteArray(), random));
    byte[] table = builder.buildPack().copyFrames(chunks);
    byte[] header =
        ENVELOPE.wrapMessage(
            VolumeHeader.newBuilder().addAllContents(WireTypes.toChunkProtos(chunks)).build());
    ByteBuffer volume =
        ByteBuffer.allocate(Integer.BYTES + header.length + table.length + frames.size());
    frames.copyTo(volume.putInt(header.length).put(header).put(table));
    return volume.array();
  }

  static Table readTable(FileHandle file, FolderKeys keys) throws IOException {
    int headerLength = ByteBuffer.wrap(readFully(file, 0, Integer.BYTES)).getInt();
    FormatException.checkRange("header length", headerLength, 1, MAX_HEADER_BYTES);
    VolumeHeader header =
        ENVELOPE.unwrapMessage(readFully(file, Integer.BYTES, headerLength), VolumeHeader.parser());
    long position = (long) Integer.BYTES + headerLength;
    ChunkDecoder decoder = new ChunkDecoder(keys);
    ByteArrayOutputStream salted = new ByteArrayOutputStream();
    for (ChunkRef chunk : WireTypes.fromChunkProtos(header.getContentsList())) {
      salted.writeBytes(readChunk(file, position, chunk, decoder));
      position += getFrameLength(chunk);
    }
    return new Table(
        VolumeContents.parseFrom(ChunkSalts.removeSalts(salted.toByteArray())), position);
  }

  /** Returns the verified plaintext of the frame at {@code position}. */
  static byte[] readChunk(FileHandle file, long position, ChunkRef chunk, ChunkDecoder decoder)
      throws IOException {
    FormatException.checkRange("share length", chunk.range().length(), 1, Content.MAX_CHUNK_BYTES);
    return decoder.decodeStripes(chunk, List.of(readFully(file, position, getFrameLength(chunk))));
  }

  private static byte[] readFully(FileHandle file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (file.readBytes(position, bytes, 0, length) < length) {
      throw new FormatException("the file ends before byte " + (position + length));
    }
    return bytes;
  }
}
