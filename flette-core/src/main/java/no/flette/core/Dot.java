package no.flette.core;

import java.util.HexFormat;

/** The name of one record: the replica that wrote it and its position in that log, from 1. */
public record Dot(long replicaId, long counter) implements Comparable<Dot> {
  @Override
  public int compareTo(Dot other) {
    int order = Long.compare(replicaId, other.replicaId);
    return order != 0 ? order : Long.compare(counter, other.counter);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(replicaId) + "-" + counter;
  }
}
