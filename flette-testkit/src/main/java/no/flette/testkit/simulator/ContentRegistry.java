package no.flette.testkit.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import no.flette.core.Content;
import no.flette.core.Hash;

/** Creates contents that are unique within a run, and recognizes them byte for byte. */
final class ContentRegistry {
  static final int UNKNOWN = -1;
  static final String SYMLINK_TARGET_PREFIX = "target-";
  static final String EMPTY_DIRECTORY_PREFIX = "empty-";

  private static final int MIN_BYTES = 32;
  private static final byte[] NO_BYTES = {};

  private final RandomGenerator random;

  /** Indexed by content ID. ID 0 stands for a delete. */
  private final List<byte[]> contents = new ArrayList<>(List.of(NO_BYTES));

  ContentRegistry(RandomGenerator random) {
    this.random = random;
  }

  /** Returns an ID without bytes, for the target of a symbolic link or a directory's name. */
  int allocateId() {
    contents.add(NO_BYTES);
    return contents.size() - 1;
  }

  /** Creates a content that is, at random, compressible or not. */
  int createContent(int size) {
    byte[] bytes = new byte[Math.max(MIN_BYTES, size)];
    if (random.nextInt(4) != 0) {
      random.nextBytes(bytes);
    }
    return registerContent(bytes);
  }

  /** Creates a content that differs from {@code baseId} only in its first bytes. */
  int deriveContent(int baseId) {
    byte[] base = contents.get(baseId);
    return registerContent(Arrays.copyOf(base, Math.max(MIN_BYTES, base.length)));
  }

  /** Creates a content that starts with all bytes of {@code baseId}, and so with its ID. */
  int extendContent(int baseId) {
    byte[] base = contents.get(baseId);
    contents.add(
        ByteBuffer.allocate(base.length + MIN_BYTES).put(base).putInt(contents.size()).array());
    return contents.size() - 1;
  }

  byte[] getBytes(int contentId) {
    return contents.get(contentId);
  }

  int identifyBytes(byte[] bytes) {
    return IntStream.range(0, contents.size())
        .filter(id -> bytes.length > 0 && Arrays.equals(bytes, contents.get(id)))
        .findFirst()
        .orElse(UNKNOWN);
  }

  /** The hash of several chunks is no digest of the bytes, so those match by size alone. */
  List<Integer> listMatchingIds(Content published) {
    return IntStream.range(0, contents.size())
        .filter(id -> published.size() > 0 && contents.get(id).length == published.size())
        .filter(id ->
            published.size() > Content.MAX_CHUNK_BYTES
                || Hash.computeHash(contents.get(id)).equals(published.hash()))
        .boxed()
        .toList();
  }

  static int parseId(String text, String prefix) {
    return text.startsWith(prefix) ? Integer.parseInt(text.substring(prefix.length())) : UNKNOWN;
  }

  private int registerContent(byte[] bytes) {
    ByteBuffer.wrap(bytes).putInt(contents.size());
    contents.add(bytes);
    return contents.size() - 1;
  }
}
