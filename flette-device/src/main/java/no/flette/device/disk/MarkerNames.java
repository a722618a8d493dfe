package no.flette.device.disk;

import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.grid.FolderId;

/**
 * The names of a {@link RootMarker}. They sort by generation, and end with a token of their run.
 */
public final class MarkerNames {
  static final String PREFIX = "root-";
  private static final Pattern NAME = Pattern.compile("(root-v2-.+-)([0-9a-f]{16})(-[0-9a-f]{16})");

  private MarkerNames() {}

  /** Returns the first name of a run, which sorts after all {@code previousNames}. */
  public static String createName(
      FolderId folderId, List<String> previousNames, RandomGenerator random) {
    long generation = previousNames.stream().mapToLong(MarkerNames::getGeneration).max().orElse(0);
    return "root-v2-%s-%016x-%016x".formatted(folderId, generation + 1, random.nextLong());
  }

  public static String getNextName(String name) {
    return replaceGeneration(name, getGeneration(name) + 1);
  }

  static boolean belongsToFolder(String name, FolderId folderId) {
    return name.startsWith("root-v2-" + folderId) || name.startsWith("root-v1-" + folderId);
  }

  /** Returns whether {@code name} is one of {@code bounds}, or between them and of the same run. */
  static boolean isWithin(String name, List<String> bounds) {
    return bounds.contains(name)
        || (!bounds.isEmpty()
            && name.compareTo(bounds.getFirst()) > 0
            && name.compareTo(bounds.getLast()) < 0
            && name.equals(replaceGeneration(bounds.getLast(), getGeneration(name))));
  }

  static long getGeneration(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() ? HexFormat.fromHexDigitsToLong(matcher.group(2)) : 0;
  }

  private static String replaceGeneration(String name, long generation) {
    return NAME.matcher(name)
        .replaceFirst(
            match -> match.group(1) + HexFormat.of().toHexDigits(generation) + match.group(3));
  }
}
