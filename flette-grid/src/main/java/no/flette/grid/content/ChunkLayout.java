package no.flette.grid.content;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import no.flette.core.ChunkRef;
import no.flette.core.Content;
import no.flette.core.Item;
import no.flette.core.Version;
import no.flette.grid.coding.ContentHasher;

/** Pure functions on the chunk lists of files. */
public final class ChunkLayout {
  /** A chunk and the position of its plaintext in a file. */
  record Extent(long position, ChunkRef chunk) {
    int getSize() {
      return chunk.size();
    }

    long getEnd() {
      return position + chunk.size();
    }
  }

  private ChunkLayout() {}

  static Content getContent(Version version) {
    if (version.item() instanceof Item.File file) {
      return file.content();
    }
    throw new IllegalArgumentException("version " + version.dot() + " is not a file");
  }

  /** Returns the total plaintext size of {@code chunks}, and throws if a size is invalid. */
  static long sumSizes(List<ChunkRef> chunks) throws IOException {
    long totalSize = 0;
    for (ChunkRef chunk : chunks) {
      if (chunk.size() < 1 || chunk.size() > Content.MAX_CHUNK_BYTES) {
        throw new IOException("invalid chunk size " + chunk.size());
      }
      totalSize += chunk.size();
    }
    return totalSize;
  }

  /** Throws unless the concatenation of {@code chunks} has the size and hash of {@code content}. */
  static void verifyChunks(Content content, List<ChunkRef> chunks) throws IOException {
    if (sumSizes(chunks) != content.size()
        || !ContentHasher.combineHashes(chunks.stream().map(ChunkRef::hash).toList())
            .equals(content.hash())) {
      throw new IOException("the chunk list does not match the size and hash of " + content.hash());
    }
  }

  static List<Extent> listExtents(List<ChunkRef> chunks) {
    List<Extent> extents = new ArrayList<>(chunks.size());
    long position = 0;
    for (ChunkRef chunk : chunks) {
      extents.add(new Extent(position, chunk));
      position += chunk.size();
    }
    return extents;
  }

  /** Consecutive elements whose plaintext totals {@code size} bytes. */
  public record Group<T>(List<T> elements, int size) {}

  /** Each group has one element, or at most {@code maxSize} bytes. */
  public static <T> List<Group<T>> groupElements(
      List<T> elements, ToIntFunction<T> getSize, int maxSize) {
    List<Group<T>> groups = new ArrayList<>();
    for (int start = 0, end = 0; start < elements.size(); start = end) {
      int size = 0;
      do {
        size += getSize.applyAsInt(elements.get(end++));
      } while (end < elements.size() && size + getSize.applyAsInt(elements.get(end)) <= maxSize);
      groups.add(new Group<>(elements.subList(start, end), size));
    }
    return groups;
  }
}
