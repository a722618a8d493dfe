package no.flette.core;

import java.util.ArrayList;
import java.util.List;

/**
 * The stored bytes of a file.
 *
 * @param hash a function of the bytes alone, so equal files have equal hashes
 * @param chunks the file's chunks in order or, if {@code manifestRanges} is not empty, the chunks
 *     of a manifest that lists them
 * @param manifestRanges the coalesced ranges of the chunks that the manifest lists
 */
public record Content(long size, Hash hash, List<ChunkRef> chunks, List<PackRange> manifestRanges) {
  /** A file of at most this size is one chunk, and its hash is the digest of its bytes. */
  public static final int MAX_CHUNK_BYTES = 1 << 20;

  public static final Content EMPTY =
      new Content(0, Hash.computeHash(new byte[0]), List.of(), List.of());

  /** Returns every range that a server must hold to serve this content. */
  public List<PackRange> listRanges() {
    List<PackRange> ranges = new ArrayList<>(chunks.size() + manifestRanges.size());
    chunks.forEach(chunk -> ranges.add(chunk.range()));
    ranges.addAll(manifestRanges);
    return ranges;
  }
}
