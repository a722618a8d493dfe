package no.flette.core;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The paths of versions that are shown beside a file, such as {@code
 * plan.conflict-d002-20270107-101500-3fa9c1.dwg}. They are the same on every device, are NFC, and
 * match no default ignore rule.
 */
public final class CopyNames {
  /** The longest name, in UTF-8, that all supported file systems accept. */
  public static final int MAX_NAME_BYTES = 255;

  /** A longer suffix is not a file type, and is truncated as part of the stem. */
  private static final int MAX_EXTENSION_BYTES = 64;

  private static final int MAX_AUTHOR_BYTES = 64;
  private static final int DOT_HASH_DIGIT_COUNT = 6;
  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final Pattern UNSAFE_AUTHOR_CHARACTER = Pattern.compile("[^\\p{L}\\p{N}_-]");
  private static final Pattern LAST_MARKER =
      Pattern.compile("(?s)(.*)\\.(?:conflict|incoming)-[^.]*-\\d{8}-\\d{6}-\\p{XDigit}{6}");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);

  private CopyNames() {}

  /** Returns the path of {@code version} as a conflict copy of {@code path}. */
  public static String getConflictPath(String path, Version version) {
    return getCopyPath(path, "conflict", version);
  }

  /** Returns the path of {@code version} while the document at {@code path} is open. */
  public static String getIncomingPath(String path, Version version) {
    return getCopyPath(path, "incoming", version);
  }

  /** Returns false if {@code name} cannot be the name of a copy. */
  public static boolean hasMarker(String name) {
    return name.contains(".conflict-") || name.contains(".incoming-");
  }

  /** Returns the name of the owner of the copy {@code name}, unless the copy shortened it. */
  public static String removeMarker(String name) {
    return LAST_MARKER.matcher(name).replaceFirst("$1");
  }

  private static String getCopyPath(String path, String kind, Version version) {
    String author =
        UNSAFE_AUTHOR_CHARACTER.matcher(PathKeys.normalizePath(version.author())).replaceAll("_");
    String marker =
        String.join(
            "-",
            "." + kind,
            truncateText(author, MAX_AUTHOR_BYTES),
            TIME_FORMAT.format(Instant.ofEpochMilli(version.timeMillis())),
            hashDot(version.dot()));
    String name = PathKeys.getName(path);
    String copyName = insertMarker(name, marker);
    if (IgnoreRules.classifyName(copyName, false) != IgnoreRules.Tier.SYNCED) {
      // Every rule that can match a name with a marker needs a '.' or a '~' outside the marker.
      copyName = insertMarker(name.replace('.', '_').replace('~', '_'), marker);
    }
    return PathKeys.joinPath(PathKeys.getParent(path), copyName);
  }

  /** Substrings of NFC text are NFC, and nothing composes across the marker's ASCII ends. */
  private static String insertMarker(String name, String marker) {
    String extension = PathKeys.getExtension(name);
    if (PathKeys.countUtf8Bytes(extension) > MAX_EXTENSION_BYTES) {
      extension = "";
    }
    String stem = name.substring(0, name.length() - extension.length());
    String suffix = marker + extension;
    return truncateText(stem, MAX_NAME_BYTES - PathKeys.countUtf8Bytes(suffix)) + suffix;
  }

  /** Returns the longest prefix of whole code points that has at most {@code maxBytes} in UTF-8. */
  private static String truncateText(String text, int maxBytes) {
    CharBuffer input = CharBuffer.wrap(text);
    StandardCharsets.UTF_8.newEncoder().encode(input, ByteBuffer.allocate(maxBytes), true);
    return text.substring(0, input.position());
  }

  /**
   * Is injective over 2^24 consecutive counters of a replica, so the copies from one batch stay
   * distinct even if their truncated stems and their times are equal.
   */
  private static String hashDot(Dot dot) {
    long seed = (dot.replicaId() * ODD_MULTIPLIER) >>> Integer.SIZE;
    return HexFormat.of()
        .toHexDigits((seed + dot.counter()) * ODD_MULTIPLIER, DOT_HASH_DIGIT_COUNT);
  }
}
