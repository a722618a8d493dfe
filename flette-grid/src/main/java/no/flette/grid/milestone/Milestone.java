package no.flette.grid.milestone;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import no.flette.core.PathKeys;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.proto.MilestoneLabel;
import no.flette.grid.trust.Names;
import org.jspecify.annotations.Nullable;

/**
 * A saved milestone, as a listing shows it.
 *
 * @param id the first 16 hexadecimal digits of its digest
 * @param path the root of its subtree; empty for the whole folder
 * @param releaseMillis when the administrator released it, if at all
 * @param problem why its label is unreadable; the name, the path and the counts are then empty
 */
public record Milestone(
    String id,
    String name,
    String path,
    String device,
    long timeMillis,
    long expiryMillis,
    long fileCount,
    long byteCount,
    @Nullable Long releaseMillis,
    @Nullable String problem) {

  public static final int MAX_NAME_BYTES = 200;

  /** Returns {@code name} in NFC and without surrounding spaces, or throws if it is invalid. */
  public static String normalizeName(String name) throws IOException {
    String normalized = Normalizer.normalize(name, Normalizer.Form.NFC).strip();
    if (!normalized.matches("\\P{Cc}+")
        || normalized.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
      throw new IOException(
          "milestone name '%s' must have 1 to %d bytes in UTF-8 and no control character"
              .formatted(name, MAX_NAME_BYTES));
    }
    return normalized;
  }

  public static Milestone describeMilestone(
      SignedCheckpoint signed,
      MilestoneLabel label,
      @Nullable Long releaseMillis,
      @Nullable String problem) {
    return new Milestone(
        HexFormat.of().toHexDigits(signed.id().word0()),
        label.getName(),
        label.getPath(),
        signed.device(),
        signed.timeMillis(),
        signed.getExpiryMillis(),
        label.getFileCount(),
        label.getByteCount(),
        releaseMillis,
        problem);
  }

  /**
   * Returns the one of {@code milestones} with the ID, or else the only one with the name, {@code
   * selector}.
   */
  public static Milestone selectMilestone(List<Milestone> milestones, String selector)
      throws IOException {
    String name = normalizeName(selector);
    for (Milestone milestone : milestones) {
      if (milestone.id.equalsIgnoreCase(name)) {
        return milestone;
      }
    }
    List<Milestone> named = milestones.stream().filter(other -> other.name.equals(name)).toList();
    if (named.size() > 1) {
      throw new IOException(
          "%d milestones are named '%s'; use one of their IDs instead, oldest first: %s"
              .formatted(
                  named.size(),
                  name,
                  String.join(", ", named.stream().map(Milestone::id).toList())));
    }
    if (named.isEmpty()) {
      throw new IOException(
          "no milestone of this path is named '%s'%s"
              .formatted(
                  name,
                  milestones.stream()
                      .filter(other -> other.problem != null)
                      .findFirst()
                      .map(other -> ", but %s is unreadable: %s".formatted(other.id, other.problem))
                      .orElseGet(() ->
                          Names.describeSimilarName(
                              name, milestones.stream().map(Milestone::name).toList()))));
    }
    return named.getFirst();
  }

  /** Returns whether the subtree contains {@code otherPath} or is below it. */
  public boolean overlapsPath(String otherPath) {
    return PathKeys.isWithin(otherPath, path) || PathKeys.isWithin(path, otherPath);
  }
}
