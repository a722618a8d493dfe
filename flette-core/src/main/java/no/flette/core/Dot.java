package no.flette.core;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The name of one record: the replica that wrote it and its position in that log, from 1. */
public record Dot(long replicaId, long counter) implements Comparable<Dot> {
  /** Provisional dots have the replica ID 0 and counters above this, which no log reaches. */
  private static final long PROVISIONAL_OFFSET = 1L << 60;

  /**
   * Returns the provisional dot of the queued operation {@code sequence}. It is never published.
   */
  public static Dot ofSequence(long sequence) {
    return new Dot(0, PROVISIONAL_OFFSET + sequence);
  }

  public boolean isProvisional() {
    return replicaId == 0 && counter >= PROVISIONAL_OFFSET;
  }

  /** Returns the sequence number of this provisional dot. */
  public long getSequence() {
    return counter - PROVISIONAL_OFFSET;
  }

  @Override
  public int compareTo(Dot other) {
    int order = Long.compare(replicaId, other.replicaId);
    return order != 0 ? order : Long.compare(counter, other.counter);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(replicaId) + "-" + counter;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Dot dot && counter == dot.counter && replicaId == dot.replicaId;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(replicaId) + Long.hashCode(counter);
  }
}
