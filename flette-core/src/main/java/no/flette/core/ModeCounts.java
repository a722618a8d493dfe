package no.flette.core;

import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The number of changes of each permission of a node. An odd count means that the flag is set. */
public record ModeCounts(long executableCount, long ownerOnlyCount, long readOnlyCount) {
  public static final ModeCounts ZERO = new ModeCounts(0, 0, 0);

  static final Comparator<ModeCounts> ORDER =
      Comparator.comparingLong(ModeCounts::ownerOnlyCount)
          .thenComparingLong(ModeCounts::executableCount)
          .thenComparingLong(ModeCounts::readOnlyCount);

  public Permissions getPermissions() {
    return Permissions.of(isOdd(executableCount), isOdd(ownerOnlyCount), isOdd(readOnlyCount));
  }

  /** Increments the count of each flag that differs in {@code permissions}. */
  public ModeCounts applyPermissions(Permissions permissions) {
    return withCounts(
        advanceCount(executableCount, permissions.isExecutable()),
        advanceCount(ownerOnlyCount, permissions.isOwnerOnly()),
        advanceCount(readOnlyCount, permissions.isReadOnly()));
  }

  /** Returns the higher count of each permission. */
  public ModeCounts mergeCounts(ModeCounts other) {
    return withCounts(
        Math.max(executableCount, other.executableCount),
        Math.max(ownerOnlyCount, other.ownerOnlyCount),
        Math.max(readOnlyCount, other.readOnlyCount));
  }

  private ModeCounts withCounts(long executable, long ownerOnly, long readOnly) {
    ModeCounts counts = new ModeCounts(executable, ownerOnly, readOnly);
    return counts.equals(this) ? this : counts;
  }

  private static long advanceCount(long count, boolean isSet) {
    return isOdd(count) == isSet ? count : count + 1;
  }

  private static boolean isOdd(long count) {
    return (count & 1) != 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ModeCounts counts
        && executableCount == counts.executableCount
        && ownerOnlyCount == counts.ownerOnlyCount
        && readOnlyCount == counts.readOnlyCount;
  }

  @Override
  public int hashCode() {
    return Objects.hash(executableCount, ownerOnlyCount, readOnlyCount);
  }
}
