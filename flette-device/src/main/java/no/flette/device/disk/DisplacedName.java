package no.flette.device.disk;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.core.Hash;
import no.flette.device.index.rows.Intent;
import no.flette.device.index.rows.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The suffix of a file that an install has moved out of the working copy. Without the index, it
 * still tells whether the file is a save that raced with the swap, and where that belongs.
 *
 * @param pathDigest identifies the path that the file had
 * @param contentDigest identifies the content that the install expected to displace
 */
public record DisplacedName(long pathDigest, long contentDigest) {
  private static final Pattern SUFFIX = Pattern.compile("-([0-9a-f]{16})-([0-9a-f]{16})\\.old$");

  /** Returns where the swap of {@code intent} moves the previous file. */
  public static String formatPath(Intent intent) {
    Hash expected =
        intent.previous() == null ? Snapshot.DIRECTORY_HASH : intent.previous().snapshot().hash();
    HexFormat hex = HexFormat.of();
    return intent.stagedPath()
        + "-"
        + hex.toHexDigits(computePathDigest(intent.path()))
        + "-"
        + hex.toHexDigits(expected.word0())
        + ".old";
  }

  /** Returns null if {@code privatePath} is not that of a displaced file. */
  public static @Nullable DisplacedName parseSuffix(String privatePath) {
    Matcher matcher = SUFFIX.matcher(privatePath);
    return matcher.find()
        ? new DisplacedName(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            HexFormat.fromHexDigitsToLong(matcher.group(2)))
        : null;
  }

  public static long computePathDigest(String path) {
    return Hash.computeHash(path.getBytes(StandardCharsets.UTF_8)).word0();
  }

  public boolean isExpected(Hash content) {
    return content.word0() == contentDigest;
  }
}
