package no.flette.testkit.checker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.testkit.process.TestFiles;

/** Self-describing file contents: a header with an ID and a size determines every other byte. */
final class Contents {
  static final int HEADER_BYTES = 48;

  /** Files of at least this size share most of their bytes, so that saves reuse stored chunks. */
  static final int LARGE_FILE_BYTES = 2 << 20;

  /** From this size on, the unique block is half of the file, and spans many chunks. */
  static final int HUGE_FILE_BYTES = 6 << 20;

  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final int MEDIAN_REAL_BYTES = 220_000;
  private static final double REAL_SIZE_SIGMA = 2;
  private static final int UNIQUE_BLOCK_BYTES = 128 << 10;
  private static final String CORRUPT_PREFIX = "corrupt:";
  private static final Pattern HEADER = Pattern.compile("(\\S+) (\\d{1,9}) *\n");

  private Contents() {}

  /** Draws the size of a drawing. About 13% are large, and 5% huge. */
  static int drawRealSize(SplittableRandom random) {
    return HEADER_BYTES
        + TestFiles.drawLogNormalSize(random, MEDIAN_REAL_BYTES, REAL_SIZE_SIGMA, MAX_FILE_BYTES);
  }

  static byte[] generateBytes(String id, int size) {
    byte[] bytes = new byte[size];
    SplittableRandom random = new SplittableRandom(id.hashCode());
    if (size < LARGE_FILE_BYTES) {
      random.nextBytes(bytes);
    } else {
      new SplittableRandom(0).nextBytes(bytes);
      byte[] block = new byte[size < HUGE_FILE_BYTES ? UNIQUE_BLOCK_BYTES : size / 2];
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
