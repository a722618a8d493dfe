package no.flette.grid.content;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import no.flette.core.ChunkRef;
import no.flette.core.Hash;
import no.flette.grid.coding.ContentHasher;
import no.flette.grid.content.ChunkLayout.Extent;
import no.flette.platform.fs.FileHandle;

/** The positions at which a local file is expected to have chunks. Blocking and thread-safe. */
record LocalChunks(FileHandle file, Map<Hash, Long> positionsByHash) {
  static LocalChunks of(FileHandle file, List<ChunkRef> chunks) {
    Map<Hash, Long> positions = new HashMap<>();
    ChunkLayout.listExtents(chunks)
        .forEach(extent -> positions.putIfAbsent(extent.chunk().hash(), extent.position()));
    return new LocalChunks(file, positions);
  }

  static LocalChunks scanFile(FileHandle file) throws IOException {
    Map<Hash, Long> positions = new HashMap<>();
    ContentHasher.hashChunks(file, 0, file.getStat().size(), positions::putIfAbsent);
    return new LocalChunks(file, positions);
  }

  /** Returns whether {@code buffer} now starts with the verified plaintext of {@code chunk}. */
  boolean tryRead(ChunkRef chunk, byte[] buffer) {
    Long position = positionsByHash.get(chunk.hash());
    return position != null && tryRead(file, new Extent(position, chunk), buffer);
  }

  static boolean tryRead(FileHandle file, Extent extent, byte[] buffer) {
    try {
      return file.readBytes(extent.position(), buffer, 0, extent.getSize()) == extent.getSize()
          && Hash.computeHash(buffer, 0, extent.getSize()).equals(extent.chunk().hash());
    } catch (IOException e) {
      return false; // The grid has the chunk too.
    }
  }
}
