package no.flette.testkit.checker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Self-describing file contents: a header with an ID and a size determines every other byte. */
final class Contents {
  static final int HEADER_BYTES = 48;

  /** Files of at least this size share most of their bytes, so that saves reuse stored chunks. */
  static final int LARGE_FILE_BYTES = 2 << 20;

  private static final int UNIQUE_BLOCK_BYTES = 128 << 10;
  private static final String CORRUPT_PREFIX = "corrupt:";
  private static final Pattern HEADER = Pattern.compile("(\\S+) (\\d{1,9}) *\n");

  private Contents() {}

  static byte[] generateBytes(String id, int size) {
    byte[] bytes = new byte[size];
    SplittableRandom random = new SplittableRandom(id.hashCode());
    if (size < LARGE_FILE_BYTES) {
      random.nextBytes(bytes);
    } else {
      new SplittableRandom(0).nextBytes(bytes);
      byte[] block = new byte[UNIQUE_BLOCK_BYTES];
      random.nextBytes(block);
      System.arraycopy(block, 0, bytes, random.nextInt(size - block.length), block.length);
    }
    String fields = id + " " + size;
    String header = fields + " ".repeat(HEADER_BYTES - 1 - fields.length()) + "\n";
    System.arraycopy(header.getBytes(US_ASCII), 0, bytes, 0, HEADER_BYTES);
    return bytes;
  }

  /** Returns the ID of intact content, or else a description that satisfies {@link #isCorrupt}. */
  static String identifyBytes(byte[] bytes) {
    Matcher header =
        HEADER.matcher(new String(bytes, 0, Math.min(bytes.length, HEADER_BYTES), US_ASCII));
    if (bytes.length < HEADER_BYTES || !header.matches()) {
      return "%s %d bytes without a header".formatted(CORRUPT_PREFIX, bytes.length);
    }
    String id = header.group(1);
    return Integer.parseInt(header.group(2)) == bytes.length
            && Arrays.equals(bytes, generateBytes(id, bytes.length))
        ? id
        : "%s %d bytes that differ from %s".formatted(CORRUPT_PREFIX, bytes.length, id);
  }

  static String identifyFile(Path file) throws IOException {
    return identifyBytes(Files.readAllBytes(file));
  }

  static boolean isCorrupt(String id) {
    return id.startsWith(CORRUPT_PREFIX);
  }
}
